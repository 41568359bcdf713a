package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// upgradeLoad pushes one more commit to each agent's branch in every round, and races for one shared branch.
type upgradeLoad struct {
	*mixedFleet
	branches []string
	// acknowledged holds the last acknowledged value of each ref.
	acknowledged map[string]string
	roundCount   int
}

func startFormat2Fleet(t *testing.T) *mixedFleet {
	return startFleetWithRelease(t, Format2ReleaseVariable)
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

// pushWithFailover repeats a push on this release if 0.2.0 may refuse the repository's format.
func (l *upgradeLoad) pushWithFailover(remote, refspec string) Result {
	result := l.TryGit("push", remote, refspec)
	if result.ExitCode != 0 && remote != l.remote && repostate.FormatVersion > 2 {
		return l.TryGit("push", l.remote, refspec)
	}
	return result
}

func TestRollingUpgradeFromFormat2UnderLoadLosesNothing(t *testing.T) {
	f := startFormat2Fleet(t)
	f.cluster.SetFaults(t, faultproxy.Faults{Latency: TestLatency})
	firstOldServer, firstOldRemote := f.oldServer, f.oldRemote
	f.startOldServer()
	load := &upgradeLoad{mixedFleet: f, acknowledged: f.ListRefs("."), branches: f.CreateBranches("agent-", 16)}

	load.runRound([]string{firstOldRemote, f.oldRemote}, []string{f.oldBinary})
	for range 2 {
		load.runRound([]string{firstOldRemote, f.oldRemote, f.remote}, []string{f.oldBinary, GetBinary(t)})
	}
	firstOldServer.StartDraining()
	load.runRound([]string{f.oldRemote, f.remote}, []string{f.oldBinary, GetBinary(t)})
	load.runRound([]string{f.remote}, []string{GetBinary(t)})

	assert.Equal(t, load.acknowledged, f.requireIntact().ListRefs("."))
	if f.TryGit("ls-remote", f.oldRemote).ExitCode == 0 || repostate.FormatVersion == 2 {
		assert.Equal(t, load.acknowledged, f.ListRefs(f.oldRemote), "0.2.0 must serve the current refs or refuse")
	}
}

func TestLifecycleOfFormat2OpensWhole(t *testing.T) {
	f := startFormat2Fleet(t)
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
}

func TestFormat2AcceptsTheLFSTokenThatSSHIssues(t *testing.T) {
	f, fixture := startFormat2Fleet(t), newSSHFixture(t)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("agent"))
	server := fixture.startServer(t, f.cluster, "--public-url", f.oldServer.URL, "--ssh-lfs-signing-key", f.cluster.Env["PACKLOG_SIGNING_KEY"])
	url, token := fixture.authenticateLFS(t, server, "agent", f.name)
	assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "POST", url+"/objects/batch", token, `{"operation":"upload"}`).status)
}
