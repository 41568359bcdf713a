package revwalk_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// addSparseTree returns a tree in which most directories hold no file.
func addSparseTree(objects *repotest.Objects, random *rand.Rand, depth int) object.ID {
	var entries []object.TreeEntry
	for index := range 8 * depth {
		if name := fmt.Sprint(index/2, []string{"", "."}[index%2]); random.IntN(40) == 0 {
			entries = append(entries, newFileEntry(name, objects.AddObject(object.TypeBlob, nil)))
		} else {
			entries = append(entries, newDirectoryEntry(name, addSparseTree(objects, random, depth-1)))
		}
	}
	slices.SortFunc(entries, object.CompareTreeEntries)
	return objects.AddTree(entries...)
}

func TestDiffPagesContinuePastEmptyDirectories(t *testing.T) {
	t.Parallel()
	var objects repotest.Objects
	random := rand.New(rand.NewPCG(1, 2))
	oldTrees, newTree := []object.ID{{}, addSparseTree(&objects, random, 3)}, addSparseTree(&objects, random, 3)
	walker := revwalk.NewWalker(objects.OpenView(t))
	for _, oldTree := range oldTrees {
		expected, err := walker.DiffTrees(t.Context(), oldTree, newTree, 1<<20)
		require.NoError(t, err)
		for _, count := range []int{1, 7, 1000} {
			after := ""
			for expectedPage := range slices.Chunk(expected, count) {
				page, err := walker.DiffTreesAfter(t.Context(), oldTree, newTree, after, count)
				require.NoError(t, err)
				require.Equal(t, expectedPage, page)
				after = page[len(page)-1].Path
			}
		}
	}
}
