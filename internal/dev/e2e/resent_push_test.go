package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var tracedRequestLine = regexp.MustCompile(`Send header: (GET|POST) `)

// assertPushesUseNewConnections checks the condition under which libcurl never resends a request.
// Git precedes a push above 1 MiB with a probe request.
func assertPushesUseNewConnections(t *testing.T, workspace *Workspace, remote string) {
	t.Helper()
	for _, size := range []int{1 << 10, 300 << 10, 2 << 20} {
		workspace.CommitFile("file", generateRandomBytes(size))
		result := workspace.WithEnv("GIT_TRACE_CURL=1", "GIT_TRACE_CURL_NO_DATA=1").TryGit("push", remote, "main")
		require.Zero(t, result.ExitCode, result.Stderr)
		segments := tracedRequestLine.Split(result.Stderr, -1)
		require.GreaterOrEqual(t, len(segments), 3, result.Stderr)
		assert.Contains(t, segments[len(segments)-2], "Trying 127.0.0.1", "push of %d bytes", size)
	}
}

func TestPushUsesANewConnection(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	assertPushesUseNewConnections(t, InitRepository(t), cluster.GetRemote(NewRepositoryName()))
	server, certificatePath := startTLSServer(t, cluster)
	for _, version := range []string{"HTTP/1.1", "HTTP/2"} {
		workspace := InitRepository(t).WithEnv("GIT_SSL_CAINFO=" + certificatePath)
		workspace.RunGit("config", "http.version", version)
		assertPushesUseNewConnections(t, workspace, FormatRemote("https://"+server.Address, cluster.Token, NewRepositoryName()))
	}
}

func TestPushThroughAProxyUsesANewConnection(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		assertPushesUseNewConnections(t, InitRepository(t), proxied.remote)
	})
}

func TestPushThroughHAProxyUsesANewConnection(t *testing.T) {
	t.Parallel()
	cluster, haproxy := startClusterWithHAProxy(t)
	assertPushesUseNewConnections(t, InitRepository(t), FormatRemote(haproxy.URL, cluster.Token, "acme/app"))
}
