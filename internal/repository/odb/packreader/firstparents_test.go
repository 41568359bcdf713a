package packreader_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// addCommitsWithEqualKeys returns two children of parent whose IDs have the same key, and different trees.
func addCommitsWithEqualKeys(h *odbtest.History, parent object.ID) (commits [2]object.ID) {
	templates := [2]object.ID{h.AddEdit(parent, 1), h.AddEdit(parent, 1)}
	contentsByKey := [2]map[uint32][]byte{{}, {}}
	for number := 0; ; number++ {
		content := fmt.Appendln(slices.Clone(h.Objects[templates[number%2]].Content), number)
		id := h.Format.HashObject(object.TypeCommit, content)
		key := storedpack.GetKey(&id)
		if contentsByKey[number%2][key] = content; contentsByKey[1-number%2][key] == nil {
			continue
		}
		for index, template := range templates {
			commits[index] = h.AddObject(object.TypeCommit, "commit", contentsByKey[index][key], h.Objects[template].References...)
			h.Files[commits[index]] = h.Files[template]
		}
		return commits
	}
}

func TestParentWithTheKeyOfAnotherCommit(t *testing.T) {
	// With the larger count, batches join the lookup tables.
	for _, fillerCount := range []int{300, 50_000} {
		t.Run(fmt.Sprint(fillerCount), func(t *testing.T) {
			odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
				root := f.AddRootCommit(200, 20)
				twins := addCommitsWithEqualKeys(f.History, root)
				f.AddMergedPack(f.ListReachable([]object.ID{root}), fillerCount+1000)
				var tips []object.ID
				for _, twin := range twins {
					f.AddMergedPack(f.ListReachable([]object.ID{twin}), fillerCount)
					tips = append(tips, f.AddEdit(f.AddEdit(twin, 1), 1))
				}
				for index, tip := range tips {
					middle := f.Objects[tip].References[1]
					f.AddMergedPack(f.ListReachable([]object.ID{middle}, twins[index]), fillerCount/2)
					f.AddMergedPack(f.ListReachable([]object.ID{tip}, middle), 0)
				}
				for _, tip := range tips {
					expected := f.ListReachable([]object.ID{tip})
					set := f.SelectHistory(f.OpenColdView(), []object.ID{tip}, nil)
					f.RequireMembers(expected, set)
					require.NoError(t, set.Add(f.Context, slices.Repeat(expected, 128)...)) // Enough keys to join in both passes.
					f.RequireMembers(expected, set)
					requireChain(f, tip)
				}
			})
		})
	}
}

// requireChain checks that ReadCommits returns only first-parent ancestors of tip.
func requireChain(f *odbtest.Fixture, tip object.ID) (commitCount int) {
	chains, err := f.OpenColdView().ReadCommits(f.Context, []object.ID{tip}, 1000)
	require.NoError(f.T, err)
	for _, commit := range chains[0] {
		references := append([]object.ID{commit.Tree}, commit.Parents...)
		require.Equal(f.T, f.Objects[tip].References, references)
		tip = references[min(1, len(references)-1)]
	}
	return len(chains[0])
}

func TestChainThroughManyPacksCostsNoRoundTripPerLink(t *testing.T) {
	const packCount, commitCount = 4, 40
	odbtest.RunWithFixture(t, func(t *testing.T, f *odbtest.Fixture) {
		tip := f.AddRootCommit(10, 20)
		members := [packCount][]object.ID{f.ListReachable([]object.ID{tip})}
		for number := range commitCount - 1 {
			parent := tip
			tip = f.AddEdit(parent, 1)
			added := f.ListReachable([]object.ID{tip}, parent)
			for range 3000 { // Each commit has its row in another block.
				added = append(added, f.AddObject(object.TypeBlob, "filler", f.GenerateBytes(8)))
			}
			members[number%packCount] = append(members[number%packCount], added...)
		}
		for _, ids := range members {
			f.AddMergedPack(ids, 0)
		}
		require.Equal(t, commitCount, requireChain(f, tip))
		require.LessOrEqual(t, f.Recorder.GetStats().RoundTrips, 2*packCount)
	})
}
