package repair_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// randomLog is a log of racing operations, each of which waits for a random number of slots.
type randomLog struct {
	*generatedLog
	random *rand.Rand
	// states holds the state after each slot, from slot 0 on.
	states  []*repostate.State
	pending []repostate.Proposal
	// generate returns the next operation.
	generate func(*randomLog) repostate.Operation
}

func (r *randomLog) generateOperation() repostate.Operation {
	state := r.states[max(0, len(r.states)-1-r.random.IntN(5)/4)]
	branch := []string{"main", "main", "topic", "topic/x", "a", "b", "c", "d"}[r.random.IntN(8)]
	operation := repostate.Operation{ValidatedAt: state.Slot}
	switch kind := r.random.IntN(40); {
	case kind < 4:
		former, _ := r.states[r.random.IntN(len(r.states))].MustViewRefs().Get("refs/heads/" + branch)
		return newUpdate(state, branch, former.ID)
	case kind < 6:
		operation = r.newCommit(state, branch)
		operation.Push.Updates = append(operation.Push.Updates, r.newCommit(state, "second").Push.Updates...)
	case kind == 6:
		operation.Configure = &repostate.Configure{Protect: []string{"refs/heads/" + branch}}
	case kind == 7:
		operation.Configure = &repostate.Configure{Unprotect: []string{"refs/heads/" + branch}}
	case kind == 8:
		operation.Fence = &repostate.Fence{Floor: state.Slot}
	case kind == 9:
		operation.AddPin = &repostate.AddPin{Holder: reponame.Name(fmt.Sprint("team/fork-", len(r.uploadKeys)))}
	case kind < 13 && len(state.Packs) > 3:
		operation.Replace, operation.Pack = repostate.NewReplace(state.Packs[:2+r.random.IntN(2)]), &repostate.Pack{ObjectCount: 1}
	default:
		return r.newCommit(state, branch)
	}
	return operation
}

func (r *randomLog) generateSlot(maxArrivalCount int) {
	r.pending = slices.DeleteFunc(r.pending, func(proposal repostate.Proposal) bool { return !r.state.NeedsDecision(proposal.UploadWindow) })
	for count := r.random.IntN(maxArrivalCount + 1); count > 0 || len(r.pending) == 0; count-- {
		if operation := r.generate(r); r.states[operation.ValidatedAt].EvaluateOperation(&operation).IsAccepted() {
			if r.random.IntN(2) == 0 {
				operation.SetObservedSlot(r.state.Slot)
			}
			r.pending = append(r.pending, r.storeUpload(operation))
			if operation.Push != nil && r.random.IntN(15) == 0 {
				r.pending = append(r.pending, r.storeUpload(operation))
			}
		}
	}
	r.random.Shuffle(len(r.pending), func(left, right int) { r.pending[left], r.pending[right] = r.pending[right], r.pending[left] })
	r.writeSlot(r.pending[:max(1, len(r.pending)-r.random.IntN(3))]...)
	r.states = append(r.states, r.state)
}

// countEffects returns how often records accept each change of refs or settings, and whether they reject it for good.
func countEffects(records []*repostate.SlotRecord) (acceptedCounts map[string]int, isRejected map[string]bool) {
	acceptedCounts, isRejected = map[string]int{}, map[string]bool{}
	for _, record := range records {
		for _, decision := range record.Decisions {
			switch effect := formatEffect(decision.Operation); {
			case effect == "", decision.Verdict.Code == repostate.Fenced, decision.Verdict.Code == repostate.Unverified:
			case decision.Verdict.IsAccepted():
				acceptedCounts[effect]++
			default:
				isRejected[effect] = true
			}
		}
	}
	return acceptedCounts, isRejected
}

func formatEffect(operation *repostate.Operation) string {
	if operation.AddLFSObjects != nil {
		return fmt.Sprint(*operation.AddLFSObjects)
	}
	if push := operation.Push; operation.Configure == nil && (push == nil || push.Updates[0].Old == push.Updates[0].New) {
		return ""
	}
	return fmt.Sprint(operation.Push, operation.Configure)
}

// checkVerdicts compares a plan without ambiguity with the original slots.
func (r *randomLog) checkVerdicts(plan *repair.Plan, checkpointSlot uint64) {
	var original, rebuilt []*repostate.SlotRecord
	for _, record := range plan.Records {
		if record.Slot > checkpointSlot {
			original, rebuilt = append(original, r.records[record.Slot-1]), append(rebuilt, record)
		}
	}
	expectedCounts, wasRejected := countEffects(original)
	actualCounts, _ := countEffects(rebuilt)
	hasUnansweredOperation := false
	laterCounts, _ := countEffects(r.records[plan.Records[len(plan.Records)-1].Slot:])
	for effect := range expectedCounts { // A later copy cannot be told from a second attempt of the same request.
		assert.NotZero(r.t, actualCounts[effect]+laterCounts[effect], "the acknowledged %s is lost", effect)
	}
	for effect, count := range actualCounts {
		isPending := slices.ContainsFunc(r.pending, func(proposal repostate.Proposal) bool { return formatEffect(proposal.Operation) == effect })
		assert.False(r.t, wasRejected[effect] && expectedCounts[effect] == 0 && !isPending, "the rejected %s is applied", effect)
		hasUnansweredOperation = hasUnansweredOperation || count > expectedCounts[effect]
	}
	if state := r.applyPlan(plan); !hasUnansweredOperation {
		assert.Equal(r.t, describeRefsAndSettings(r.state), describeRefsAndSettings(state))
	}
}

func newRandomLog(t *testing.T, source rand.Source) *randomLog {
	return &randomLog{generatedLog: newGeneratedLog(t), random: rand.New(source), states: []*repostate.State{{}}, generate: (*randomLog).generateOperation}
}

func repairRandomLog(t *testing.T, seed uint64, hasDigests bool) (result string) {
	r := newRandomLog(t, rand.NewPCG(seed, 0))
	r.hasDigests = hasDigests
	return r.loseAndRepairSlots()
}

// loseAndRepairSlots continues the log, and then loses a range of the new slots.
func (r *randomLog) loseAndRepairSlots() (result string) {
	firstLostSlot, maxArrivalCount := r.state.Slot+1+r.random.Uint64N(10), 1+r.random.IntN(5)
	lastLostSlot := firstLostSlot + r.random.Uint64N(6)
	head := lastLostSlot + 1 + r.random.Uint64N(8)
	checkpointSlot := r.random.Uint64N(2) * r.random.Uint64N(head+1)
	for r.state.Slot < head {
		if r.generateSlot(maxArrivalCount); r.state.Slot == checkpointSlot {
			r.writeCheckpoint()
		}
	}
	r.loseSlotRange(firstLostSlot, lastLostSlot)
	plan, err := r.planRepair()
	if err != nil {
		require.ErrorIs(r.t, err, repair.ErrUnrepairable)
		return "refused"
	}
	if r.applyPlan(plan); plan.IsAmbiguous() {
		return "ambiguous"
	}
	r.checkVerdicts(plan, checkpointSlot)
	r.checkSlotRanges(plan)
	return "rebuilt"
}

// checkSlotRanges requires each accepted push to have its original slot, or a range that contains it.
func (r *randomLog) checkSlotRanges(plan *repair.Plan) {
	ranges := map[repostate.UploadID]repostate.SlotRange{}
	for _, record := range plan.Records {
		for _, decision := range record.Decisions {
			if decision.Verdict.IsAccepted() && decision.Operation.Push != nil {
				ranges[decision.ID] = repostate.SlotRange{FirstSlot: record.Slot, LastSlot: record.Slot}
			}
		}
		for _, bounds := range record.SlotRanges {
			ranges[bounds.ID] = bounds
		}
	}
	for _, record := range r.records {
		for _, decision := range record.Decisions {
			if bounds, isRebuilt := ranges[decision.ID]; isRebuilt && decision.Verdict.IsAccepted() {
				assert.True(r.t, bounds.FirstSlot <= record.Slot && record.Slot <= bounds.LastSlot, "slot %d is outside %v", record.Slot, bounds)
			}
		}
	}
}

func TestRepairOfRandomLogsAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 10_000, func(t *testing.T, seed uint64) string { return repairRandomLog(t, seed, false) })
}

func TestRepairOfRandomLogsWithDigestsAgreesWithTheOriginalSlots(t *testing.T) {
	repairRandomLogs(t, 10_000, func(t *testing.T, seed uint64) string { return repairRandomLog(t, seed, true) })
}

// repairRandomLogs runs 400 seeds, or longSeedCount with TEST_LONG.
func repairRandomLogs(t *testing.T, longSeedCount int, repairLog func(t *testing.T, seed uint64) (result string)) {
	seedCount, seedsByResult := 400, map[string][]uint64{}
	if os.Getenv("TEST_LONG") != "" {
		seedCount = longSeedCount
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				result := repairLog(t, seed)
				seedsByResult[result] = append(seedsByResult[result], seed)
			})
		})
	}
	t.Logf("%d rebuilt, %d ambiguous, %d refused: %v", len(seedsByResult["rebuilt"]), len(seedsByResult["ambiguous"]), len(seedsByResult["refused"]), seedsByResult["refused"])
	assert.Greater(t, len(seedsByResult["rebuilt"]), seedCount*3/4)
	assert.Empty(t, seedsByResult["refused"])
}

func TestRepairFindsTheOrderOfTwoPinsAmongPushesWithoutPacks(t *testing.T) {
	for _, seed := range []uint64{1654, 7961, 14976, 34295} {
		synctest.Test(t, func(t *testing.T) { assert.NotEqual(t, "refused", repairRandomLog(t, seed, false), "seed %d", seed) })
	}
}

// The first seed needs an exchange of two operations, and the second fails if the search starts with those.
func TestRepairLeavesEveryLocalMinimum(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1")
	}
	for _, seed := range []uint64{28195, 78486} {
		synctest.Test(t, func(t *testing.T) { assert.Equal(t, "rebuilt", repairRandomLog(t, seed, true), "seed %d", seed) })
	}
}

func TestDigestsAvoidALocalMinimum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { assert.Equal(t, "rebuilt", repairRandomLog(t, 14976, true)) })
}

func TestRepairOrdersPushesThatChangeNoRef(t *testing.T) {
	for _, seed := range []uint64{662, 896, 2319, 3456, 6279, 6300, 7460, 8235, 9119} {
		synctest.Test(t, func(t *testing.T) { assert.Equal(t, "rebuilt", repairRandomLog(t, seed, true), "seed %d", seed) })
	}
}
