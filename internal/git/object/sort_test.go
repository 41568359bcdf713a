package object_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestSortedIDsAgreeWithComparisonSorting(t *testing.T) {
	generator := rapid.SliceOf(rapid.Custom(func(t *rapid.T) object.ID {
		return object.NewID(append(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x80, 0xff}), 3, 3).Draw(t, "prefix"), make([]byte, 17)...))
	}))
	rapid.Check(t, func(t *rapid.T) {
		ids, set := generator.Draw(t, "ids"), generator.Draw(t, "set")
		sorted := object.SortIDs(ids)
		require.True(t, slices.Equal(slices.Compact(slices.SortedFunc(slices.Values(ids), object.ID.Compare)), sorted))
		members, others := object.SplitSortedIDs(sorted, object.SortIDs(set))
		for _, id := range ids {
			require.Equal(t, slices.Contains(set, id), slices.Contains(members, id))
			require.Equal(t, !slices.Contains(set, id), slices.Contains(others, id))
		}
	})
}
