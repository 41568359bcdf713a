package maintenance

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const unlimitedBytes = 1 << 60

var unlimitedSize = jobSize{1 << 30, unlimitedBytes}

// newGraphSummary returns the Pack.Summary of a pack with a commit graph.
func newGraphSummary(t *testing.T) []byte {
	input := trailer.Input{Pack: objstore.NewBody(new(packtest.Builder).BuildPack()), Graph: &trailer.GraphInput{}}
	stored, err := trailer.Write(t.Context(), new(bytes.Buffer), input)
	require.NoError(t, err)
	require.True(t, odb.IsOptimized(stored))
	return stored.Summary
}

// Merges finish in any order. Whatever pushes and merges commit meanwhile,
// each group must have exactly one owner, and must still be whole when it commits.
func TestPlannedMergesNeverConflict(t *testing.T) {
	graphSummary := newGraphSummary(t)
	rapid.Check(t, func(t *rapid.T) {
		state := &repostate.State{}
		var running []mergeGroup
		addPack := func(pack repostate.Pack) {
			state.Sequence++
			pack.Key, pack.Slot, pack.AddedAt = fmt.Sprint(state.Sequence), state.Slot, state.Sequence
			state.Packs = append(state.Packs, &pack)
		}
		for range minTakeoverSlots {
			state.Slot++
			for range rapid.IntRange(0, 12).Draw(t, "push count") {
				addPack(repostate.Pack{Size: 1 << rapid.IntRange(8, 21).Draw(t, "size bits")})
			}
			running = slices.DeleteFunc(running, func(group mergeGroup) bool {
				if rapid.IntRange(0, 3).Draw(t, "delay") > 0 {
					return false
				}
				require.True(t, areLive(group.packs, state.Packs))
				_, state.Packs = splitPacks(state.Packs, newPackMatcher(group.packs))
				output := repostate.Pack{Size: sumSizes(group.packs)}
				if group.optimize {
					output = repostate.Pack{Size: output.Size / rapid.Int64Range(1, 5).Draw(t, "compression"), Summary: graphSummary}
				}
				addPack(output)
				return true
			})
			running = slices.Concat(running, planOwnedMerges(state, slotWinner, unlimitedSize), planOwnedMerges(state, lastSubmitter, unlimitedSize))
			require.ElementsMatch(t, running, partitionPacks(state.Packs, unlimitedSize))
		}
	})
}

func TestWinnerOwnsOnlyOverdueMerges(t *testing.T) {
	newGroup := func(packCount int, size int64) mergeGroup {
		return mergeGroup{packs: slices.Repeat([]*repostate.Pack{{Size: size, Slot: 10}}, packCount)}
	}
	assert.Equal(t, lastSubmitter, newGroup(8, 20<<10).getOwner(10))
	assert.Equal(t, lastSubmitter, newGroup(200, 20<<10).getOwner(10))
	large := newGroup(8, 128<<10)
	assert.Equal(t, []owner{lastSubmitter, noOwner, slotWinner}, []owner{large.getOwner(10), large.getOwner(77), large.getOwner(78)})
}

func TestMergesStayWithinObjectLimit(t *testing.T) {
	packs := make([]*repostate.Pack, mergeFanIn)
	for index := range packs {
		packs[index] = &repostate.Pack{Size: 1 << 20, ObjectCount: 100, Slot: 1}
	}
	assert.Len(t, partitionPacks(packs, jobSize{800, unlimitedBytes}), 1)
	assert.Equal(t, []mergeGroup{{packs: packs[:7], optimize: true}}, partitionPacks(packs, jobSize{799, unlimitedBytes}))
}

func TestPlanSettlement(t *testing.T) {
	graphSummary := newGraphSummary(t)
	newPack := func(key string, mebibytes int64, summary []byte) *repostate.Pack {
		return &repostate.Pack{Key: key, Size: mebibytes << 20, ObjectCount: uint32(mebibytes), Summary: summary}
	}
	base, middle, small := newPack("packs/base", 800, graphSummary), newPack("packs/middle", 16, graphSummary), newPack("packs/small", 2, graphSummary)
	upload, merged, imported := newPack("uploads/push", 1, nil), newPack("packs/merged", 3, nil), newPack("uploads/import", 2000, nil)
	type packs = []*repostate.Pack
	for name, test := range map[string]struct {
		packs    packs
		mergeAll bool
		expected []mergeGroup
	}{
		"settled":                  {packs: packs{base, middle, small}},
		"lone upload":              {packs: packs{base, upload}, expected: []mergeGroup{{packs: packs{upload}, optimize: true}}},
		"small packs always merge": {packs: packs{base, middle, small, upload}, expected: []mergeGroup{{packs: packs{upload, small, middle}, optimize: true}}},
		"unoptimized pack":         {packs: packs{base, merged}, expected: []mergeGroup{{packs: packs{merged}, optimize: true}}},
		"merge all":                {packs: packs{base, small}, mergeAll: true, expected: []mergeGroup{{packs: packs{base, small}, optimize: true}}},
		"merge all of one":         {packs: packs{base}, mergeAll: true},
		"above the object limit":   {packs: packs{imported, upload}, expected: []mergeGroup{newSplit(imported), {packs: packs{upload}, optimize: true}}},
	} {
		assert.ElementsMatch(t, test.expected, planSettlement(test.packs, test.mergeAll, jobSize{1000, unlimitedBytes}), name)
	}
}

func TestFloorStaysBelowYoungUploads(t *testing.T) {
	orphan, recentlyRetired := storedObject{key: "orphan", base: 3, isExpired: true}, storedObject{key: "retired", base: 4, isExpired: true}
	manifest := storedObject{key: "manifest", base: 9, isExpired: true, isManifest: true}
	objects := []storedObject{orphan, recentlyRetired, manifest, {key: "blocked", base: 7, isExpired: true}, {key: "young", base: 7}}
	plan := planGarbage(objects, 0, map[string]bool{"retired": true})
	assert.Equal(t, garbagePlan{floor: 4, deletions: []storedObject{orphan, manifest}, deferred: Usage{KeyCount: 3}}, plan)
}

func TestOnlyUnprotectedPacksBelowFloorAreDeletable(t *testing.T) {
	state := &repostate.State{Metadata: repostate.Metadata{
		Floor: 5, Packs: []*repostate.Pack{{Key: "live"}}, Retained: []repostate.RetainedPack{{Pack: &repostate.Pack{Key: "pinned"}}},
	}}
	objects := []storedObject{{key: "garbage", base: 4}, {key: "live"}, {key: "pinned"}, {key: "unfenced", base: 5}}
	assert.Equal(t, objects[:1], listDeletable(objects, state))
}
