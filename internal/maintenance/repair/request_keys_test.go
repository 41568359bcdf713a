package repair_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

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

func repairRandomKeyedLog(t *testing.T, seed uint64) (result string) {
	r := newRandomLog(t, rand.NewPCG(seed, 0))
	r.hasDigests = seed%2 == 0
	r.commitToBranches("main")
	r.states, r.generate = append(r.states, r.state), (*randomLog).generateKeyedOperation
	return r.loseAndRepairSlots()
}

func TestRepairOfRandomLogsWithKeyedMergesAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 750, repairRandomKeyedLog)
}

// In each of these logs without digests, the search accepts a keyed merge that a lost slot has rejected.
func TestRepairReportsAKeyedMergeThatItsKeyMayHaveRejected(t *testing.T) {
	for cause, seeds := range map[string][]uint64{
		"accepted operation with the key": {2661, 3363},
		"rejected answer with the key":    {5725, 7927, 12321},
		"expiry of keys":                  {1861, 6997},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(cause, ", seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { assert.Equal(t, "ambiguous", repairRandomKeyedLog(t, seed)) })
			})
		}
	}
}
