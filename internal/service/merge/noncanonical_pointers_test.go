package merge_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/merge"
)

func TestSearchForNoncanonicalPointersReadsOnlyNewTrees(t *testing.T) {
	var objects repotest.Objects
	addTree := func(mode object.Mode, ids ...object.ID) object.ID {
		var entries []object.TreeEntry
		for index, id := range ids {
			entries = append(entries, object.TreeEntry{Name: []byte(strconv.Itoa(index)), Mode: mode, ID: id})
		}
		return objects.AddObject(object.TypeTree, object.EncodeTree(entries))
	}
	var oids []string
	var leaves []object.ID
	for index := range 3 {
		oids = append(oids, fmt.Sprintf("%064d", index))
		pointer := fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\next-0-zip sha256:%s\noid sha256:%[1]s\nsize 5\n", oids[index])
		leaves = append(leaves, addTree(0o100644, objects.AddObject(object.TypeBlob, pointer)))
	}
	first, second := addTree(object.ModeTree, leaves[:2]...), addTree(object.ModeTree, leaves[1:]...)
	searches := []struct {
		commit       object.ID
		expectedOIDs []string
	}{
		{objects.AddCommit(0, addTree(object.ModeTree, leaves[1], first, second)), oids},
		{objects.AddCommit(1, first), oids[:2]},
		{objects.AddCommit(2, second), oids[1:]},
	}
	listOIDs := merge.NewNoncanonicalPointerLister(objects.OpenView(t))
	for index, search := range searches {
		actual, chargedTreeCount, err := listOIDs(t.Context(), search.commit)
		require.NoError(t, err)
		assert.ElementsMatch(t, search.expectedOIDs, actual, index)
		assert.Equal(t, index == 0, chargedTreeCount > 0, index)
	}
}
