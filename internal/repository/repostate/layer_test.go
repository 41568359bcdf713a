package repostate

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestReplaceLayersRequiresAdjacentLayersAndRespectsClaims(t *testing.T) {
	now, packs := time.Unix(1_800_000_000, 0), []*Pack{{Base: 5}}
	stack := []Layer{{Slot: 10, Packs: packs}, {Slot: 20, AddedAt: NewTimestamp(now)}, {Slot: 30, Packs: packs}}
	for name, test := range map[string]struct {
		afterSlot, throughSlot uint64
		packs                  []*Pack
		claimAge               time.Duration
		isAccepted             bool
	}{
		"on top":              {30, 40, packs, 0, true},
		"above the claim":     {20, 40, packs, 0, true},
		"completes the claim": {10, 20, packs, 0, true},
		"repeats the claim":   {10, 20, nil, 0, false},
		"covers the claim":    {10, 40, packs, LayerClaimLifetime - time.Second, false},
		"takes the claim":     {10, 40, packs, LayerClaimLifetime, true},
		"lower layer is gone": {25, 40, packs, 0, false},
		"outdated":            {20, 25, packs, 0, false},
		"below the floor":     {30, 40, []*Pack{{Base: 4}}, 0, false},
	} {
		state := &State{Metadata: Metadata{Status: Active, Floor: 5, HeadHistory: HeadHistory{Layers: stack}}}
		state.Time = NewTimestamp(now.Add(test.claimAge))
		replace := &ReplaceLayers{AfterSlot: test.afterSlot, ThroughSlot: test.throughSlot, Layer: &Layer{Slot: test.throughSlot, Packs: test.packs}}
		assert.Equal(t, test.isAccepted, state.EvaluateOperation(&Operation{ReplaceLayers: replace}).IsAccepted(), name)
	}
}

func TestPruningKeepsOnlyLayersThatWereProvenAfterTheLastRewind(t *testing.T) {
	for validatedAt, expectedCount := range map[uint64]int{29: 0, 30: 1} {
		state := &State{Metadata: Metadata{HeadHistory: HeadHistory{Layers: []Layer{{Slot: 10}, {Slot: 20}}}}}
		state.HeadHistory.recordRewind(30, object.ID{})
		(&ReplaceLayers{AfterSlot: 10, ThroughSlot: validatedAt}).apply(draftState{State: state}, &Operation{ValidatedAt: validatedAt})
		state.HeadHistory.dropUnprovenLayers()
		assert.Len(t, state.HeadHistory.Layers, expectedCount)
	}
}

func TestFormerHeadsAreBounded(t *testing.T) {
	size, state := object.SHA1.Size(), &State{}
	for index := range MaxFormerHeadCount + 1 {
		state.HeadHistory.FormerIDs = appendBounded(state.HeadHistory.FormerIDs, MaxFormerHeadCount*size, bytes.Repeat([]byte{byte(1 + min(index, 1))}, size)...)
		assert.Equal(t, index < MaxFormerHeadCount, state.WasHead(object.NewID(bytes.Repeat([]byte{1}, size))))
	}
	assert.Len(t, state.ListFormerHeads(), MaxFormerHeadCount)
}

func TestEntryRangeEndsWithTheStrideOfTheNextEntry(t *testing.T) {
	sections := &LayerSections{Stride: 100, EntryCounts: []byte{2, 0, 1, 0}}
	for position, expected := range [][2]int64{{0, 100}, {0, 300}, {200, 400}} {
		start, end := sections.FindEntryRange(uint32(position))
		assert.Equal(t, expected, [2]int64{start, end})
	}
	assert.EqualValues(t, 2, sections.CountEntriesBefore(299))
	assert.EqualValues(t, 3, sections.CountEntriesBefore(300))
}
