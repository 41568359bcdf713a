package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// upgradeLoad pushes one more commit to each agent's branch in every round, and races for one shared branch.
type upgradeLoad struct {
	*mixedFleet
	branches []string
	// acknowledged holds the last acknowledged value of each ref.
	acknowledged map[string]string
	roundCount   int
}

// runRound spreads the pushes over remotes, while each of collectorBinaries collects without a grace period.
func (l *upgradeLoad) runRound(remotes, collectorBinaries []string) {
	l.roundCount++
	contendedRef := fmt.Sprint("refs/heads/contended-", l.roundCount)
	commitIDs := make([]string, len(l.branches))
	for index, branch := range l.branches {
		commitIDs[index] = l.RunGit("commit-tree", "-p", branch, "-m", fmt.Sprint(branch, l.roundCount), branch+"^{tree}")
		l.RunGit("update-ref", "refs/heads/"+branch, commitIDs[index])
		l.acknowledged["refs/heads/"+branch] = commitIDs[index]
	}
	var tasks sync.WaitGroup
	hasWon := make([]bool, len(l.branches))
	for index, branch := range l.branches {
		tasks.Go(func() {
			remote := remotes[(index+l.roundCount)%len(remotes)]
			result := l.pushWithFailover(remote, branch)
			assert.Zero(l.t, result.ExitCode, result.Stderr)
			hasWon[index] = l.pushWithFailover(remote, branch+":"+contendedRef).ExitCode == 0
		})
	}
	for _, binary := range collectorBinaries {
		tasks.Go(func() { l.operator.TryRun("", binary, "gc", l.name, "--grace=0s") })
	}
	tasks.Wait()
	for index, commitID := range commitIDs {
		if hasWon[index] {
			require.NotContains(l.t, l.acknowledged, contendedRef, "two conflicting pushes were acknowledged")
			l.acknowledged[contendedRef] = commitID
		}
	}
	require.Contains(l.t, l.acknowledged, contendedRef)
	require.Subset(l.t, l.ListRefs(l.remote), l.acknowledged)
}

// pushWithFailover repeats a push on this release if the previous one may refuse the repository's format.
func (l *upgradeLoad) pushWithFailover(remote, refspec string) Result {
	result := l.TryGit("push", remote, refspec)
	if result.ExitCode != 0 && remote != l.remote {
		return l.TryGit("push", l.remote, refspec)
	}
	return result
}

// The previous release combines, sweeps and writes checkpoints when this one starts to write.
func TestPreviousReleaseUnderLoadBesideThisOneLosesNothing(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		f.cluster.SetFaults(t, faultproxy.Faults{Latency: TestLatency})
		firstOldServer, firstOldRemote := f.oldServer, f.oldRemote
		f.startOldServer("--sweep-interval=1s", "--grace=1s")
		load := &upgradeLoad{mixedFleet: f, acknowledged: f.ListRefs("."), branches: f.CreateBranches("agent-", 16)}

		load.runRound([]string{firstOldRemote, f.oldRemote}, []string{f.oldBinary})
		for range 2 {
			load.runRound([]string{firstOldRemote, f.oldRemote, f.remote}, []string{f.oldBinary, GetBinary(t)})
		}
		firstOldServer.StartDraining()
		load.runRound([]string{f.oldRemote, f.remote}, []string{f.oldBinary, GetBinary(t)})
		load.runRound([]string{f.remote}, []string{GetBinary(t)})

		assert.Equal(t, load.acknowledged, f.requireIntact().ListRefs("."))
		for range 2 { // With warm caches, and then from the checkpoints, the latest one and the tail.
			assert.NotZero(t, f.TryGit("ls-remote", f.oldRemote).ExitCode, "the previous release must not serve old refs")
			f.startOldServer()
		}
	})
}

// It follows docs/upgrade.md.
func TestUpgradeStepsLoseNothing(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		f.cluster.SetFaults(t, faultproxy.Faults{Latency: TestLatency})
		load := &upgradeLoad{mixedFleet: f, acknowledged: f.ListRefs("."), branches: f.CreateBranches("agent-", 16)}
		load.runRound([]string{f.oldRemote}, []string{f.oldBinary})
		require.Equal(t, load.acknowledged, f.ListRefs(f.oldRemote), "a new fleet without sweeps and traffic must not upgrade a repository")

		load.runRound([]string{f.oldRemote, f.remote}, nil) // Half of the requests reached the old fleet before the switch.
		f.oldServer.StartDraining()
		require.Zero(t, f.oldServer.Wait())

		server, revokedToken := f.cluster.StartServer(t, "--sweep-interval=1s", "--grace=1s"), f.cluster.CreateToken(t, "--repository", "*")
		load.runRound([]string{f.remote, FormatRemote(server.URL, f.cluster.Token, f.name)}, []string{GetBinary(t)})
		f.operator.RunPacklog("token", "revoke", revokedToken)
		waitUntil(t, "the token is refused", func() bool {
			return f.TryGit("ls-remote", FormatRemote(server.URL, revokedToken, f.name)).ExitCode != 0
		})
		assert.Equal(t, load.acknowledged, f.requireIntact().ListRefs("."))
	})
}

func TestLifecycleOfAnEarlierFormatOpensWhole(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		forkName, formerName, renamedName, deletedName := NewRepositoryName(), NewRepositoryName(), NewRepositoryName(), NewRepositoryName()
		for _, arguments := range [][]string{
			{"repo", "protect", f.name, "main"},
			{"repo", "fork", f.name, forkName},
			{"repo", "fork", forkName, formerName},
			{"repo", "rename", formerName, renamedName},
			{"repo", "delete", "--yes", renamedName},
			{"repo", "restore", renamedName},
			{"repo", "fork", f.name, deletedName},
			{"repo", "delete", "--yes", deletedName},
			{"gc", "--grace=0s"},
		} {
			f.operator.Run("", f.oldBinary, arguments...)
		}
		f.operator.RunPacklog("gc", "--grace=0s")
		f.operator.RunPacklog("repo", "restore", deletedName)
		for _, name := range []string{f.name, forkName, formerName, renamedName, deletedName} {
			f.operator.RunPacklog("verify", name)
			assert.Equal(t, f.ListRefs("."), CloneRepository(t, f.cluster.GetRemote(name), "--mirror").ListRefs("."), name)
		}
	})
}
