package repair_test

import (
	"math/rand/v2"
	"testing"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// generateRoutingOperation covers the newest pack, merges the runs, removes one, or returns any other operation.
func (r *randomLog) generateRoutingOperation() repostate.Operation {
	state, choice := r.state, r.random.IntN(8)
	replacement := &repostate.ReplaceRuns{Run: &repostate.RoutingRun{ID: r.random.Uint64() | 1, Parts: []*repostate.Pack{{Base: state.Slot}}}}
	switch {
	case choice < 2 && len(state.Packs) > 0:
		replacement.Inputs = []repostate.RunInput{{PackKey: state.Packs[len(state.Packs)-1].Key}}
	case choice < 4 && len(state.RoutingRuns) > 0:
		for index, run := range state.RoutingRuns {
			replacement.Inputs = append(replacement.Inputs, repostate.RunInput{RunID: run.ID, Offset: uint32(index)})
		}
		if choice == 3 {
			replacement.Inputs, replacement.Run = replacement.Inputs[:1], nil
		}
	default:
		return r.generateVersion4Operation()
	}
	return repostate.Operation{ValidatedAt: state.Slot, ReplaceRuns: replacement}
}

func TestRepairOfRandomLogsWithRoutingRunsAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 500, func(t *testing.T, seed uint64) string {
		r := newRandomLog(t, rand.NewPCG(seed, 0))
		r.hasDigests = seed%2 == 0
		r.commitToBranches("main")
		r.states, r.generate = append(r.states, r.state), (*randomLog).generateRoutingOperation
		return r.loseAndRepairSlots()
	})
}
