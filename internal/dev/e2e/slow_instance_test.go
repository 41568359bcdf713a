package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func TestSlowInstanceReportsThatUntilItRecoversWithoutTraffic(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2})
	const latency = 20 * time.Millisecond
	cluster.SetFaults(t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(latency, latency), SlowClients: []string{cluster.Instances[1].Name}})
	getBody := func(index int, path string) string {
		return sendHTTPRequest(t, "GET", cluster.InstanceURLs[index]+path, "", "").body
	}
	workspace := cluster.NewWorkspace(t)
	workspace.RunGit("init", "--initial-branch=main")
	for round := 0; getBody(1, "/storez") != "slow\n"; round++ {
		require.Less(t, round, 100)
		workspace.CommitFile("file", fmt.Sprint(round))
		workspace.RunGit("push", cluster.GetInstanceRemote(0, "acme/app"), "main")
		workspace.ListRefs(cluster.GetInstanceRemote(1, "acme/app"))
	}
	assert.Contains(t, getBody(1, "/metrics"), "packlog_instance_slow 1")
	assert.Equal(t, "ok\n", getBody(1, "/readyz"))
	assert.Contains(t, getBody(0, "/metrics"), "packlog_instance_slow 0")

	cluster.SetFaults(t, faultproxy.Faults{})

	waitUntil(t, "the instance has recovered", func() bool { return getBody(1, "/storez") == "ok\n" })
}
