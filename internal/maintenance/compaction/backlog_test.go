package compaction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var defaultMaxSize = buildqueue.Size{ObjectCount: buildqueue.MaxSegmentObjectCount, ByteCount: buildqueue.MaxSegmentSize}

// Instances plan on different states, so the end of one job or a new pack must change no other group.
func TestSharedGroupsAreTheSameInLaterStates(t *testing.T) {
	graphSummary := newGraphSummary(t)
	rapid.Check(t, func(t *rapid.T) {
		var packs []*repostate.Pack
		for index := range rapid.Uint64Range(1, 60).Draw(t, "pack count") {
			pack := &repostate.Pack{Key: fmt.Sprint(index), AddedAt: index, Size: rapid.Int64Range(1, defaultMaxSize.ByteCount).Draw(t, "size")}
			if pack.IsPromoted = rapid.Bool().Draw(t, "is promoted"); pack.IsPromoted {
				pack.Summary, pack.Size = graphSummary, pack.Size>>rapid.IntRange(0, 12).Draw(t, "size shift")
			}
			packs = append(packs, pack)
		}
		for _, planGroups := range []func([]*repostate.Pack, buildqueue.Size) []mergeGroup{planBacklogRepacks, planSegmentMerges} {
			groups := planGroups(packs, defaultMaxSize)
			require.Subset(t, groups, planGroups(packs[:len(packs)/2], defaultMaxSize))
			for index, group := range groups {
				require.True(t, buildqueue.MeasurePacks(group.packs).IsWithin(defaultMaxSize))
				_, others := job.SplitPacks(packs, job.NewPackMatcher(group.packs))
				if later := planGroups(others, defaultMaxSize); len(later) > 0 { // A backlog ends with its last segment.
					require.Equal(t, slices.Concat(groups[:index], groups[index+1:]), later)
				}
			}
		}
	})
}

// The promotions of the fleet target have about 130 MiB.
func TestPromotedSegmentsAreRewrittenOncePerSizeClass(t *testing.T) {
	const promotionCount = 2048
	summary := newGraphSummary(t)
	for promotionSize, expectedAmplification := range map[int64]int64{130 << 20: 2, 50 << 20: 2, 16 << 20: 3, 1 << 20: 5} {
		var packs []*repostate.Pack
		var writtenBytes int64
		addSegment := func(size int64) {
			writtenBytes += size
			packs = append(packs, &repostate.Pack{Key: fmt.Sprint(writtenBytes), Size: size, Summary: summary, IsPromoted: true})
		}
		for range promotionCount {
			addSegment(promotionSize)
			for groups := planSegmentMerges(packs, defaultMaxSize); len(groups) > 0; groups = planSegmentMerges(packs, defaultMaxSize) {
				_, packs = job.SplitPacks(packs, job.NewPackMatcher(groups[0].packs))
				addSegment(job.SumSizes(groups[0].packs))
			}
			_, small := job.SplitPacks(packs, defaultMaxSize.IsFull)
			require.Less(t, int64(len(small)), segmentFanIn*(expectedAmplification-1))
		}
		assert.Equal(t, expectedAmplification*promotionCount*promotionSize, writtenBytes, "promotions of %d bytes", promotionSize)
	}
}

// Every push plans once. An hour of the fleet target leaves about 5,000 packs.
func BenchmarkPlanBesideBacklog(b *testing.B) {
	compactor, state := NewCompactor(job.NewEnvironment(job.Options{}), nil), &repostate.State{}
	for index := range uint64(6000) {
		pack := &repostate.Pack{Size: 150 << 20, Slot: max(index, 2), AddedAt: index}
		if index >= 5000 {
			pack.Size, pack.Slot = 20<<10, 5000+index/200
		}
		state.Packs = append(state.Packs, pack)
	}
	for b.Loop() {
		require.True(b, compactor.planCompaction(state).hasBacklog)
	}
}
