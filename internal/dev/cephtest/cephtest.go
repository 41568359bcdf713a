// Package cephtest runs Ceph's S3 gateway on loopback, with one monitor and one OSD that keeps its data in memory.
package cephtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// Variable enables the tests that need Ceph. Debian's radosgw, ceph-mon and ceph-osd provide its programs.
const Variable = "TEST_CEPH"

const startTimeout = 2 * time.Minute

// configurationFormat takes the data directory, the monitor's address and the gateway's address.
const configurationFormat = `[global]
fsid = ef927fc3-a326-44c7-ae94-b2e361bb95c9
mon host = v2:%[2]s
rgw frontends = beast endpoint=%[3]s
ms bind msgr1 = false
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
admin socket =
run dir = %[1]s
crash dir = %[1]s
log file = %[1]s/$name.log
mon cluster log file = %[1]s/cluster.log
mon data = %[1]s/mon
osd data = %[1]s/osd
rgw data = %[1]s/rgw
mon data avail crit = 1
osd objectstore = memstore
memstore device bytes = 4294967296
osd pool default size = 1
osd pool default pg num = 4
osd pool default pgp num = 4
osd crush chooseleaf type = 0
[osd]
public addr = 127.0.0.1
cluster addr = 127.0.0.1
`

type installation struct {
	t                 *testing.T
	configurationPath string
}

// RestrictedUser is the name and the access key of a second user, who has the secret key of devcluster and no permissions.
const RestrictedUser = "restricted"

// StartGateway returns the address of a gateway that accepts the keys of devcluster, and ends with the test. It has no bucket.
func StartGateway(t *testing.T) string {
	t.Helper()
	if os.Getenv(Variable) == "" {
		t.Skipf("%s is not set", Variable)
	}
	directory, gatewayAddress := t.TempDir(), reserveAddress(t)
	ceph := installation{t: t, configurationPath: filepath.Join(directory, "ceph.conf")}
	configuration := fmt.Appendf(nil, configurationFormat, directory, reserveAddress(t), gatewayAddress)
	require.NoError(t, os.WriteFile(ceph.configurationPath, configuration, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "osd"), 0o700))

	ceph.runCommand("ceph-mon", "--id", "a", "--mkfs")
	ceph.startDaemon("ceph-mon", "--id", "a")
	ceph.runCommand("ceph", "osd", "create")
	ceph.runCommand("ceph-osd", "--id", "0", "--mkfs")
	ceph.startDaemon("ceph-osd", "--id", "0")
	for name, accessKey := range map[string]string{"packlog": devcluster.AccessKey, RestrictedUser: RestrictedUser} {
		ceph.runCommand("radosgw-admin", "user", "create", "--uid", name, "--display-name", name, "--access-key", accessKey, "--secret-key", devcluster.SecretKey)
	}
	ceph.startDaemon("radosgw")
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", gatewayAddress)
		return err == nil && connection.Close() == nil
	}, startTimeout, 100*time.Millisecond, "radosgw does not listen on %s", gatewayAddress)
	return gatewayAddress
}

func reserveAddress(t *testing.T) string {
	address, release, err := devcluster.ReserveLoopbackAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

func (i installation) runCommand(name string, arguments ...string) {
	ctx, cancel := context.WithTimeout(i.t.Context(), startTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, name, append(arguments, "--conf", i.configurationPath)...).CombinedOutput()
	require.NoError(i.t, err, "%s %q: %s", name, arguments, output)
}

func (i installation) startDaemon(name string, arguments ...string) {
	command := exec.Command(name, append(arguments, "--foreground", "--conf", i.configurationPath)...)
	command.Stderr = i.t.Output()
	stop, err := devcluster.StartDaemon(command)
	require.NoError(i.t, err)
	i.t.Cleanup(stop)
}
