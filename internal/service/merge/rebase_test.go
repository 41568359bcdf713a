package merge_test

import (
	"maps"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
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
