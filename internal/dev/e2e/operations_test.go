package e2e

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func TestStoreOutageGivesHonestErrorsAndEndsWithoutARestart(t *testing.T) {
	t.Parallel()
	const clientCount = 20
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	remote := cluster.GetRemote(NewRepositoryName())
	source := pushInitialCommit(t, remote)
	branches := source.CreateBranches("agent-", clientCount)
	// The outage begins once this push has its advertisement.
	source.WriteFile("hooks/pre-push", "#!/bin/sh\ntouch advertised\nuntil [ -e outage ]; do sleep 0.1; done\n")
	source.Run("", "chmod", "+x", "hooks/pre-push")
	var clients sync.WaitGroup
	var interrupted Result
	clients.Go(func() { interrupted = source.TryGit("-c", "core.hooksPath=hooks", "push", remote, branches[0]) })
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, source.Directory+"/advertised") }, time.Minute, 10*time.Millisecond)

	cluster.SetFaults(t, faultproxy.Faults{Outage: true})
	before, start := cluster.GetStoreStats(t), time.Now()
	source.WriteFile("outage", "")
	for _, branch := range branches[1:] {
		clients.Go(func() {
			result := source.TryGit("push", remote, branch)
			assert.Positive(t, result.ExitCode)
			assert.Contains(t, result.Stderr, "unavailable")
		})
	}
	clients.Wait()
	// Each client may cause a first attempt, and the instance four retries a second.
	// net/http may repeat each of those on another connection.
	maxRequestCount := 2 * (2*clientCount + 16 + 5*int64(time.Since(start).Seconds()))
	assert.LessOrEqual(t, countRequests(cluster.GetStoreStats(t).Subtract(before)), maxRequestCount)

	cluster.SetFaults(t, faultproxy.Faults{})
	assert.Positive(t, interrupted.ExitCode)
	assert.NotContains(t, interrupted.Stderr, "remote rejected", "an outage is no reason for ng")
	// Whether the push failed before or in its upload depends on the age of the instance's state.
	if strings.Contains(interrupted.Stderr, "nothing was changed") {
		assert.NotContains(t, source.ListRefs(remote), "refs/heads/"+branches[0])
	} else {
		assert.Contains(t, interrupted.Stderr, "the outcome of this push is unknown")
	}
	source.RunGit("push", "--all", remote)
	assert.Equal(t, source.ListRefs("."), CloneRepository(t, remote, "--mirror").ListRefs("."))
}

func TestRollingRestartUnderLoadFailsNoPush(t *testing.T) {
	t.Parallel()
	const clientCount = 8
	latency := faultproxy.NewUniformLatency(30*time.Millisecond, 80*time.Millisecond)
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 3, Faults: faultproxy.Faults{Latency: latency}})
	remote := cluster.GetRemote(NewRepositoryName())
	source := pushInitialCommit(t, remote)
	branches := source.CreateBranches("agent-", 2000)

	var clients sync.WaitGroup
	var restarted atomic.Bool
	var pushCount atomic.Int64
	for range clientCount {
		clients.Go(func() {
			for !restarted.Load() && pushCount.Load() < int64(len(branches)-clientCount) {
				result := source.TryGit("push", remote, branches[pushCount.Add(1)-1])
				assert.Zero(t, result.ExitCode, result.Stderr)
			}
		})
	}
	for _, instance := range cluster.Instances {
		instance.Terminate()
		assert.NoError(t, instance.Start(t.Context()))
	}
	restarted.Store(true)
	clients.Wait()

	expected, actual := source.ListRefs("."), source.ListRefs(remote)
	assert.Len(t, actual, int(pushCount.Load())+1)
	assert.Subset(t, expected, actual)
}
