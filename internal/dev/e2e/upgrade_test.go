package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// mixedFleet is a cluster of this release, and a repository that a server of an earlier one created.
type mixedFleet struct {
	*maintainedRepository
	store                objstore.Store
	oldBinary, oldRemote string
	oldServer            *Server
}

// runWithEarlierReleases runs test once for each release from which docs/upgrade.md leads.
func runWithEarlierReleases(t *testing.T, test func(t *testing.T, f *mixedFleet)) {
	t.Parallel()
	for _, version := range []string{"0.3.0", "0.4.0", "0.5.0"} {
		t.Run(version, func(t *testing.T) { test(t, startMixedFleet(t, version)) })
	}
}

func startMixedFleet(t *testing.T, version string) *mixedFleet {
	oldBinary := filepath.Join(GetVariableOrSkip(t, ReleasesVariable), version, "packlog")
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name := NewRepositoryName()
	f := &mixedFleet{store: store, oldBinary: oldBinary, maintainedRepository: &maintainedRepository{
		t: t, cluster: cluster, name: name, remote: cluster.GetInstanceRemote(0, name), operator: cluster.NewWorkspace(t),
	}}
	f.startOldServer()
	f.Workspace = pushInitialCommit(t, f.oldRemote)
	return f
}

func (f *mixedFleet) startOldServer(flags ...string) {
	f.oldServer = f.cluster.StartServerOf(f.t, f.oldBinary, append([]string{"--sweep-interval=0s"}, flags...)...)
	f.oldRemote = FormatRemote(f.oldServer.URL, f.cluster.Token, f.name)
}

func TestPreviousReleaseRefusesAnUpgradedRepository(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		branches := f.CreateBranches("agent-", 40)
		results := make([]Result, len(branches))
		pushBranches := func(start, end int, remotes ...string) {
			var pushes sync.WaitGroup
			for index := start; index < end; index++ {
				pushes.Go(func() {
					remote := remotes[index%len(remotes)]
					results[index] = f.TryGit("push", remote, branches[index])
					assert.NotContains(t, results[index].Stderr, "rejected")
					assert.True(t, results[index].ExitCode == 0 || len(remotes) > 1 && remote == f.oldRemote, results[index].Stderr)
				})
			}
			pushes.Wait()
		}
		pushBranches(0, 15, f.oldRemote)
		assert.Equal(t, f.ListRefs(f.oldRemote), f.requireIntact().ListRefs("."))
		pushBranches(15, 35, f.oldRemote, f.remote)
		pushBranches(35, 40, f.remote)

		for range 2 { // With warm caches, and with cold ones.
			assert.NotZero(t, f.TryGit("ls-remote", f.oldRemote).ExitCode, "the old release must not serve old refs")
			assert.NotZero(t, f.TryGit("push", f.oldRemote, "main:refused").ExitCode)
			f.startOldServer()
		}
		expected := f.ListRefs(".")
		for index, result := range results {
			if result.ExitCode != 0 {
				delete(expected, "refs/heads/"+branches[index])
			}
		}
		assert.Subset(t, f.requireIntact().ListRefs("."), expected)
	})
}

func TestCommandsOfThePreviousReleaseDeleteNothingOfAnUpgradedRepository(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		f.CommitFile("file", "new release")
		f.RunGit("push", f.remote, "main")
		f.runGC()
		// Every release expires the tail, a copy of slots, without reading the log.
		isTail := func(path string) bool { return strings.HasSuffix(path, keys.GetTailKey(reponame.Name(f.name))) }
		storedPaths := slices.DeleteFunc(f.listFiles(""), isTail)
		for _, arguments := range [][]string{{"gc", f.name, "--grace=0s", "--retention=0s"}, {"gc", "--grace=0s"}, {"verify", f.name}, {"repo", "delete", "--yes", f.name}} {
			result := f.operator.TryRun("", f.oldBinary, arguments...)
			assert.NotZero(t, result.ExitCode, arguments)
			assert.Contains(t, result.Stdout+result.Stderr, "unknown format version", arguments)
		}
		assert.Equal(t, storedPaths, slices.DeleteFunc(f.listFiles(""), isTail))
	})
}

func TestCollectorOfThePreviousReleaseKeepsThePacksOfAnUpgradedFork(t *testing.T) {
	runWithEarlierReleases(t, func(_ *testing.T, f *mixedFleet) {
		forkName := NewRepositoryName()
		f.operator.Run("", f.oldBinary, "repo", "fork", f.name, forkName)
		f.RunGit("push", f.cluster.GetRemote(forkName), "main:topic")
		f.operator.Run("", f.oldBinary, "repo", "delete", "--yes", f.name)
		f.operator.TryRun("", f.oldBinary, "gc", f.name, "--grace=0s", "--retention=0s")
		f.operator.RunPacklog("verify", forkName)
	})
}

func TestAbandonedPushOfThePreviousReleaseUndoesNoRollback(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		expected := f.combineAfterAbandonedPush(t)
		f.operator.RunPacklog("gc", f.name, "--grace=0s") // It closes the window of the abandoned push.
		assert.Subset(t, f.requireIntact().ListRefs("."), expected)
	})
}

// combineAfterAbandonedPush repeats and rolls back a push whose old instance crashed, and returns the refs after the rollback.
func (f *mixedFleet) combineAfterAbandonedPush(t *testing.T) map[string]string {
	time.Sleep(time.Second) // An instance adopts no such upload from the second of its start, since a restore may have stored it.
	expected := f.ListRefs(".")
	f.CommitFile("file", "rolled back")
	uploadCount, abandoned := len(f.listFiles(keys.UploadsRoot)), make(chan Result)
	f.cluster.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: keys.UploadsRoot})
	go func() { abandoned <- f.TryGit("push", f.oldRemote, "main") }()
	waitUntil(t, "the upload is stored", func() bool { return len(f.listFiles(keys.UploadsRoot)) > uploadCount })
	require.NoError(t, f.oldServer.command.Process.Kill())
	<-abandoned
	f.cluster.SetFaults(t, faultproxy.Faults{})
	f.RunGit("push", f.remote, "main")
	f.RunGit("push", f.remote, "+main~:main")

	// Concurrent pushes on a slow store make an instance combine.
	f.cluster.SetFaults(t, slowStore)
	var pushes sync.WaitGroup
	for index, branch := range []string{"first", "second"} {
		pushes.Go(func() { f.TryGit("push", f.cluster.GetInstanceRemote(index, f.name), "main~:refs/heads/"+branch) })
	}
	pushes.Wait()
	f.cluster.SetFaults(t, faultproxy.Faults{})
	return expected
}

func TestRepairRebuildsASlotOfThePreviousRelease(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		f.operator.Run("", f.oldBinary, "gc", f.name) // Its operation names no slot, which the current rules reject.
		f.CommitFile("file", "later")
		f.RunGit("push", f.oldRemote, "main")
		require.NoError(t, f.store.Delete(t.Context(), keys.GetSlotKey(reponame.Name(f.name), 1), keys.GetSlotKey(reponame.Name(f.name), 2)))
		f.operator.RunPacklog("repair", f.name)
		assert.Equal(t, "accepted", f.readEvents("--all")[1].Verdict)
		assert.Equal(t, f.ListRefs("."), f.requireIntact().ListRefs("."))
	})
}

func TestCollectorOfThePreviousReleaseKeepsTheSourceOfANewFork(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		forkName := NewRepositoryName()
		f.operator.Run("", f.oldBinary, "gc", f.name) // It leaves a checkpoint, and a retired pack.
		dueKey := keys.GetDueKey(time.Now().Add(-time.Hour), reponame.Name(f.name), [8]byte{})
		require.NoError(t, f.store.Create(t.Context(), dueKey, nil))
		f.operator.RunPacklog("repo", "fork", f.name, forkName)
		for _, arguments := range [][]string{{"repo", "delete", "--yes", f.name}, {"gc", "--grace=0s", "--retention=0s"}} {
			assert.NotZero(t, f.operator.TryRun("", f.oldBinary, arguments...).ExitCode, arguments)
		}
		assert.Contains(t, maintenancetest.ListKeys(t, f.store, keys.DueRoot), dueKey)
		f.operator.RunPacklog("verify", "--prefix", "")
	})
}

func TestPreviousReleaseDoesNotUndoARenameThatThisOneHalfFinished(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		const source, target = "fixture/frozen-late", "fixture/frozen-late-target"
		expected := loadBucketFixture(t, "testdata/bucket-format-2b.zip", f.store).Refs[target]
		f.RunGit("push", f.cluster.GetRemote(target), "main:later")
		expected["refs/heads/later"] = f.RunGit("rev-parse", "main")
		assert.NotZero(t, f.TryGit("push", FormatRemote(f.oldServer.URL, f.cluster.Token, source), "main:refused").ExitCode)
		f.operator.TryRun("", f.oldBinary, "gc", source, "--grace=0s")
		f.operator.RunPacklog("gc", source, "--grace=0s")
		assert.Equal(t, expected, CloneRepository(t, f.cluster.GetRemote(source), "--mirror").ListRefs("."))
		f.operator.RunPacklog("verify", "--prefix", source)
	})
}
