package repolog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newMergeRecord(slot uint64, verdict repostate.Verdict) *repostate.Record {
	operation := &repostate.Operation{
		Push:   &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/main"}}},
		Merges: &repostate.MergeBatch{},
	}
	decision := repostate.Decision{Verdict: verdict}
	decision.Operation = operation
	return &repostate.Record{Slot: slot, Decisions: []repostate.Decision{decision}}
}

func TestLossAfterAMergeCountsOnlyIfSkippedSlotsMayHoldAPush(t *testing.T) {
	for lossSlot, expectedLossCount := range map[uint64]int{3: 0, 50: 1} {
		races := mergeRaces{}.addRecord(newMergeRecord(1, repostate.Verdict{})).addRecord(&repostate.Record{Slot: 2})
		races = races.addRecord(newMergeRecord(lossSlot, repostate.Verdict{Code: repostate.Stale}))
		assert.Equal(t, expectedLossCount, races[0].lossCount, "loss in slot %d", lossSlot)
	}
}
