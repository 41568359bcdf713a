package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

var tracedRequestLine = regexp.MustCompile(`Send header: (GET|POST) `)

// assertPushesUseNewConnections checks the condition under which libcurl never resends a request.
// Git precedes a push above 1 MiB with a probe request.
func assertPushesUseNewConnections(t *testing.T, workspace *Workspace, remote, version string) {
	t.Helper()
	for _, size := range []int{1 << 10, 300 << 10, 2 << 20} {
		workspace.CommitFile("file", generateRandomBytes(size))
		workspace.RunGit("config", "http.version", chooseUploadVersion(workspace, version, size))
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
	assertPushesUseNewConnections(t, InitRepository(t), cluster.GetRemote(NewRepositoryName()), "HTTP/1.1")
	server, certificatePath := startTLSServer(t, cluster)
	for _, version := range []string{"HTTP/1.1", "HTTP/2"} {
		workspace := InitRepository(t).WithEnv("GIT_SSL_CAINFO=" + certificatePath)
		assertPushesUseNewConnections(t, workspace, FormatRemote("https://"+server.Address, cluster.Token, NewRepositoryName()), version)
	}
}

func TestPushThroughAProxyUsesANewConnection(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		assertPushesUseNewConnections(t, InitRepository(t), proxied.remote, "HTTP/1.1")
	})
}

func TestPushThroughHAProxyUsesANewConnection(t *testing.T) {
	t.Parallel()
	cluster, haproxy := startClusterWithHAProxy(t)
	assertPushesUseNewConnections(t, InitRepository(t), FormatRemote(haproxy.URL, cluster.Token, "acme/app"), "HTTP/1.1")
}

// Over TLS 1.3, each connection costs two round trips and each request one: 7 by default, and 4 at least.
func TestPushUsesFewConnectionsAndRequests(t *testing.T) {
	t.Parallel()
	checkCounts := func(t *testing.T, baseURL, token string) {
		workspace, remote := InitRepository(t), FormatRemote(baseURL, token, NewRepositoryName())
		push := func(options ...string) (connectionAndRequestCounts [2]int) {
			workspace.CommitFile("file", generateRandomBytes(100+len(options)))
			result := workspace.WithEnv("GIT_TRACE_CURL=1", "GIT_TRACE_CURL_NO_DATA=1").TryGit(append(options, "push", remote, "main")...)
			require.Zero(t, result.ExitCode, result.Stderr)
			return [2]int{strings.Count(result.Stderr, "Trying 127.0.0.1"), len(tracedRequestLine.FindAllString(result.Stderr, -1))}
		}
		assert.Equal(t, [2]int{2, 3}, push())
		assert.Equal(t, [2]int{1, 2}, push("-c", "http.extraHeader=Authorization: Bearer "+token, "-c", "http.extraHeader=Idempotency-Key: second"))
	}
	t.Run("direct", func(t *testing.T) {
		cluster := GetSharedCluster(t)
		checkCounts(t, cluster.InstanceURLs[0], cluster.Token)
	})
	t.Run("HAProxy", func(t *testing.T) {
		cluster, haproxy := startClusterWithHAProxy(t)
		checkCounts(t, haproxy.URL, cluster.Token)
	})
}

// pushWithLostResponse pushes main through a proxy that keeps its client's connection open,
// and that runs beforeClose and closes the connection in place of the first response to a POST.
func pushWithLostResponse(t *testing.T, cluster *Cluster, workspace *Workspace, name string, beforeClose func()) Result {
	upstream, err := url.Parse(cluster.InstanceURLs[0])
	require.NoError(t, err)
	var postCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(upstream)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if request.Method == http.MethodPost && postCount.Add(1) == 1 {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			beforeClose()
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	result := workspace.TryGit("push", FormatRemote(proxy.URL, cluster.Token, name), "main")
	require.EqualValues(t, 2, postCount.Load(), result.Stderr)
	return result
}

func TestResentPushIsNotToldThatItWasRejected(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	for _, isFollowedByCommit := range []bool{false, true} {
		name, workspace := pushNewRepository(t, cluster)
		pushedID := workspace.CommitFile("file", "content")
		result := pushWithLostResponse(t, cluster, workspace, name, func() {
			if isFollowedByCommit {
				newAPIClient(t, cluster).commitFile(name, "main", pushedID, "file", "later")
			}
		})
		requireFailure(t, result, "the outcome of this push is unknown")
		assert.NotContains(t, result.Stderr, "rejected]")
	}
}

func TestPushThatIsResentThroughAKeepAliveProxyAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	expectedID := workspace.RunGit("rev-parse", "HEAD")
	pushedID := workspace.CommitFile("file", "rolled back")
	pushWithLostResponse(t, cluster, workspace, name, func() {
		assert.Zero(t, workspace.TryGit("push", cluster.GetRemote(name), "+main~:main").ExitCode)
	})
	var violation error
	if actualID := workspace.ListRefs(cluster.GetRemote(name))["refs/heads/main"]; actualID != expectedID {
		violation = fmt.Errorf("main is at %s, expected the rollback target %s", actualID, expectedID)
	}
	knownbug.ExpectFailure(t, violation, "main is at "+pushedID)
}

func TestPushThatLosesToAnotherCommitOrSubjectIsRejected(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	otherToken := cluster.CreateToken(t, "--repository", "*", "--scope", "write", "--subject", "other")
	for winningRevision, token := range map[string]string{"main~": cluster.Token, "main": otherToken} {
		name, workspace := pushNewRepository(t, cluster)
		workspace.CommitFile("file", "first")
		workspace.CommitFile("file", "second")
		// The hook runs between the advertisement and the push.
		workspace.WriteFile("hooks/pre-push", fmt.Sprintf("#!/bin/sh\ngit push --no-verify %s %s:main\n", FormatRemote(cluster.InstanceURLs[0], token, name), winningRevision))
		workspace.Run("", "sh", "-c", "mkdir -p .git/hooks && cp hooks/pre-push .git/hooks && chmod +x .git/hooks/pre-push")
		requireFailure(t, workspace.TryGit("push", cluster.GetRemote(name), "main"), "[remote rejected] main -> main (stale info")
	}
}
