package repair_test

import (
	"math/rand/v2"
	"testing"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// generateKeyedOperation returns a merge or an answer with one of few keys, their expiry, or any other operation.
func (r *randomLog) generateKeyedOperation() repostate.Operation {
	state, key := r.states[max(1, len(r.states)-1-r.random.IntN(3))], repostate.RequestID(1+r.random.IntN(2))
	outcome := repostate.MergeOutcome{RequestID: repostate.NewKeyedMergeRequestID(key), ObservedSlot: state.Slot}
	switch r.random.IntN(5) {
	case 0:
		operation := r.newCommit(state, "main")
		operation.Merges = &repostate.MergeBatch{Outcomes: []repostate.MergeOutcome{outcome}}
		return operation
	case 1:
		return repostate.Operation{ValidatedAt: state.Slot, MergeAnswer: &repostate.MergeAnswer{Key: key, Outcome: &outcome, BasisSlot: state.Slot}}
	case 2:
		return repostate.Operation{ValidatedAt: state.Slot, ExpireRecords: &repostate.ExpireRecords{KeysThroughSlot: state.Slot}}
	}
	return r.generateOperation()
}

func TestRepairOfRandomLogsWithKeyedMergesAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 750, func(t *testing.T, seed uint64) string {
		r := newRandomLog(t, rand.NewPCG(seed, 0))
		r.hasDigests = seed%2 == 0
		r.commitToBranches("main")
		r.states, r.generate = append(r.states, r.state), (*randomLog).generateKeyedOperation
		return r.loseAndRepairSlots()
	})
}
