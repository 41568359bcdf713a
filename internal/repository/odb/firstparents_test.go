package odb_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// addMergedPack stores ids and fillerCount unreachable blobs as a merge does.
func (f *fixture) addMergedPack(ids []object.ID, fillerCount int) {
	ids = slices.Clone(ids)
	for range fillerCount {
		content := binary.BigEndian.AppendUint64(nil, f.random.Uint64())
		ids = append(ids, f.addObject(object.TypeBlob, "filler", content))
	}
	f.addPack(ids, &trailer.GraphInput{IsMerge: true})
}

// addCommitsWithEqualKeys returns two children of parent whose IDs have the same key, and different trees.
func (h *history) addCommitsWithEqualKeys(parent object.ID) (commits [2]object.ID) {
	templates := [2]object.ID{h.addEdit(parent, 1), h.addEdit(parent, 1)}
	contentsByKey := [2]map[uint32][]byte{{}, {}}
	for number := 0; ; number++ {
		content := fmt.Appendln(slices.Clone(h.objects[templates[number%2]].content), number)
		id := h.format.HashObject(object.TypeCommit, content)
		key := storedpack.GetKey(&id)
		if contentsByKey[number%2][key] = content; contentsByKey[1-number%2][key] == nil {
			continue
		}
		for index, template := range templates {
			commits[index] = h.addObject(object.TypeCommit, "commit", contentsByKey[index][key], h.objects[template].references...)
			h.files[commits[index]] = h.files[template]
		}
		return commits
	}
}

func TestParentWithTheKeyOfAnotherCommit(t *testing.T) {
	// With the larger count, batches join the lookup tables.
	for _, fillerCount := range []int{300, 50_000} {
		t.Run(fmt.Sprint(fillerCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				root := f.addRootCommit(200, 20)
				twins := f.addCommitsWithEqualKeys(root)
				f.addMergedPack(f.listReachable([]object.ID{root}), fillerCount+1000)
				var tips []object.ID
				for _, twin := range twins {
					f.addMergedPack(f.listReachable([]object.ID{twin}), fillerCount)
					tips = append(tips, f.addEdit(f.addEdit(twin, 1), 1))
				}
				for index, tip := range tips {
					middle := f.objects[tip].references[1]
					f.addMergedPack(f.listReachable([]object.ID{middle}, twins[index]), fillerCount/2)
					f.addMergedPack(f.listReachable([]object.ID{tip}, middle), 0)
				}
				for _, tip := range tips {
					expected := f.listReachable([]object.ID{tip})
					set := f.selectHistory(f.openColdSnapshot(), []object.ID{tip}, nil)
					f.requireMembers(expected, set)
					require.NoError(t, set.Add(f.ctx, slices.Repeat(expected, 128)...)) // Enough keys to join in both passes.
					f.requireMembers(expected, set)
					f.requireChain(tip)
				}
			})
		})
	}
}

// requireChain checks that ReadCommits returns only first-parent ancestors of tip.
func (f *fixture) requireChain(tip object.ID) (commitCount int) {
	chains, err := f.openColdSnapshot().ReadCommits(f.ctx, []object.ID{tip}, 1000)
	require.NoError(f.t, err)
	for _, commit := range chains[0] {
		references := append([]object.ID{commit.Tree}, commit.Parents...)
		require.Equal(f.t, f.objects[tip].references, references)
		tip = references[min(1, len(references)-1)]
	}
	return len(chains[0])
}

func TestChainThroughManyPacksCostsNoRoundTripPerLink(t *testing.T) {
	const packCount, commitCount = 4, 40
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addRootCommit(10, 20)
		members := [packCount][]object.ID{f.listReachable([]object.ID{tip})}
		for number := range commitCount - 1 {
			parent := tip
			tip = f.addEdit(parent, 1)
			added := f.listReachable([]object.ID{tip}, parent)
			for range 3000 { // Each commit has its row in another block.
				added = append(added, f.addObject(object.TypeBlob, "filler", f.generateBytes(8)))
			}
			members[number%packCount] = append(members[number%packCount], added...)
		}
		for _, ids := range members {
			f.addMergedPack(ids, 0)
		}
		require.Equal(t, commitCount, f.requireChain(tip))
		require.LessOrEqual(t, f.recorder.GetStats().RoundTrips, 2*packCount)
	})
}

// The last pack repeats half of its objects, which are enough for a scan of the lookup tables.
func TestLargeSetHasOneCopyOfEachObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addRootCommit(3000, 8)
		expected := f.listReachable([]object.ID{tip})
		f.addMergedPack(expected[1500:2200], 5000)
		f.addMergedPack(expected[2000:], 3000)
		f.addMergedPack(expected, 0)
		set := f.selectHistory(f.openColdSnapshot(), []object.ID{tip}, nil)
		require.NoError(t, set.Add(f.ctx, expected...))
		f.requireMembers(expected, set)
	})
}
