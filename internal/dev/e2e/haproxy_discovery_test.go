package e2e

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// shortRemovalDelay holds the replacements with which HAProxy forgets a removed record at once.
var shortRemovalDelay = []string{"hold obsolete 30s", "hold obsolete 1s", "timeout resolve 1s", "timeout resolve 200ms"}

func TestHAProxyFollowsAddedAndRemovedInstancesWithoutAFailedPush(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	const agentCount, maxPushCount = 6, 2000
	cluster, _ := startFixtureCluster(t)
	startServer := func() *Server { return cluster.StartServer(t, "--drain-delay=2s") }
	drained, killed := startServer(), startServer()
	url, _, nameServer := startHAProxyWithNameServer(t, []string{drained.Address, killed.Address}, removeCheckTimeouts(slices.Clone(shortRemovalDelay)...)...)
	var isFinished atomic.Bool
	var pushCount atomic.Int64
	var agents sync.WaitGroup
	for index := range agentCount {
		agent := InitRepository(t)
		agents.Go(func() {
			for round := 0; round < maxPushCount && !isFinished.Load(); round++ {
				remote := FormatRemote(url, cluster.Token, fmt.Sprintf("acme/app-%d-%d", index, round%8))
				commit := agent.CommitFile("file", fmt.Sprint(round))
				result := agent.TryGit("push", remote, "main")
				if !assert.Zero(t, result.ExitCode, result.Stderr) || !assert.Contains(t, agent.TryGit("-c", "protocol.version=0", "ls-remote", remote).Stdout, commit) {
					return
				}
				pushCount.Add(1)
			}
		})
	}
	defer agents.Wait()
	defer isFinished.Store(true)
	waitForPushes := func(servers ...*Server) {
		for _, server := range servers {
			server.WaitForLogLine(`"operation":"push"`)
		}
		expectedCount := pushCount.Load() + 4*agentCount
		waitUntil(t, "the agents continue", func() bool { return pushCount.Load() >= expectedCount || t.Failed() })
	}
	waitForPushes(drained, killed)

	first, second := startServer(), startServer()
	require.NoError(t, nameServer.SetInstances(drained.Address, killed.Address, first.Address, second.Address))
	waitForPushes(first, second)

	require.NoError(t, nameServer.SetInstances(first.Address, second.Address))
	drained.StartDraining()
	require.NoError(t, killed.command.Process.Kill())
	require.Zero(t, drained.Wait())
	waitForPushes()

	third := startServer()
	require.NoError(t, nameServer.SetInstances(third.Address))
	waitForPushes(third)
	first.StartDraining()
	second.StartDraining()
	require.Zero(t, first.Wait()+second.Wait())
	waitForPushes()
	t.Log(pushCount.Load(), "pushes")
}

// waitForInstances returns once the requests of 100 repositories reach exactly expected, and all requests of each reach the same instance.
func waitForInstances(t *testing.T, url string, expected []string) {
	waitUntil(t, fmt.Sprint("HAProxy uses ", expected), func() bool {
		isUsed := map[string]bool{}
		for index := range 100 {
			pushed := sendHTTPRequest(t, "POST", fmt.Sprintf("%s/acme/app%d/git-receive-pack", url, index), "", "").body
			if isUsed[pushed] = true; pushed != sendHTTPRequest(t, "POST", fmt.Sprintf("%s/acme/app%d/git-upload-pack", url, index), "", "").body {
				return false
			}
		}
		return slices.Equal(slices.Sorted(maps.Keys(isUsed)), slices.Sorted(slices.Values(expected)))
	})
}

func TestHAProxyKeepsItsAffinityAndItsStreamsWhileRecordsChangeOrDNSFails(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	addresses := startMockInstances(t, newHealthyHandlers(8, func(response http.ResponseWriter, request *http.Request) {
		if writeAndFlush(response, getInstanceAddress(request)); strings.HasPrefix(request.URL.Path, "/acme/held/") {
			select {
			case <-released:
			case <-request.Context().Done():
			}
		}
	}))
	// With only five servers, the later instances take the names of the earlier ones.
	replacements := removeCheckTimeouts(append(slices.Clone(shortRemovalDelay), "INSTANCES-256", "INSTANCES-5")...)
	url, _, nameServer := startHAProxyWithNameServer(t, addresses[:3], replacements...)
	fetch, err := http.Post(url+"/acme/held/git-upload-pack", "", nil)
	require.NoError(t, err)
	defer fetch.Body.Close()
	for _, expected := range [][]string{addresses[1:5], addresses[4:], addresses[6:], addresses[3:7]} {
		require.NoError(t, nameServer.SetInstances(expected...))
		waitForInstances(t, url, expected)
	}
	close(released)
	_, err = io.Copy(io.Discard, fetch.Body)
	require.NoError(t, err, "the fetch of a removed instance")

	nameServer.FailsQueries.Store(true)
	time.Sleep(6 * time.Second) // Exceeds the removal delay, and every retry of a query.
	waitForInstances(t, url, addresses[3:7])
	nameServer.Close()
	time.Sleep(6 * time.Second)
	waitForInstances(t, url, addresses[3:7])
}

// A reload starts a process that knows no instance.
func TestHAProxyHoldsRequestsAfterAReloadUntilDNSHasAnswered(t *testing.T) {
	t.Parallel()
	url, haproxy, nameServer := startHAProxyWithNameServer(t, startMockInstances(t, newHealthyHandlers(2, writeOK)),
		removeCheckTimeouts("\nglobal\n", "\nglobal\nmaster-worker\n", "inspect-delay 1s", "inspect-delay 5s", "proc.started_at) lt 10", "proc.started_at) lt 600")...)
	const answerDelay = 500 * time.Millisecond
	nameServer.AnswerDelay.Store(int64(answerDelay))
	require.NoError(t, haproxy.Process.Signal(syscall.SIGUSR2))
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(20 * time.Millisecond) {
		sentAt := time.Now()
		require.True(t, sentAt.Before(deadline), "no request has waited")
		response, err := client.Post(url+mockPushPath, "", strings.NewReader("push"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		if time.Since(sentAt) > 4*time.Second {
			return
		}
	}
}
