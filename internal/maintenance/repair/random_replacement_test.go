package repair_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// generateReplacement returns a slot of another history. It leaves the state, so the next slot has the same number.
func (r *randomLog) generateReplacement(maxArrivalCount int) *repostate.SlotRecord {
	state, pending := r.state, slices.Clone(r.pending)
	r.generateSlot(maxArrivalCount)
	replacement := *r.records[state.Slot]
	replacement.WriterID++
	r.state, r.pending, r.records, r.states = state, pending, r.records[:state.Slot], r.states[:state.Slot+1]
	return &replacement
}

// followRemedies repairs the log as an operator would. It fails the test if a printed remedy leads to a refusal without one.
func (r *randomLog) followRemedies(replacements []*repostate.SlotRecord) (result string) {
	result = "rebuilt"
	for range 8 {
		plan, err := r.planRepair()
		if err != nil {
			require.ErrorIs(r.t, err, repair.ErrUnrepairable)
			conflict, hasRemedy := errors.AsType[*repair.ConflictError](err)
			if !hasRemedy {
				require.NotEqual(r.t, "discarded", result, "slots were discarded in vain: %v", err)
				return "refused"
			}
			result = "discarded"
			require.NoError(r.t, conflict.Plan.Execute(r.t.Context()))
			continue
		}
		if len(plan.Records) == 0 {
			return result
		}
		if result == "rebuilt" && plan.IsAmbiguous() {
			result = "ambiguous"
		} else if result == "rebuilt" {
			r.checkBothHistories(plan, replacements)
		}
		require.NoError(r.t, plan.Execute(r.t.Context()))
	}
	require.Fail(r.t, "the repair does not end")
	return result
}

// checkBothHistories requires that the repaired log has each change that a rebuilt slot accepted in either history.
func (r *randomLog) checkBothHistories(plan *repair.Plan, replacements []*repostate.SlotRecord) {
	repaired, original := slices.Clone(r.records), []*repostate.SlotRecord{}
	for _, record := range plan.Records {
		repaired[record.Slot-1], original = record, append(original, r.records[record.Slot-1])
		if index := slices.IndexFunc(replacements, func(replacement *repostate.SlotRecord) bool { return replacement.Slot == record.Slot }); index >= 0 {
			original = append(original, replacements[index])
		}
	}
	expectedCounts, _ := countEffects(original)
	actualCounts, _ := countEffects(repaired[plan.Records[0].Slot-1:])
	for effect := range expectedCounts {
		assert.NotZero(r.t, actualCounts[effect], "the acknowledged %s is lost", effect)
	}
}

func repairRandomReplacements(t *testing.T, seed uint64) (result string) {
	r := newRandomLog(t, rand.NewPCG(seed, 1))
	maxArrivalCount, replacements := 1+r.random.IntN(3), []*repostate.SlotRecord{}
	generateSlots := func(count int) {
		for range count {
			r.generateSlot(maxArrivalCount)
		}
	}
	generateSlots(1 + r.random.IntN(8))
	for range 1 + r.random.IntN(4)/3 {
		replacements = append(replacements, r.generateReplacement(maxArrivalCount))
		generateSlots(2 + r.random.IntN(6))
	}
	for _, replacement := range replacements {
		r.storeRecord(replacement)
	}
	lostSlot := 1 + r.random.Uint64N(r.state.Slot-1)
	// Only a replacement together with its successor shows that the log had two histories.
	if r.random.IntN(4) == 0 && !slices.ContainsFunc(replacements, func(replacement *repostate.SlotRecord) bool {
		return lostSlot == replacement.Slot || lostSlot == replacement.Slot+1
	}) {
		r.loseSlotRange(lostSlot, lostSlot)
	}
	return r.followRemedies(replacements)
}

func TestRepairOfRandomReplacementsKeepsBothHistoriesOrRefuses(t *testing.T) {
	repair.SetMaxStepCount(t, 5000) // Many of these logs have no solution, so their searches use the whole bound.
	seedCount, resultCounts := 300, map[string]int{}
	if os.Getenv("TEST_LONG") != "" {
		seedCount = 2000
	}
	results := make([]string, seedCount)
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { results[seed] = repairRandomReplacements(t, seed) })
			})
		}
	})
	for _, result := range results {
		resultCounts[result]++
	}
	t.Log(resultCounts)
	assert.Greater(t, resultCounts["rebuilt"], seedCount/10)
}

func TestRepairReportsAPushThatOnlyTheReplacementRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { assert.Equal(t, "ambiguous", repairRandomReplacements(t, 1843)) })
}
