package pathindex_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

// searchHistory stores a linear history whose first commits have trees, and whose others change nothing.
func searchHistory(t *testing.T, objects *repotest.Objects, commitCount int, path string, trees ...object.ID) (*pathindex.Search, []packlist.Location) {
	t.Helper()
	var commits []object.ID
	for index := range commitCount {
		commits = append(commits, objects.AddCommit(index, trees[min(index, len(trees)-1)], commits[max(index-1, 0):]...))
	}
	reader := objects.OpenView(t, commits[commitCount-1]).GetReader()
	locations, err := reader.Commits.RequireAll(t.Context(), commits)
	require.NoError(t, err)
	search, err := pathindex.SearchPath(t.Context(), reader, path)
	require.NoError(t, err)
	return search, locations
}

func TestStopsAreTheChangesAndTheLastIndexedCommit(t *testing.T) {
	t.Parallel()
	for path, expectedIndexes := range map[string][]int{"name": {5, 4, 3, 2, 1}, "name/name": {5, 4, 1}, "other": {1}} {
		var objects repotest.Objects
		blob := objects.AddObject(object.TypeBlob, nil)
		addTree := func(mode object.Mode, id object.ID) object.ID {
			return objects.AddTree(object.TreeEntry{Mode: mode, Name: []byte("name"), ID: id})
		}
		file := addTree(object.ModeFile, blob)
		search, commits := searchHistory(t, &objects, trailer.MinPathIndexCommits, path,
			objects.AddTree(), objects.AddTree(), file, addTree(object.ModeExecutable, blob), addTree(object.ModeTree, file), objects.AddTree())

		var expected []packlist.Location
		for _, index := range expectedIndexes {
			expected = append(expected, commits[index])
		}
		require.Equal(t, expected, search.ListStops(commits[len(commits)-1], 10), path)
	}
}

func TestCommitIsIndexedOnlyWithinTheLimits(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		commitCount, fileCount int
		isIndexed              bool
	}{
		{trailer.MinPathIndexCommits, pathindex.MaxPathsPerCommit, true},
		{trailer.MinPathIndexCommits, pathindex.MaxPathsPerCommit + 1, false},
		{trailer.MinPathIndexCommits - 1, 1, false},
	} {
		var objects repotest.Objects
		entries := make([]object.TreeEntry, test.fileCount)
		for index := range entries {
			entries[index] = object.TreeEntry{Mode: object.ModeFile, Name: fmt.Appendf(nil, "%06d", index), ID: objects.AddObject(object.TypeBlob, nil)}
		}
		search, commits := searchHistory(t, &objects, test.commitCount, "000000", objects.AddTree(), objects.AddTree(entries...))

		_, isIndexed := search.FindEqualParent(commits[1])

		require.Equal(t, test.isIndexed, isIndexed, "%+v", test)
	}
}

// The merge is given no other pack, as for a small merge.
func TestMergedPackIndexesItsLongestChainFromAllLivePacks(t *testing.T) {
	t.Parallel()
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	commits := []object.ID{f.AddRootCommit(30, 10)}
	f.AddCompactedPack(commits[0])
	for index := range trailer.MinPathIndexCommits {
		commits = append(commits, f.AddEdit(commits[index], 1))
	}
	commits = append(commits, f.AddEdit(commits[5], 1))
	cache, err := odb.NewCache(f.Bucket, odb.CacheOptions{})
	require.NoError(t, err)
	defer cache.Close()
	empty := cache.OpenView(&repostate.State{}, func(context.Context) (*repostate.State, error) { return f.State, nil })

	f.AddPack(f.ListReachable(commits[1:], commits[0]), &trailer.GraphInput{Objects: empty, IsMerge: true})

	reader := f.OpenColdView().GetReader()
	locations, err := reader.Commits.RequireAll(t.Context(), commits[1:])
	require.NoError(t, err)
	search, err := pathindex.SearchPath(t.Context(), reader, "d0")
	require.NoError(t, err)
	for index, at := range locations {
		_, isIndexed := search.FindEqualParent(at)
		require.Equal(t, index < trailer.MinPathIndexCommits, isIndexed, index)
	}
}

func TestComparedBytesFollowTheSizeOfTheStoredTrees(t *testing.T) {
	t.Parallel()
	for aliasCount, isFullyIndexed := range map[int]bool{1: true, 100: false} {
		var objects repotest.Objects
		var roots, trees []object.ID
		files, aliases := make([]object.TreeEntry, 400), make([]object.TreeEntry, aliasCount)
		for version := range 2 {
			for index := range files {
				files[index] = object.TreeEntry{Mode: object.ModeFile, Name: fmt.Appendf(nil, "%0250d", index), ID: objects.AddObject(object.TypeBlob, nil)}
			}
			files[0].Mode = []object.Mode{object.ModeFile, object.ModeExecutable}[version]
			directory := objects.AddTree(files...)
			for index := range aliases {
				aliases[index] = object.TreeEntry{Mode: object.ModeTree, Name: fmt.Appendf(nil, "%03d", index), ID: directory}
			}
			roots = append(roots, objects.AddTree(aliases...))
		}
		for index := range trailer.MinPathIndexCommits {
			trees = append(trees, roots[index%2])
		}
		search, commits := searchHistory(t, &objects, len(trees), "000", trees...)

		hasUnindexedCommit := slices.ContainsFunc(commits[1:], func(at packlist.Location) bool {
			_, isIndexed := search.FindEqualParent(at)
			return !isIndexed
		})

		require.Equal(t, isFullyIndexed, !hasUnindexedCommit, aliasCount)
	}
}
