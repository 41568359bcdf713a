package compaction

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const unlimitedBytes = 1 << 60

var unlimitedSize = buildqueue.Size{ObjectCount: 1 << 30, ByteCount: unlimitedBytes}

// newGraphSummary returns the Pack.Summary of a pack with a commit graph.
func newGraphSummary(t *testing.T) []byte {
	input := trailer.Input{Pack: objstore.NewBody(new(packtest.Builder).BuildPack()), Graph: &trailer.GraphInput{}}
	stored, err := trailer.Write(t.Context(), new(bytes.Buffer), input)
	require.NoError(t, err)
	require.True(t, odb.IsOptimized(stored))
	return stored.Summary
}

// newOwnerPack returns a pack with contentSize bytes, of which 7/8 are in attachments.
func newOwnerPack(contentSize int64) repostate.Pack {
	summary := storedpack.Summary{Attachments: storedpack.AttachmentSummary{Count: 1, ListBytes: 1, EntryBytes: contentSize - contentSize/8}}
	return repostate.Pack{Size: contentSize / 8, Summary: summary.Encode()}
}

func TestOneMergeTakesPacksWithAttachmentsToTheirFinalSize(t *testing.T) {
	maxSize := buildqueue.Size{ObjectCount: 1 << 30, ByteCount: 384 << 20}
	packs := []*repostate.Pack{{Key: "backlog-1", Size: 300 << 20}, {Key: "backlog-2", Size: 300 << 20}}
	for index := range 70 {
		owner := newOwnerPack(3 << 20)
		owner.Key, owner.Slot, owner.AddedAt = fmt.Sprint(index), uint64(index), uint64(index)
		packs = append(packs, &owner)
	}

	assert.Equal(t, []mergeGroup{{packs: packs[2 : 2+65], isTemporary: true}}, partitionPacks(packs, maxSize).groups)
}

// Merges finish in any order. Whatever pushes and merges commit meanwhile,
// each group must have exactly one owner, and must still be whole when it commits.
func TestPlannedMergesNeverConflict(t *testing.T) {
	graphSummary := newGraphSummary(t)
	rapid.Check(t, func(t *rapid.T) {
		state := &repostate.State{}
		var running []mergeGroup
		maxSize := rapid.SampledFrom([]buildqueue.Size{unlimitedSize, {ObjectCount: 1 << 30, ByteCount: 8 << 20}, {ObjectCount: 1 << 30, ByteCount: 48 << 20}}).Draw(t, "segment limit")
		addPack := func(pack repostate.Pack) {
			state.Sequence++
			pack.Key, pack.Slot, pack.AddedAt = fmt.Sprint(state.Sequence), state.Slot, state.Sequence
			state.Packs = append(state.Packs, &pack)
		}
		for range minTakeoverSlots {
			state.Slot++
			for range rapid.SampledFrom([]int{0, 1, 2, 3, 5, 8, 12, 40}).Draw(t, "push count") {
				addPack(repostate.Pack{Size: 1 << rapid.IntRange(8, 21).Draw(t, "size bits")})
			}
			running = slices.DeleteFunc(running, func(group mergeGroup) bool {
				if rapid.IntRange(0, 3).Draw(t, "delay") > 0 {
					return false
				}
				require.True(t, job.AreLive(group.packs, state.Packs))
				_, state.Packs = job.SplitPacks(state.Packs, job.NewPackMatcher(group.packs))
				output := repostate.Pack{Size: job.SumSizes(group.packs)}
				if group.optimize {
					output = repostate.Pack{Size: output.Size / rapid.Int64Range(1, 5).Draw(t, "compression"), Summary: graphSummary}
				} else if rapid.Bool().Draw(t, "has attachments") {
					output = newOwnerPack(buildqueue.MeasurePacks(group.packs).ByteCount)
				}
				addPack(output)
				return true
			})
			groups := partitionPacks(state.Packs, maxSize).groups
			for _, group := range groups {
				if owner := group.findOwnerPack(state); owner != nil || group.isTakenOverIn(state.Slot) {
					require.Equal(t, state.Slot, owner.Slot)
					running = append(running, group)
				}
			}
			require.ElementsMatch(t, running, groups)
		}
	})
}

func TestWinnerOwnsOnlyOverdueMerges(t *testing.T) {
	group := mergeGroup{packs: slices.Repeat([]*repostate.Pack{{Size: 128 << 10, Slot: 10}}, 8)}
	assert.Equal(t, []bool{false, false, true}, []bool{group.isTakenOverIn(10), group.isTakenOverIn(77), group.isTakenOverIn(78)})
	assert.Nil(t, group.findOwnerPack(&repostate.State{Metadata: repostate.Metadata{Slot: 11}}))
}

// The slot has ten times the pushes of the fleet target, and ends with the output of a merge.
func TestEachGroupOfALargeSlotIsASmallMergeWithItsOwnPusherAsOwner(t *testing.T) {
	queues := buildqueue.New(job.NewEnvironment(job.Options{}))
	state := &repostate.State{Metadata: repostate.Metadata{Slot: 1}}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 2000 {
		size := int64(1) << (10 + random.IntN(10))
		state.Packs = append(state.Packs, &repostate.Pack{Key: fmt.Sprint(index), Slot: 1, Size: size + random.Int64N(size), ObjectCount: 3 + random.Uint32N(250)})
	}
	output := &repostate.Pack{Key: "output", Slot: 1, Size: 100 << 10, Contents: repostate.SequenceRange{First: 1, Last: 1}}
	state.Packs = append(state.Packs, output)

	ownerKeys, groupedCount := map[string]bool{}, 0
	for _, group := range partitionPacks(state.Packs, queues.MaxSize).groups {
		if !group.optimize {
			assert.LessOrEqual(t, len(group.packs), maxMergePackCount)
			assert.Same(t, queues.SmallMerges, queues.ChooseQueue(buildqueue.MeasurePacks(group.packs), false))
			assert.NotContains(t, ownerKeys, group.findOwnerPack(state).Key)
			ownerKeys[group.findOwnerPack(state).Key] = true
			groupedCount += len(group.packs)
		}
	}
	assert.NotContains(t, ownerKeys, output.Key)
	assert.Greater(t, groupedCount, len(state.Packs)-2*mergeFanIn)
}

func TestMergesStayWithinObjectLimit(t *testing.T) {
	packs := make([]*repostate.Pack, mergeFanIn)
	for index := range packs {
		packs[index] = &repostate.Pack{Size: 1 << 20, ObjectCount: 100, Slot: 1, AddedAt: uint64(index)}
	}
	assert.Len(t, partitionPacks(packs, buildqueue.Size{ObjectCount: 800, ByteCount: unlimitedBytes}).groups, 1)
	tooSmall := buildqueue.Size{ObjectCount: 799, ByteCount: unlimitedBytes}
	assert.Equal(t, []mergeGroup{{packs: packs[:7], optimize: true, completedSlot: 1}}, partitionPacks(packs[:7], tooSmall).groups)
	assert.Equal(t, compactionPlan{hasBacklog: true}, partitionPacks(packs, tooSmall))
	assert.Equal(t, []mergeGroup{{packs: packs[:4], optimize: true, isShared: true}, {packs: packs[4:], optimize: true, isShared: true}}, planBacklogRepacks(packs, tooSmall))
}

func TestRemovalOfARepackCompletesNoMergeInAnEarlierSlot(t *testing.T) {
	maxSize := buildqueue.Size{ObjectCount: 1 << 30, ByteCount: 8 << 20}
	var packs []*repostate.Pack
	for index := range 24 {
		packs = append(packs, &repostate.Pack{Key: fmt.Sprint(index), Size: 512 << 10, Slot: 1, AddedAt: uint64(index)})
	}
	groups := partitionPacks(packs, maxSize).groups
	_, remaining := job.SplitPacks(packs, job.NewPackMatcher(groups[0].packs))
	assert.Equal(t, groups[1:], partitionPacks(remaining, maxSize).groups)
}

func TestRemovalOfAMergeDoesNotExtendARepack(t *testing.T) {
	maxSize := buildqueue.Size{ObjectCount: 1 << 30, ByteCount: 8 << 20}
	var packs []*repostate.Pack
	addPacks := func(slot uint64, kibibytes ...int64) {
		for _, size := range kibibytes {
			packs = append(packs, &repostate.Pack{Key: fmt.Sprint(len(packs)), Size: size << 10, Slot: slot, AddedAt: uint64(len(packs))})
		}
	}
	addPacks(1, 4000, 4000, 512, 1)
	addPacks(2, slices.Repeat([]int64{512}, mergeFanIn-1)...)
	groups := partitionPacks(packs, maxSize).groups
	require.Len(t, groups, 2)
	_, remaining := job.SplitPacks(packs, job.NewPackMatcher(groups[1].packs))
	assert.Equal(t, groups[:1], partitionPacks(remaining, maxSize).groups)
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
		assert.ElementsMatch(t, test.expected, planSettlement(test.packs, test.mergeAll, buildqueue.Size{ObjectCount: 1000, ByteCount: unlimitedBytes}), name)
	}
}

// A repository that is never quiet grows by 2 GiB in pushes of 64 KiB, and each merge ends before the next push.
func TestBusyRepositoryStaysOptimizedWithBoundedWriteAmplification(t *testing.T) {
	const pushSize, growth = 64 << 10, 2 << 30
	summary, maxSize := newGraphSummary(t), buildqueue.Size{ObjectCount: buildqueue.MaxSegmentObjectCount, ByteCount: buildqueue.MaxSegmentSize}
	var packs []*repostate.Pack
	var slot uint64
	writtenBytes := map[bool]float64{}
	addPack := func(size int64, summary []byte) {
		slot++
		packs = append(packs, &repostate.Pack{Key: fmt.Sprint(slot), Slot: slot, AddedAt: slot, Size: size, Summary: summary})
	}
	for range growth / pushSize {
		addPack(pushSize, nil)
		for groups := partitionPacks(packs, maxSize).groups; len(groups) > 0; groups = partitionPacks(packs, maxSize).groups {
			group := groups[0]
			require.True(t, buildqueue.MeasurePacks(group.packs).IsWithin(maxSize))
			_, packs = job.SplitPacks(packs, job.NewPackMatcher(group.packs))
			addPack(job.SumSizes(group.packs), map[bool][]byte{true: summary}[group.optimize])
			writtenBytes[group.optimize] += float64(job.SumSizes(group.packs))
		}
		segments, unoptimized := job.SplitPacks(packs, odb.IsOptimized)
		_, small := job.SplitPacks(segments, maxSize.IsFull)
		require.True(t, buildqueue.MeasurePacks(unoptimized).IsWithin(maxSize.GetRepackThreshold()) && len(small) <= 3)
	}
	t.Logf("write amplification: merges %.2f, repacks %.2f", writtenBytes[false]/growth, writtenBytes[true]/growth)
	assert.Less(t, writtenBytes[false]/growth, 3.0)
	assert.Less(t, writtenBytes[true]/growth, 3.0)
}

func TestOnlyPacksAboveTheLimitThatAreNoSegmentsAreSplit(t *testing.T) {
	maxSize := buildqueue.Size{ObjectCount: 1000, ByteCount: 1 << 20}
	segment, err := trailer.Write(t.Context(), new(bytes.Buffer), trailer.Input{Pack: objstore.NewBody(new(packtest.Builder).BuildPack()), Graph: &trailer.GraphInput{IsSegment: true}})
	require.NoError(t, err)
	for _, summary := range [][]byte{nil, newGraphSummary(t)} {
		assert.False(t, maxSize.IsOversized(&repostate.Pack{ObjectCount: 1000, Size: 1 << 20, Summary: summary}))
		assert.True(t, maxSize.IsOversized(&repostate.Pack{ObjectCount: 1001, Size: 1 << 20, Summary: summary}))
		assert.True(t, maxSize.IsOversized(&repostate.Pack{ObjectCount: 1000, Size: 1<<20 + 1, Summary: summary}))
	}
	assert.False(t, maxSize.IsOversized(&repostate.Pack{ObjectCount: 1001, Size: 2 << 20, Summary: segment.Summary}))
}
