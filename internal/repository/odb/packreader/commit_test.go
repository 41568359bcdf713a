package packreader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func TestReadAllDecodesARepeatedCommitOnce(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	root, signature := f.AddRootCommit(1, 1), []byte("Test <test@example.com> 1700000000 +0000")
	merge := f.AddObject(object.TypeCommit, "", object.EncodeCommit(object.Commit{
		Tree: f.GetTree(root), Parents: slices.Repeat([]object.ID{root}, 100), Author: signature, Committer: signature,
	}))
	f.AddPack([]object.ID{merge, root}, nil)
	reader := f.OpenColdView().GetReader()
	locations, err := reader.Commits.RequireAll(f.Context, []object.ID{merge, root, merge})
	require.NoError(t, err)

	commits, err := reader.Commits.ReadAll(f.Context, locations, 2)

	require.NoError(t, err)
	require.Equal(t, []object.ID{root, root}, commits[0].Parents)
	require.Empty(t, commits[1].Parents)
	require.Same(t, &commits[0].Parents[0], &commits[2].Parents[0], "each decoding allocates its truncated parents")
}
