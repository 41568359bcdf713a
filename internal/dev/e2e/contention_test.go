package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func TestRaceForOneBranchHasOneWinner(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	remote := cluster.GetRemote(NewRepositoryName())
	source := pushInitialCommit(t, remote)
	branches := source.CreateBranches("racer-", 50)
	// The hook holds each client after it has read the advertisement, so that
	// the server has to reject the losers.
	source.WriteFile(".git/hooks/pre-push", "#!/bin/sh\nmktemp arrived/XXXXXX >/dev/null\nwhile set -- arrived/*; [ $# -lt 50 ]; do sleep 0.1; done\n")
	source.Run("", "sh", "-c", "mkdir arrived && chmod +x .git/hooks/pre-push")

	results := make([]Result, len(branches))
	var clients sync.WaitGroup
	for index, branch := range branches {
		clients.Go(func() { results[index] = source.TryGit("push", "--porcelain", remote, branch+":main") })
	}
	clients.Wait()

	var winners []string
	for index, result := range results {
		if result.ExitCode == 0 {
			winners = append(winners, branches[index])
		} else {
			assert.Contains(t, result.Stdout, "[remote rejected]", result.Stderr)
		}
	}
	require.Len(t, winners, 1)
	assert.Equal(t, source.RunGit("rev-parse", winners[0]), CloneRepository(t, remote).RunGit("rev-parse", "HEAD"))
}

func TestBurstIsVisibleAtOnceAndSurvivesLosingEveryInstance(t *testing.T) {
	t.Parallel()
	const instanceCount, pushCount = 6, 40
	options := devcluster.Options{InstanceCount: instanceCount, Faults: faultproxy.Faults{Latency: TestLatency}}
	RunOnEachStore(t, options, func(t *testing.T, cluster *Cluster) {
		repository := NewRepositoryName()
		source := pushInitialCommit(t, cluster.GetRemote(repository))
		branches := source.CreateBranches("agent-", pushCount)
		expectedRefs := source.ListRefs(".")

		var clients sync.WaitGroup
		for index, branch := range branches {
			clients.Go(func() {
				push := source.TryGit("push", cluster.GetInstanceRemote(index%instanceCount, repository), branch)
				assert.Zero(t, push.ExitCode, push.Stderr)
				listing := source.TryGit("ls-remote", cluster.GetInstanceRemote((index+1)%instanceCount, repository), branch)
				assert.Contains(t, listing.Stdout, expectedRefs["refs/heads/"+branch], listing.Stderr)
			})
		}
		defer clients.Wait()
		for _, cloneArguments := range [][]string{{"--depth=1"}, {"--filter=blob:none"}, {"--mirror"}} {
			CloneRepository(t, cluster.GetRemote(repository), cloneArguments...)
		}
		clients.Wait()

		require.NoError(t, cluster.RestartStore(t.Context()))
		require.NoError(t, cluster.RestartInstances(t.Context()))
		assert.Equal(t, expectedRefs, CloneRepository(t, cluster.GetRemote(repository), "--mirror").ListRefs("."))
	})
}
