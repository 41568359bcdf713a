package revwalk_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

func newFileEntry(name string, id object.ID) object.TreeEntry {
	return object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: id}
}

func newDirectoryEntry(name string, id object.ID) object.TreeEntry {
	return object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: id}
}

func listSelectedIDs(t *testing.T, snapshot *odb.View, query revwalk.Query) []object.ID {
	t.Helper()
	selection, err := revwalk.NewWalker(snapshot).SelectObjects(t.Context(), query)
	require.NoError(t, err)
	ids, err := selection.Objects.ListIDs(t.Context())
	require.NoError(t, err)
	return ids
}

// The unchanged entries name absent objects, so a selection fails if it reads or looks up one of them.
func TestFetchVisitsOnlyChangedPaths(t *testing.T) {
	t.Parallel()
	var objects repotest.Objects
	absent := object.SHA1.HashObject(object.TypeBlob, []byte("absent"))
	addRoot := func(name string, directory object.ID) object.ID {
		return objects.AddTree(newDirectoryEntry(name, directory), newDirectoryEntry("unchanged", absent), newFileEntry("unchanged2", absent))
	}
	kept, old, edited := objects.AddObject(object.TypeBlob, []byte("1")), objects.AddObject(object.TypeBlob, []byte("2")), objects.AddObject(object.TypeBlob, []byte("3"))
	nested := newDirectoryEntry("nested", objects.AddTree(newFileEntry("kept", kept)))
	oldDirectory, editedDirectory := objects.AddTree(newFileEntry("file", old), nested), objects.AddTree(newFileEntry("file", edited), nested)
	have := objects.AddCommit(0, addRoot("source", oldDirectory))

	for name, expected := range map[string][]object.ID{
		"edit":            {addRoot("source", editedDirectory), editedDirectory, edited},
		"rename":          {addRoot("target", oldDirectory)},
		"rename and edit": {addRoot("target", editedDirectory), editedDirectory, edited},
	} {
		tip := objects.AddCommit(1, expected[0], have)
		query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{tip}}, Haves: []object.ID{have}, IsThin: true}
		require.ElementsMatch(t, append(expected, tip), listSelectedIDs(t, objects.OpenView(t), query), name)

		query.ClientShallow, query.ShallowUpdate.Shallow = []object.ID{have}, []object.ID{tip}
		require.ElementsMatch(t, append(expected, tip), listSelectedIDs(t, objects.OpenView(t), query), "shallow %s", name)
	}
}

// Only a bitmap shows that the client has the content of a revert, and it is used only within a bounded distance.
func TestFetchUsesOnlyNearBitmaps(t *testing.T) {
	t.Parallel()
	const commitCount, bitmapDistance = 6000, 4096
	var objects repotest.Objects
	var commits, trees []object.ID
	for index := range commitCount {
		trees = append(trees, objects.AddTree(newFileEntry("file", objects.AddObject(object.TypeBlob, fmt.Append(nil, index)))))
		commits = append(commits, objects.AddCommit(index, trees[index], commits[max(index-1, 0):]...))
	}
	near, distant := commits[commitCount-bitmapDistance+1000], commits[commitCount-bitmapDistance+2000]
	reverts := map[object.ID]object.ID{near: objects.AddCommit(commitCount, trees[0], near), distant: objects.AddCommit(commitCount, trees[0], distant)}
	snapshot := objects.OpenView(t, commits[commitCount-1])

	for have, expectedCount := range map[object.ID]int{near: 1, distant: 3} {
		query := revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{reverts[have]}}, Haves: []object.ID{have}}
		require.Len(t, listSelectedIDs(t, snapshot, query), expectedCount)
	}
}

func TestOnlyShortRangesAreSelectedFromTheirOwnPacks(t *testing.T) {
	t.Parallel()
	var objects repotest.Objects
	var commits []object.ID
	for index := range revwalk.MaxRecentCommitCount + 2 {
		commits = append(commits, objects.AddCommit(index, objects.AddTree(), commits[max(index-1, 0):]...))
	}
	history, recent := objects.OpenView(t), objects.OpenView(t)
	for count, expected := range map[int]*odb.View{revwalk.MaxRecentCommitCount: recent, revwalk.MaxRecentCommitCount + 1: history} {
		query := revwalk.Query{Wants: revwalk.Roots{Commits: commits[count : count+1]}, Haves: commits[:1]}
		query.OpenCommitPacks = func([]*repostate.Pack) *odb.View { return recent }
		selection, err := revwalk.NewWalker(history).SelectObjects(t.Context(), query)
		require.NoError(t, err)
		locations, err := selection.Objects.GetSelection(nil)
		require.NoError(t, err)
		require.Same(t, expected.GetReader(), locations.Reader)
		require.Equal(t, count, selection.Objects.Len())
	}
}

// The last directory of the client names an absent tree, so a selection fails if it searches that for renamed files.
func TestFetchOfASmallOrphanCommitSearchesFewPathsOfTheClient(t *testing.T) {
	t.Parallel()
	var objects repotest.Objects
	var entries []object.TreeEntry
	for index := range 100 {
		entries = append(entries, newFileEntry(fmt.Sprintf("file-%03d", index), objects.AddObject(object.TypeBlob, fmt.Append(nil, index))))
	}
	have := objects.AddCommit(0, objects.AddTree(append(entries, newDirectoryEntry("unread", object.SHA1.HashObject(object.TypeTree, []byte("absent"))))...))
	note := objects.AddObject(object.TypeBlob, []byte("note"))
	tree := objects.AddTree(newFileEntry("note", note))
	orphan := objects.AddCommit(1, tree)

	selectedIDs := listSelectedIDs(t, objects.OpenView(t), revwalk.Query{Wants: revwalk.Roots{Commits: []object.ID{orphan}}, Haves: []object.ID{have}})

	require.ElementsMatch(t, []object.ID{orphan, tree, note}, selectedIDs)
}
