package repostate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

const queueBranch = "refs/heads/main"

// newQueueMachine returns a repository whose main is at ID 1, and has a merge queue that requires the checks ci and lint.
func newQueueMachine(t require.TestingT) *machine {
	m := newMachine(t)
	require.Equal(t, Accepted, m.push(RefUpdate{Name: queueBranch, New: newID(1)}))
	m.accept(Operation{Configure: &Configure{RefRules: []RefRule{
		{Pattern: queueBranch, RequiredChecks: []string{"ci"}, MergeQueue: true}, {Pattern: "refs/heads/m*", RequiredChecks: []string{"lint"}},
	}}}, "")
	return m
}

func (m *machine) planQueue() *QueuePlan { return new(m.state.MustViewRefs().PlanQueue(queueBranch)) }

func (m *machine) newQueueStep(change QueueChange) Operation {
	change.Ref = queueBranch
	return Operation{ValidatedAt: m.state.Slot, QueueChange: &change, Push: &Push{Updates: m.planQueue().ListQueueUpdates(&change)}}
}

// addEntries gives each entry its number as its ID and as the ID of its source.
func (m *machine) addEntries(numbers ...byte) {
	for _, number := range numbers {
		status := QueueStatus{ID: QueueEntryID(number), Source: MergedSource{Commit: newID(number)}}
		m.accept(m.newQueueStep(QueueChange{Added: &QueueEntry{QueueStatus: status, ObservedSlot: m.state.Slot}}), "")
	}
}

// newBuild returns the step that gives the first unbuilt entries these candidates. Number 0 is a conflict.
func (m *machine) newBuild(candidates ...byte) Operation {
	plan, change := m.planQueue(), QueueChange{}
	base := plan.NextBase
	for index, number := range candidates {
		built := plan.ListUnbuilt()[index].WithoutBuild()
		if built.Base = base; number != 0 {
			built.State, built.Candidate, base = EntryTesting, newID(number), newID(number)
		}
		change.Built = append(change.Built, built)
	}
	return m.newQueueStep(change)
}

func newReport(commit object.ID, name string, state CheckState) Operation {
	return Operation{ReportCheck: &ReportCheck{Commit: commit, Name: name, State: state}}
}

func (m *machine) passChecks(numbers ...byte) {
	for _, number := range numbers {
		m.accept(newReport(newID(number), "ci", CheckSuccess), "")
		m.accept(newReport(newID(number), "lint", CheckSuccess), "")
	}
}

func (m *machine) listPlannedStates() (states []QueueEntryState) {
	for _, status := range m.planQueue().Ended {
		states = append(states, status.State)
	}
	return states
}

func (m *machine) newEnding() Operation {
	return m.newQueueStep(QueueChange{Ended: m.planQueue().Ended})
}

func TestBranchWithMergeQueueMovesOnlyToCommitsWithEveryCheck(t *testing.T) {
	m := newQueueMachine(t)
	update := RefUpdate{Name: queueBranch, Old: newID(1), New: newID(2), Ancestry: FastForward}
	for _, name := range []string{"ci", "lint"} {
		require.Equal(t, Accepted, m.push(RefUpdate{Name: getCheckRef(newID(2), name), New: newID(2)}))
	}
	m.passChecks(3)
	merge := newPush(update)
	merge.Merges = &MergeBatch{Outcomes: []MergeOutcome{{Results: []MergeResult{{Tip: newID(2)}}, Sources: []MergedSource{{Commit: newID(3)}}}}}
	assert.Equal(t, Protected, m.runFresh(merge, ""), "a merge of a checked source")
	assert.Equal(t, Protected, m.push(update), "check refs")
	m.accept(newReport(newID(2), "ci", CheckSuccess), "")
	assert.Equal(t, Protected, m.push(update), "the check of the other rule is missing")
	m.accept(newReport(newID(2), "lint", CheckSuccess), "")
	m.accept(newReport(newID(2), "ci", CheckPending), "")
	assert.Equal(t, Protected, m.push(update), "the last report counts")
	m.passChecks(2)
	assert.Equal(t, Accepted, m.push(update))
	m.accept(Operation{Configure: &Configure{Head: "refs/heads/other"}}, "")
	assert.Equal(t, Protected, m.push(RefUpdate{Name: queueBranch, Old: newID(2)}), "a deletion")
}

func TestReportedCheckSatisfiesARuleWithoutMergeQueue(t *testing.T) {
	m := newQueueMachine(t)
	update := RefUpdate{Name: "refs/heads/maint", New: newID(2)}
	require.Equal(t, Protected, m.push(update))
	m.accept(newReport(newID(2), "lint", CheckSuccess), "")
	require.Equal(t, Accepted, m.push(update))
}

func TestDelayedSuccessDoesNotReplaceALaterFailure(t *testing.T) {
	m := newQueueMachine(t)
	delayed := newReport(newID(2), "ci", CheckSuccess)
	delayed.ValidatedAt = m.state.Slot
	m.accept(newReport(newID(2), "ci", CheckFailure), "")
	require.Equal(t, Stale, m.run(delayed))
}

func TestDelayedSuccessDoesNotReplaceAnExpiredFailure(t *testing.T) {
	m := newQueueMachine(t)
	delayed := newReport(newID(2), "ci", CheckSuccess)
	delayed.ValidatedAt = m.state.Slot
	m.accept(newReport(newID(2), "ci", CheckFailure), "")
	m.accept(Operation{ExpireRecords: &ExpireRecords{ThroughSlot: m.state.Slot}}, "")
	require.Zero(t, m.state.GetCheck(newID(2), "ci"))
	require.Equal(t, Stale, m.run(delayed))
	m.accept(newReport(newID(2), "ci", CheckSuccess), "")
}

func TestFailureAndConflictCountOnlyAfterThePrecedingCandidatesHavePassed(t *testing.T) {
	m := newQueueMachine(t)
	m.addEntries(11, 12, 13, 14)
	m.accept(m.newBuild(21, 0, 23, 24), "")
	m.accept(newReport(newID(23), "ci", CheckFailure), "")
	m.passChecks(24)
	require.Empty(t, m.listPlannedStates())
	early := m.newQueueStep(QueueChange{Ended: []QueueStatus{m.planQueue().Entries[3].NewEnded(EntryMerged, "")}})
	require.Equal(t, Superseded, m.run(early), "a candidate with every check cannot overtake")

	m.passChecks(21)
	require.Equal(t, []QueueEntryState{EntryMerged, EntryConflict, EntryFailed}, m.listPlannedStates())
	m.accept(m.newEnding(), "")
	require.Equal(t, newID(21), m.state.GetHeadID())
	require.Empty(t, m.listPlannedStates(), "the last candidate contains the failed source")
	require.Equal(t, EntryQueued, m.planQueue().GetStatus(0).State)

	m.accept(m.newBuild(34), "")
	m.passChecks(34)
	m.accept(m.newEnding(), "")
	require.Equal(t, newID(34), m.state.GetHeadID())
	require.Empty(t, m.state.Queues)
	require.Equal(t, 1, m.state.Refs.Len())
}

func TestDelayedFailureDoesNotCountOnceItsCheckRunsAgain(t *testing.T) {
	m := newQueueMachine(t)
	m.addEntries(11)
	m.accept(m.newBuild(21), "")
	m.accept(newReport(newID(21), "ci", CheckFailure), "")
	delayed := m.newEnding()
	m.accept(newReport(newID(21), "ci", CheckPending), "")
	require.Equal(t, Superseded, m.run(delayed))
}

func TestLogRejectsOutdatedSteps(t *testing.T) {
	for name, intervene := range map[string]func(*machine){
		"the same landing":    func(m *machine) { m.accept(m.newEnding(), "") },
		"a withdrawn success": func(m *machine) { m.accept(newReport(newID(21), "ci", CheckPending), "") },
		"a new required check": func(m *machine) {
			m.accept(Operation{Configure: &Configure{RefRules: []RefRule{{Pattern: "refs/*", RequiredChecks: []string{"audit"}}}}}, "")
		},
		"a cancellation": func(m *machine) {
			m.accept(m.newQueueStep(QueueChange{Ended: []QueueStatus{m.planQueue().Entries[0].NewEnded(EntryCanceled, "")}}), "")
		},
	} {
		m := newQueueMachine(t)
		m.addEntries(11, 12)
		duplicateBuild := m.newBuild(31, 32)
		m.accept(m.newBuild(21, 22), "")
		assert.Equal(t, Superseded, m.run(duplicateBuild))
		timeout := m.newQueueStep(QueueChange{Ended: []QueueStatus{m.planQueue().Entries[0].NewEnded(EntryFailed, "timed out")}, IsTimeout: true})
		m.passChecks(21, 22)
		assert.Equal(t, Superseded, m.run(timeout))
		landing := m.newEnding()
		intervene(m)
		assert.Equal(t, Superseded, m.run(landing), name)
	}
}

func TestOnlyStepsUpdateTheRefsOfEntriesWhateverTheRules(t *testing.T) {
	m := newQueueMachine(t)
	m.accept(Operation{Configure: &Configure{Protect: []string{"refs/*"}, RefRules: []RefRule{{Pattern: "refs/*", RequiredChecks: []string{"ci"}, ExpireAfterSeconds: 60}}}}, "")
	m.addEntries(11)
	m.accept(m.newBuild(21), "")
	m.passChecks(21)
	assert.Equal(t, Protected, m.push(RefUpdate{Name: QueueEntryID(11).GetSourceRef(), Old: newID(11), New: newID(21), Ancestry: FastForward}))
	landing := m.newEnding()
	landing.Push.Updates[0].Ancestry = FastForward
	m.accept(landing, "")
	assert.Equal(t, 1, m.state.Refs.Len())
}

func TestEarlierFailureOfTheSameCandidateDoesNotEndANewEntry(t *testing.T) {
	m := newQueueMachine(t)
	m.accept(newReport(newID(11), "ci", CheckFailure), "")
	m.addEntries(11)
	m.accept(m.newBuild(11), "")
	require.Empty(t, m.listPlannedStates())
	m.accept(newReport(newID(11), "ci", CheckFailure), "")
	require.Equal(t, []QueueEntryState{EntryFailed}, m.listPlannedStates())
}

func TestChecksAreBoundedAndCandidatesKeepTheirs(t *testing.T) {
	const reportsPerSlot = 1000
	m := newQueueMachine(t)
	m.addEntries(11)
	m.accept(m.newBuild(21), "")
	m.accept(newReport(newID(21), "ci", CheckSuccess), "")
	m.accept(newReport(newID(22), "ci", CheckSuccess), "")
	var base *State
	for slotIndex := range maxCheckCount/reportsPerSlot + 1 {
		base = m.state
		proposals := make([]Proposal, reportsPerSlot)
		for index := range proposals {
			report := newReport(object.SHA1.HashObject(object.TypeBlob, fmt.Appendln(nil, slotIndex, index)), "ci", CheckSuccess)
			report.ValidatedAt = m.state.Slot
			proposals[index] = Proposal{UploadWindow: newWindow(m.state, index), Operation: &report}
		}
		m.commit(proposals...)
	}
	assert.Less(t, m.state.Checks.Len(), maxCheckCount)
	assert.Equal(t, CheckSuccess, m.state.GetCheck(newID(21), "ci").State)
	assert.Zero(t, m.state.GetCheck(newID(22), "ci"))

	// The eviction is between base and the delta, which holds only new records.
	delta, err := DecodeCheckpoint(m.state.NewCheckpoint(base.Slot).Encode(), m.state.Slot, base.Slot)
	require.NoError(t, err)
	assert.Len(t, delta.Checks, reportsPerSlot+1)
	assert.True(t, m.state.NewCheckpoint(0).MatchesState(base.ApplyCheckpoint(delta)))
	assert.True(t, m.state.NewCheckpoint(0).MatchesState(base.ApplyCheckpoint(m.state.NewCheckpoint(0))))
}

func TestMergeQueueRuleNeedsARequiredCheck(t *testing.T) {
	for _, rule := range []RefRule{
		{Pattern: queueBranch, MergeQueue: true},
		{Pattern: queueBranch, RequiredChecks: []string{"ci"}, CheckTimeoutSeconds: 60},
		{Pattern: queueBranch, RequiredChecks: []string{"ci"}, MergeQueue: true, CheckTimeoutSeconds: -1},
	} {
		assert.Equal(t, Invalid, CheckRefRules([]RefRule{rule}).Code, rule)
	}
}
