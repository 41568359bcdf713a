package packlist_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func TestLookupPrefersTrustedPacks(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		commit := f.AddRootCommit(100, 10)
		f.AddCompactedPack(commit).Condemned = true
		f.AddPack(nil, nil)
		f.AddPack([]object.ID{commit}, nil)
		infos, err := f.OpenColdSnapshot().Lookup(f.Context, []object.ID{commit, f.GetTree(commit)})
		require.NoError(t, err)
		require.Equal(t, []object.Type{object.TypeCommit, object.TypeTree}, []object.Type{infos[0].Type, infos[1].Type})
		require.Equal(t, []bool{false, true}, []bool{infos[0].Condemned, infos[1].Condemned})
	})
}

func TestLookupAmongManyUploadsReadsOne(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		var blobs []object.ID
		for range 2000 {
			blobs = append(blobs, f.AddObject(object.TypeBlob, "", f.GenerateBytes(10)))
			f.AddPack(blobs[len(blobs)-1:], nil)
		}
		f.RequireContent(f.OpenColdSnapshot(), blobs[1234])
		require.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 1}, f.GetCost())
	})
}
