package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// slowPostProgram runs a command of isomorphic-git with Node's default agent, which has a timeout of 5 s.
// During the POST, each store request takes 2.6 s. Its arguments are the command, the remote and the fault proxy's control URL.
const slowPostProgram = `
const [command, url, controlURL] = process.argv.slice(1);
const request = async (options) => {
  if (options.method === "POST") {
    await fetch(controlURL + "/faults", {method: "PUT", body: JSON.stringify({latency: "2600ms-2700ms"})});
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  return require("isomorphic-git/http/node").request(options);
};
const headers = {Authorization: "Bearer " + process.env.TOKEN};
require("isomorphic-git")[command]({fs, http: {request}, headers, dir: ".", url, ref: "main"});
`

func TestIsomorphicGitOutlastsASlowStore(t *testing.T) {
	t.Parallel()
	nodeDirectory := filepath.Join(GetVariableOrSkip(t, "TEST_CLIENTS_DIRECTORY"), "node")
	for _, command := range []string{"push", "clone"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster, haproxy := startClusterWithHAProxy(t)
			workspace := pushInitialCommit(t, cluster.GetRemote("acme/app"))
			if command == "push" {
				workspace.CommitFile("second", "content")
			} else {
				workspace = NewWorkspace(t)
			}
			workspace.WithEnv("NODE_PATH="+filepath.Join(nodeDirectory, "lib/node_modules"), "TOKEN="+cluster.Token).Run("",
				filepath.Join(nodeDirectory, "bin/node"), "-e", slowPostProgram, command, haproxy.URL+"/acme/app.git", cluster.Describe().ProxyControlURL)
			cluster.SetFaults(t, faultproxy.Faults{})
			assert.Contains(t, workspace.RunGit("ls-remote", cluster.GetRemote("acme/app"), "main"), workspace.RunGit("rev-parse", "main"))
			workspace.RunGit("fsck")
		})
	}
}

func TestSSHCommandGetsKeepalivesBeforeItsAdvertisement(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	cluster, fixture := StartCluster(t, devcluster.Options{InstanceCount: 1}), newSSHFixture(t)
	workspace := pushInitialCommit(t, cluster.GetRemote("acme/app"))
	fixture.files.WriteFile("authorized_keys", `repositories="*",scope="read" `+fixture.generateKey("reader"))
	server := fixture.startServer(t, cluster)
	cluster.SetFaults(t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(3*time.Second, 3*time.Second)})
	result := workspace.WithEnv("GIT_SSH_COMMAND="+fixture.formatCommand("reader")+" -v", "GIT_TRACE_PACKET=1").
		TryGit("ls-remote", formatSSHRemote(server, "acme/app"))
	require.Zero(t, result.ExitCode, result.Stderr)
	beforeAdvertisement, _, found := strings.Cut(result.Stderr, "packet:")
	require.True(t, found, result.Stderr)
	assert.Contains(t, beforeAdvertisement, "keepalive@openssh.com")
}
