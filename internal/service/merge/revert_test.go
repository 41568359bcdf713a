package merge_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/merge"
)

// addRandomLanding adds SEED/landed, which is a root, a merge or a plain commit, and its descendant SEED/tip.
func (w *historyWriter) addRandomLanding(seed int) {
	random, prefix := rand.New(rand.NewPCG(uint64(seed), 2)), strconv.Itoa(seed)
	base := treeMutator{random, files{}}
	for range 1 + random.IntN(10) {
		base.addFile()
	}
	if random.IntN(4) == 0 {
		base.addAttributes()
	}
	landed, parents := mutateTree(random, base.content, 1+random.IntN(3)), []string{prefix + "/base", prefix + "/side"}[:min(seed%8, 1+seed%2)]
	w.addCommit(prefix+"/base", base.content)
	w.addCommit(prefix+"/side", mutateTree(random, base.content, 1), prefix+"/base")
	w.addCommit(prefix+"/landed", landed, parents...)
	w.addCommit(prefix+"/tip", mutateTree(random, landed, random.IntN(5)), prefix+"/landed")
}

// compareRevert requires the result of "git revert" in a checkout of tip. It returns packlog's status.
func (c *mergeComparison) compareRevert(t *testing.T, tip, source object.ID) repostate.MergeStatus {
	reverted, status, conflict, err := merge.RevertCommit(t.Context(), c.objects(), tip, source)
	require.NoError(t, err)
	checkout := c.git
	checkout.Directory = t.TempDir()
	c.git.Run(t, "", "-c", "core.symlinks=false", "worktree", "add", "--quiet", "--detach", checkout.Directory, tip.String())
	output, errorOutput, gitErr := checkout.TryRun(t, "", // No file system stores a symbolic link with an empty target.
		"-c", "core.symlinks=false", "-c", "user.name=Test", "-c", "user.email=test@example.com", "revert", "--no-edit", "--mainline=1", source.String())
	switch output += errorOutput; {
	case status == repostate.Merged:
		require.NoError(t, gitErr, output)
		assert.Equal(t, checkout.Run(t, "", "log", "-1", "--format=format:%T %P %B"), fmt.Sprintf("%s %s %s", reverted.Tree, reverted.Parents[0], reverted.Message))
	case status == repostate.UpToDate:
		assert.Contains(t, output, "nothing to commit")
	case c.isReferenceGit:
		assert.Contains(t, output, "CONFLICT", "packlog has the conflict %+v", conflict)
	}
	return status
}

func TestRandomRevertsAgreeWithGit(t *testing.T) {
	requireReferenceGit(t)
	t.Parallel()
	revertCount := 80
	if os.Getenv("TEST_LONG") != "" {
		revertCount = 300
	}
	var history historyWriter
	for seed := range revertCount {
		history.addRandomLanding(seed)
	}
	comparison, countByStatus := newMergeComparison(t, history.createRepository(t)), map[repostate.MergeStatus]int{}
	for seed := range revertCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			ids := comparison.git.ListIDs(t, "", "rev-parse", fmt.Sprint(seed, "/tip"), fmt.Sprint(seed, "/landed"))
			countByStatus[comparison.compareRevert(t, ids[0], ids[1])]++
		})
	}
	t.Log(countByStatus)
	assert.Greater(t, countByStatus[repostate.Merged], revertCount/3)
	assert.Greater(t, countByStatus[repostate.Conflict], revertCount/10)
}

func TestRevertHasTheMessageOfGit(t *testing.T) {
	requireReferenceGit(t)
	messages := []string{"subject\n\nbody", "\n\nfirst line\nsecond line", `Revert "subject"`, `Revert "Revert "subject""`, "gr\u00fc\u00df %s", ""}
	var history historyWriter
	history.addCommit("main", files{"base": "base"})
	for index, message := range messages {
		fmt.Fprintf(&history.script, "commit refs/heads/%d\ncommitter Test <> 1700000000 +0000\ndata %d\n%s\nfrom refs/heads/main\ndeleteall\n", index, len(message), message)
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for index := range messages {
		id := comparison.git.ListIDs(t, "", "rev-parse", strconv.Itoa(index))[0]
		assert.Equal(t, repostate.Merged, comparison.compareRevert(t, id, id))
	}
}

func readTree(t *testing.T, instance *maintenancetest.Instance, id object.ID) object.ID {
	chains, err := instance.Open(testRepository).OpenObjects(instance.Sync(testRepository)).ReadCommits(t.Context(), []object.ID{id}, 0)
	require.NoError(t, err)
	return chains[0][0].Tree
}

func TestRevertUndoesWhatEachMethodHasLanded(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	for _, method := range []repostate.MergeMethod{repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase, repostate.ByFastForward} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			instance := maintenancetest.StartInstance(t, store)
			landed := requireResults(t, instance, newRequest(instance, method, "0"))[0].Tip
			requireSquash(t, instance, "1")
			slot := instance.Sync(testRepository).Slot

			results := requireResults(t, instance, newRequest(instance, repostate.ByRevert, landed.String()))
			require.Equal(t, repostate.Merged, results[0].Status)
			assert.Equal(t, readTree(t, instance, readBranch(t, instance, "1").ID), readTree(t, instance, readMain(instance).ID))
			expected := logevent.Merge{ID: results[0].Tip.String(), Actor: "agent", SourceID: landed.String(), Reverted: true}
			assert.Equal(t, []logevent.Merge{expected}, listUserEvents(t, instance, slot)[0].Merges)
			maintenancetest.RequireIntact(t, store, testRepository)
		})
	}
}

func TestConcurrentRevertsUndoACommitOnce(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		base := readMain(instance)
		requireSquash(t, instance, "0")
		landed := readMain(instance).ID.String()
		var calls sync.WaitGroup
		statuses := make([]string, 3)
		for index := range statuses {
			cold := maintenancetest.StartInstance(t, store)
			calls.Go(func() {
				if results, err := sendRequest(t.Context(), cold, newRequest(cold, repostate.ByRevert, landed)); assert.NoError(t, err) {
					statuses[index] = results[0].Status.String()
				}
			})
		}
		calls.Wait()
		assert.ElementsMatch(t, strings.Fields("merged up_to_date up_to_date"), statuses)
		assert.Equal(t, readTree(t, instance, base.ID), readTree(t, instance, readMain(instance).ID))
	})
}

func TestRevertChangesNothingThatItsCallerCouldNotChange(t *testing.T) {
	history := newAgentHistory(1)
	history.addCommit("main", files{"shared": "base", workflowFile: "1"}, "main")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		base := readMain(instance)
		assert.Contains(t, requireResults(t, instance, newRequest(instance, repostate.ByRevert, "0"))[0].Reason, "does not contain the commit")

		request := newRequest(instance, repostate.ByRevert, "main")
		request.Policy = denyingPolicy
		assert.Equal(t, []string{workflowFile}, requireResults(t, instance, request)[0].Paths)

		request = newDeletingRequest(instance, "main")
		request.Method = repostate.ByRevert
		_, err := sendRequest(t.Context(), instance, request)
		require.ErrorIs(t, err, commitbuilder.ErrInvalidChange)

		updateRef(t, instance, newCheck(t, instance, "main", "ci"))
		requireChecks(instance, "ci")
		_, err = sendRequest(t.Context(), instance, newRequest(instance, repostate.ByRevert, "main"))
		assert.Equal(t, repostate.Protected, getVerdictCode(err), err)
		assert.Equal(t, base, readMain(instance))
	})
}

func TestRevertIsRefusedIfItsBranchGetsARequiredCheckDuringTheUpload(t *testing.T) {
	history := newAgentHistory(0)
	history.addCommit("main", files{"shared": "changed"}, "main")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other := maintenancetest.StartInstance(t, store)
		base := readMain(other)
		updateRef(t, other, newCheck(t, other, "main", "ci"))
		instance := startInstanceWithHook(t, store, isPackUpload, sync.OnceFunc(func() { requireChecks(other, "ci") }))
		_, err := sendRequest(t.Context(), instance, newRequest(instance, repostate.ByRevert, "main"))
		assert.Equal(t, repostate.Protected, getVerdictCode(err), err)
		assert.Equal(t, base, readMain(other))
	})
}

func TestRevertOfABranchNameUndoesNoCommitAfterTheObservedSlot(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		requireSquash(t, instance, "0")
		observed, precondition := readMain(instance), commit.AtSlot(instance.Sync(testRepository).Slot)
		requireSquash(t, instance, "1")
		for revision, expected := range map[string]repostate.VerdictCode{"main": repostate.Stale, observed.ID.String(): repostate.Accepted} {
			request := newRequest(instance, repostate.ByRevert, revision)
			request.Precondition = precondition
			_, err := sendRequest(t.Context(), instance, request)
			assert.Equal(t, expected, getVerdictCode(err), err)
		}
		assert.Equal(t, readTree(t, instance, readBranch(t, instance, "1").ID), readTree(t, instance, readMain(instance).ID))
	})
}

func TestRevertAfterAPurgeRestoresAFileWithItsLFSObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
		instance := maintenancetest.StartInstance(t, store)
		instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
		instance.Fork(testRepository, testFork)
		uploadToFork(t, instance, "model")
		added := maintenancetest.NewCommit(formatPointer("model"), base)
		instance.Push(testFork, "0", maintenancetest.Commit{}, added)
		require.NoError(t, mergeFork(t.Context(), instance))
		merged := readMain(instance)
		undone := requireResults(t, instance, newRequest(instance, repostate.ByRevert, "main"))[0]
		purgeRepository := func() {
			_, err := instance.Purge(t.Context(), testRepository, nil, maintenance.Observer{})
			require.NoError(t, err)
		}

		purgeRepository()
		restored := requireResults(t, instance, newRequest(instance, repostate.ByRevert, undone.Tip.String()))[0]
		assert.Equal(t, readTree(t, instance, merged.ID), readTree(t, instance, restored.Tip))
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, testRepository).LFSObjectCount)

		instance.Push(testRepository, "main", readMain(instance), base)
		purgeRepository()
		_, err := sendRequest(t.Context(), instance, newRequest(instance, repostate.ByRevert, undone.Tip.String()))
		assert.Equal(t, repostate.NotFound, getVerdictCode(err), err)
		assert.False(t, instance.HasObject(testRepository, added.BlobID))
		assert.Zero(t, maintenancetest.RequireIntact(t, store, testRepository).LFSObjectCount)
	})
}

func TestRevertPutsNoPointerWithoutItsObjectUnderTheFilter(t *testing.T) {
	f, root := newLimitsFixture(t, "main", files{".gitattributes": lfsAttributes})
	unfiltered := f.pushCommit(unlimitedPolicy, "main", files{".gitattributes": "*.txt text\n"}, root)
	f.pushCommit(unlimitedPolicy, "main", files{"model.bin": formatPointer("model")}, unfiltered)
	assert.Regexp(t, `^conflict: \[model.bin\].*Git LFS`, f.mergeCommits(unlimitedPolicy, repostate.ByRevert, "main", unfiltered))
}
