package merge_test

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// addChain adds one commit for each of changes to the branch parent, whose tree is content. An empty text deletes its path.
// The last commit is that of branch.
func (w *historyWriter) addChain(branch, parent string, content files, changes ...files) {
	content = maps.Clone(content)
	for index, change := range changes {
		maps.Copy(content, change)
		maps.DeleteFunc(content, func(_, text string) bool { return text == "" })
		name := branch + strings.Repeat("-parent", len(changes)-1-index)
		w.addCommit(name, content, parent)
		parent = name
	}
}

func readMainTree(t *testing.T, instance *maintenancetest.Instance) object.ID {
	state := instance.Sync(testRepository)
	chains, err := instance.Open(testRepository).OpenObjects(state).ReadCommits(t.Context(), []object.ID{state.GetHeadID()}, 0)
	require.NoError(t, err)
	return chains[0][0].Tree
}

// lower and upper have the same first commit under different IDs, and lower changes its file again.
func TestRebaseOfStackedSourcesSkipsTheCommitsOfEarlierOnes(t *testing.T) {
	for name, laterText := range map[string]string{"deletion": "", "edit": "off"} {
		history, base := &historyWriter{}, files{"shared": "base"}
		history.addCommit("base", base)
		history.addChain("main", "base", base, files{"shared": "main"})
		history.addChain("lower", "base", base, files{"debug": "on"}, files{"debug": laterText})
		history.addChain("upper", "base", base, files{"debug": "on"}, files{"upper": "work"})
		history.addChain("expected", "base", base, files{"shared": "main", "debug": laterText, "upper": "work"})
		git := history.createRepository(t)
		newStore, expectedTree := exportBranches(t, git), git.ResolveRevision(t, "expected^{tree}")
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			for _, result := range requireResults(t, instance, newRequest(instance, repostate.ByRebase, "lower", "upper")) {
				assert.Equal(t, repostate.Merged, result.Status, name)
			}
			assert.Equal(t, expectedTree, readMainTree(t, instance), name)
		})
	}
}

// main has added and removed the file "debug". Skipping only the source's removal would land a file that its checked commit lacks.
func TestRebaseOntoACheckedRefSkipsNoCommitThatUndoesAnother(t *testing.T) {
	history, base := &historyWriter{}, files{"shared": "base"}
	history.addCommit("base", base)
	history.addChain("main", "base", base, files{"debug": "on"}, files{"debug": ""})
	history.addChain("unchecked", "base", base, files{"debug": "on", "feature": "work"}, files{"debug": ""})
	history.addChain("stacked", "base", base, files{"debug": "on"}, files{"feature": "work"})
	history.addChain("reordered", "base", base, files{"feature": "work"}, files{"debug": "on"})
	newStore := exportBranches(t, history.createRepository(t))
	for branch, expected := range map[string]repostate.MergeStatus{"unchecked": repostate.Conflict, "stacked": repostate.Merged, "reordered": repostate.Merged} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			requireChecks(instance, "ci")
			updateRef(t, instance, newCheck(t, instance, branch, "ci"))
			assert.Equal(t, expected, requireResults(t, instance, newRequest(instance, repostate.ByRebase, branch))[0].Status, branch)
		})
	}
}

func TestRebaseOfCommitsWithOneIdentityAllocatesLinearly(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("requires TEST_LONG")
	}
	measureAllocation := func(branchCount, sourceCount int) int64 {
		history := newAgentHistory(0)
		history.script.WriteString("reset refs/heads/topic\nfrom refs/heads/main\n")
		for branch, count := range map[string]int{"main": branchCount, "topic": sourceCount} {
			for index := range count {
				fmt.Fprintf(&history.script, "commit refs/heads/%s\ncommitter Test <> 1 +0000\ndata 0\nM 644 inline %[1]s\ndata 5\n%05d\n", branch, index)
			}
		}
		instance := startNode(t, exportBranches(t, history.createRepository(t))(t))
		repo := instance.Repositories.Open(testRepository)
		request := merge.Request{Actor: "agent", Ref: mainRef, Method: repostate.ByRebase, IsDryRun: true, Sources: []merge.Source{{Repository: repo, Revision: "topic"}}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		results, err := instance.Merger.MergeSources(t.Context(), repo, request)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Equal(t, repostate.Merged, results[0].Status)
		return int64(after.TotalAlloc - before.TotalAlloc)
	}
	const baseCount, addedBranchCount, addedSourceCount, pointerSize = 20, 5000, 980, 8
	measureGrowth := func(sourceCount int) int64 {
		return measureAllocation(baseCount+addedBranchCount, sourceCount) - measureAllocation(baseCount, sourceCount)
	}
	// The costs per commit cancel out. One pointer per pair of commits exceeds the limit by itself.
	pairBytes := measureGrowth(baseCount+addedSourceCount) - measureGrowth(baseCount)
	t.Logf("%d bytes depend on both counts", pairBytes)
	assert.Less(t, pairBytes, int64(addedBranchCount*addedSourceCount*pointerSize))
}

func TestRebaseSkipsNoCommitWhoseEditTheBranchLacks(t *testing.T) {
	formatBlocks := func(first, second string) string {
		const margin = "a\nb\nc\n"
		return "first\n" + margin + first + "\n" + margin + "second\n" + margin + second + "\n" + margin
	}
	history, base := &historyWriter{}, files{"blocks": formatBlocks("1", "1"), "flag": "off"}
	history.addCommit("base", base)
	history.addChain("main", "base", base, files{"blocks": formatBlocks("3", "1")}, files{"flag": "on"})
	history.timeOffset++ // No commit of a source has the identity of one of main.
	history.addChain("other-block", "base", base, files{"blocks": formatBlocks("1", "3")})
	history.addChain("repetition", "base", base, files{"flag": "on"}, files{"flag": "off"}, files{"flag": "on"})
	history.addChain("other-block-expected", "base", base, files{"blocks": formatBlocks("3", "3"), "flag": "on"})
	history.addChain("repetition-expected", "base", base, files{"blocks": formatBlocks("3", "1"), "flag": "on"})
	git := history.createRepository(t)
	newStore := exportBranches(t, git)
	for _, branch := range []string{"other-block", "repetition"} {
		expectedTree := git.ResolveRevision(t, branch+"-expected^{tree}")
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			assert.Equal(t, repostate.Merged, requireResults(t, instance, newRequest(instance, repostate.ByRebase, branch))[0].Status, branch)
			assert.Equal(t, expectedTree, readMainTree(t, instance), branch)
		})
	}
}

func TestRebaseWithTwoMergeBasesLosesNoChangeOfAMergeCommit(t *testing.T) {
	history := &historyWriter{}
	history.addCommit("base", files{"shared": "base"})
	history.addCommit("a", files{"shared": "base", "a": "a"}, "base")
	history.addCommit("b", files{"shared": "base", "b": "b"}, "base")
	history.addCommit("main", files{"shared": "base", "a": "a", "b": "b"}, "a", "b")
	history.addCommit("keeps-a", files{"shared": "base", "a": "a"}, "a", "b")
	history.addCommit("keeps-b", files{"shared": "base", "b": "b"}, "b", "a")
	history.addCommit("keeps-both", files{"shared": "base", "a": "a", "b": "b"}, "b", "a")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		results := requireResults(t, instance, newRequest(instance, repostate.ByRebase, "keeps-a", "keeps-b", "keeps-both"))
		for index, expected := range []repostate.MergeStatus{repostate.Conflict, repostate.Conflict, repostate.UpToDate} {
			assert.Equal(t, expected, results[index].Status, index)
		}
	})
}

// Each later commit of main changes one entry of a large directory. Its first two add and remove sourcePath, so a rebase skips the source.
func TestRebaseComparesNoTreesOfCommitsThatChangeOtherPaths(t *testing.T) {
	const commitCount, entryCount, treeEntrySize = 200, 1000, 30
	for sourcePath, isCompacted := range map[string]bool{"NOTES": false, "types/NOTES": true} {
		measureAllocation := func(directorySize int) (byteCount int64) {
			history, content := &historyWriter{}, files{}
			for index := range directorySize {
				content[fmt.Sprint("types/", index)] = "base"
			}
			history.addCommit("base", content)
			history.addChain("main", "base", content, files{sourcePath: "text"}, files{sourcePath: ""})
			history.timeOffset++
			history.addChain("topic", "base", content, files{sourcePath: "text"})
			for index := range commitCount {
				fmt.Fprintf(&history.script, "commit refs/heads/main\ncommitter Test <> 1 +0000\ndata 0\nM 644 inline types/0\ndata 5\n%05d\n", index)
			}
			newStore := exportBranches(t, history.createRepository(t))
			synctest.Test(t, func(t *testing.T) {
				store := newStore(t)
				if isCompacted {
					maintenancetest.StartInstance(t, store).RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})
				}
				instance := maintenancetest.StartInstance(t, store)
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				results := requireResults(t, instance, newRequest(instance, repostate.ByRebase, "topic"))
				runtime.ReadMemStats(&after)
				require.Equal(t, repostate.UpToDate, results[0].Status)
				byteCount = int64(after.TotalAlloc - before.TotalAlloc)
			})
			return byteCount
		}
		assert.Less(t, measureAllocation(entryCount)-measureAllocation(1), int64(commitCount*entryCount*treeEntrySize), sourcePath)
	}
}
