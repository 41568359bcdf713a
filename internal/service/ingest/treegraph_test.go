package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
)

// The trees are unsorted, and a delta base may be an ancestor or a descendant of its delta.
func TestDepthsDoNotDependOnDeltaBases(t *testing.T) {
	const treeCount = 8
	getID := func(index int) object.ID { return object.SHA1.HashObject(object.TypeTree, []byte{byte(index)}) }
	rapid.Check(t, func(t *rapid.T) {
		var contents [treeCount][]byte
		var origins [treeCount]treeOrigin
		var expected, order [treeCount]int
		for index := range treeCount {
			order[index], origins[index] = index, rapid.SampledFrom([]treeOrigin{originReceived, originReceived, originStored}).Draw(t, "origin")
			for _, subtree := range rapid.SliceOfN(rapid.IntRange(0, treeCount-1), 0, 6).Draw(t, "subtrees") {
				if subtree <= index {
					continue
				}
				id := getID(subtree)
				contents[index] = fmt.Appendf(contents[index], "40000 %d\x00%s", rapid.IntRange(0, 2).Draw(t, "name"), id.Bytes())
				if origins[index] == originReceived {
					expected[subtree] = max(expected[subtree], expected[index]+1)
				}
			}
		}
		graph, shuffled := newTreeGraph(object.SHA1), rapid.Permutation(order[:]).Draw(t, "order")
		graph.addTree(origins[shuffled[0]], getID(shuffled[0]), contents[shuffled[0]], object.ID{}, nil)
		for _, index := range shuffled[1:] {
			base := rapid.SampledFrom(shuffled[:slices.Index(shuffled, index)]).Draw(t, "base")
			graph.addTree(origins[index], getID(index), contents[index], getID(base), contents[base])
		}
		depths, err := graph.measureDepths(t.Context(), originReceived)
		require.NoError(t, err)
		for index := range treeCount {
			require.Equal(t, expected[index], depths[graph.indexes[getID(index)]], "tree %d", index)
		}
	})
}
