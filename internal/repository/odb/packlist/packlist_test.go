package packlist_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestLookupPrefersTrustedPacks(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		commit := f.AddRootCommit(100, 10)
		f.AddCompactedPack(commit).Condemned = true
		f.AddPack(nil, nil)
		f.AddPack([]object.ID{commit}, nil)
		infos, err := f.OpenColdView().Lookup(f.Context, []object.ID{commit, f.GetTree(commit)})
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
		f.RequireContent(f.OpenColdView(), blobs[1234])
		require.Equal(t, odbtest.Cost{RoundTrips: 1, RequestCount: 1}, f.GetCost())
	})
}

func TestListIsQuietUpTo64LivePacks(t *testing.T) {
	for packCount, isQuiet := range map[int]bool{64: true, 65: false} {
		require.Equal(t, isQuiet, packlist.New(object.SHA1, slices.Repeat([]*repostate.Pack{{}}, packCount)).IsQuiet())
	}
}

func TestSearchOrderAndLocations(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	addPlainPack := func(fileCount int) *repostate.Pack {
		return f.AddPack(f.ListReachable([]object.ID{f.AddRootCommit(fileCount, 10)}), nil)
	}
	const largeCount = storedpack.MaxFilteredObjects
	condemned, olderUpload, large, newerUpload, larger := addPlainPack(4*largeCount), addPlainPack(1), addPlainPack(2*largeCount), addPlainPack(2), addPlainPack(3*largeCount)
	condemned.Condemned = true
	optimized := f.AddCompactedPack(f.AddRootCommit(largeCount, 10))

	packs := packlist.New(f.Format, f.State.Packs)

	expected := []*repostate.Pack{optimized, larger, large, olderUpload, newerUpload, condemned}
	require.Equal(t, len(expected), packs.CountPacks())
	require.Equal(t, 3, packs.CountUnfilteredPacks())
	for ordinal, listed := range packs.All() {
		require.Same(t, expected[ordinal], listed)
		for _, position := range []uint32{0, listed.ObjectCount - 1} {
			at := packs.JoinLocation(ordinal, position, true)
			actualOrdinal, actualPosition := packs.SplitLocation(at)
			require.Equal(t, []any{ordinal, position, listed.Condemned}, []any{actualOrdinal, actualPosition, packs.IsCondemned(at)})
		}
	}
	var candidates []int
	packs.VisitCandidates(storedpack.GetKey(&f.Commits[3]), func(ordinal int, _ bool) bool {
		candidates = append(candidates, ordinal)
		return true
	})
	require.Equal(t, []int{0, 1, 2, 4, 5}, candidates)
}

func TestPrependPackKeepsEveryGroupSearchable(t *testing.T) {
	list := packlist.New(object.SHA1, []*repostate.Pack{
		{Key: "trusted", ObjectCount: 1}, {Key: "condemned", ObjectCount: 1, Condemned: true},
		{Key: "lost", ObjectCount: 1}, {Key: "lost and condemned", ObjectCount: 1, Condemned: true},
	}, "lost", "lost and condemned").PrependPack(object.SHA1, &repostate.Pack{ObjectCount: 1})

	var isCondemned []bool
	list.VisitCandidates(0, func(ordinal int, _ bool) bool {
		isCondemned = append(isCondemned, list.IsCondemned(list.GetStart(ordinal)))
		return true
	})

	require.Equal(t, []bool{false, false, true, false, true}, isCondemned)
}
