package reach_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

func encodeFiles(prefix string, fileCount int, blob object.ID) []byte {
	entries := make([]object.TreeEntry, fileCount)
	for index := range entries {
		entries[index] = object.TreeEntry{Name: fmt.Appendf(nil, "%s%06d", prefix, index), Mode: object.ModeFile, ID: blob}
	}
	return object.EncodeTree(entries)
}

// addSimilarTrees adds treeCount trees that name one blob fileCount+1 times, and differ in the last name.
func addSimilarTrees(f *odbtest.Fixture, treeCount, fileCount int) (trees []object.ID) {
	blob := f.AddObject(object.TypeBlob, "blob", []byte("content"))
	common := encodeFiles("a", fileCount, blob)
	for index := range treeCount {
		name := fmt.Sprint("b", index)
		trees = append(trees, f.AddObject(object.TypeTree, name, slices.Concat(common, encodeFiles(name, 1, blob)), blob))
	}
	return trees
}

func addCommitOfTree(f *odbtest.Fixture, tree object.ID, parents ...object.ID) object.ID {
	signature := []byte("A <a@example.com> 1700000000 +0000")
	content := object.EncodeCommit(object.Commit{Tree: tree, Parents: parents, Author: signature, Committer: signature})
	return f.AddObject(object.TypeCommit, "commit", content, append([]object.ID{tree}, parents...)...)
}

func TestMemoryOfChangeListDoesNotGrowWithParentCount(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	trees := addSimilarTrees(f, 300, 1000)
	var parents []object.ID
	for _, tree := range trees[1:] {
		parents = append(parents, addCommitOfTree(f, tree))
	}
	tips := []object.ID{addCommitOfTree(f, trees[0], parents...)}
	stored := f.AddPack(f.ListReachable(tips), nil)
	view := f.OpenColdView()

	allocatedBytes := odbtest.MeasureAllocation(func() { require.NoError(t, reach.NewSet(view).AddChanges(f.Context, tips)) })

	assert.Less(t, allocatedBytes, stored.Size)
	f.RequireMembers(f.ListReachable(tips), f.SelectHistory(view, tips, nil))
}

func TestMemoryOfWalkDoesNotGrowWithRepeatedEntries(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	trees := addSimilarTrees(f, 50, 15_000)
	var entries []object.TreeEntry
	for index, tree := range trees {
		entries = append(entries, object.TreeEntry{Name: fmt.Appendf(nil, "%03d", index), Mode: object.ModeTree, ID: tree})
	}
	tips := []object.ID{addCommitOfTree(f, f.AddObject(object.TypeTree, "root", object.EncodeTree(entries), trees...))}
	stored := f.AddPack(f.ListReachable(tips), nil)
	view := f.OpenColdView()
	f.RequireContent(view, trees...)

	for name, selectObjects := range map[string]func() *reach.Set{
		"change list": func() *reach.Set { return f.SelectHistory(view, tips, nil) },
		"tree walk":   func() *reach.Set { return f.SelectShallow(view, tips[0]) },
	} {
		allocatedBytes := odbtest.MeasureAllocation(func() { f.RequireMembers(f.ListReachable(tips), selectObjects()) })
		assert.Less(t, allocatedBytes, 5*stored.Size, name)
	}
}
