package simulation

import (
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// queueStepKind is the operationKey.kind of a build, a landing or a cancellation, of which one actor may have many.
const queueStepKind = "queue_step"

// requiredCheckNames holds the checks that the rule of the merge queue requires.
var requiredCheckNames = []string{"build", "test"}

// queueModel is the part of a version that concerns the merge queue of defaultBranch. It is immutable.
type queueModel struct {
	hasRule bool
	checks  map[checkKey]repostate.CheckState
	// mayHaveExpiredChecks means that the server may lack some of checks.
	mayHaveExpiredChecks bool
	// entryIDs holds the open entries, in the order of their addition.
	entryIDs []repostate.QueueEntryID
	// statuses holds the last status of each entry, open or ended.
	statuses map[repostate.QueueEntryID]repostate.QueueStatus
}

type checkKey struct {
	commit object.ID
	name   string
}

func isQueueStep(operation *repostate.Operation) bool {
	return operation.QueueChange != nil && operation.QueueChange.Added == nil
}

func (q queueModel) applyOperation(operation *repostate.Operation) queueModel {
	switch configure := operation.Configure; {
	case operation.Create != nil:
		q.hasRule = len(operation.Create.Settings.RefRules) > 0
	case configure != nil && len(configure.RefRules) > 0:
		q.hasRule = configure.RefRules[0].MergeQueue
	case operation.ExpireRecords != nil:
		q.mayHaveExpiredChecks = true
	case operation.ReportCheck != nil:
		q.checks = copyMap(q.checks)
		q.checks[checkKey{operation.ReportCheck.Commit, operation.ReportCheck.Name}] = operation.ReportCheck.State
	case operation.QueueChange != nil:
		q.entryIDs, q.statuses = slices.Clone(q.entryIDs), copyMap(q.statuses)
		for _, status := range operation.QueueChange.ListStatuses() {
			q.statuses[status.ID] = status
		}
		if added := operation.QueueChange.Added; added != nil {
			q.entryIDs = append(q.entryIDs, added.ID)
		}
		q.entryIDs = slices.DeleteFunc(q.entryIDs, func(id repostate.QueueEntryID) bool { return q.statuses[id].State >= repostate.EntryMerged })
	}
	return q
}

func (q queueModel) hasCheckInState(commit object.ID, isMatch func(repostate.CheckState) bool) bool {
	return slices.ContainsFunc(requiredCheckNames, func(name string) bool { return isMatch(q.checks[checkKey{commit, name}]) })
}

// hasPassed ignores the expiry of checks, which can only refuse more updates.
func (q queueModel) hasPassed(commit object.ID) bool {
	return !q.hasCheckInState(commit, func(state repostate.CheckState) bool { return state != repostate.CheckSuccess })
}

func (q queueModel) allowsUpdate(update repostate.RefUpdate) bool {
	return !q.hasRule || update.Name != defaultBranch || update.New == update.Old || q.hasPassed(update.New)
}

// mayRefuseExpiredCheck reports whether the server may reject updates for a check that q still has.
func (q queueModel) mayRefuseExpiredCheck(updates []repostate.RefUpdate) bool {
	return q.hasRule && q.mayHaveExpiredChecks && slices.ContainsFunc(updates, func(update repostate.RefUpdate) bool { return update.Name == defaultBranch })
}

// checkQueuePush requires that an accepted push gives defaultBranch only a value that has passed, and that its QueueChange is in order.
func (m *model) checkQueuePush(current *version, operation *repostate.Operation) {
	branchID := current.refs[defaultBranch]
	for _, update := range operation.Push.Updates {
		if !current.queue.allowsUpdate(update) {
			m.reportViolation(checkMergeQueue, "push of %s moves %s to %s, which has not passed", operation.Actor, update.Name, update.New)
		}
		if update.Name == defaultBranch {
			branchID = update.New
		}
	}
	if operation.QueueChange == nil {
		return
	}
	if expectedID := m.checkOutcomes(current, operation.QueueChange); branchID != expectedID {
		m.reportViolation(checkMergeQueue, "a step moves %s to %s, expected %s", defaultBranch, branchID, expectedID)
	}
}

// checkOutcomes returns the value that defaultBranch must have after change. Only a cancellation may end an entry before the preceding ones.
func (m *model) checkOutcomes(current *version, change *repostate.QueueChange) object.ID {
	queue, branchID := current.queue, current.refs[defaultBranch]
	for index, outcome := range change.Ended {
		m.incrementCount("entry: " + outcome.State.String())
		build, isTimeout := queue.statuses[outcome.ID], outcome.State == repostate.EntryFailed && strings.HasPrefix(outcome.Reason, "timed out")
		var fault string
		switch {
		case !slices.Contains(queue.entryIDs, outcome.ID):
			fault = "it is not open"
		case outcome.State != repostate.EntryMerged && outcome.Reason == "" && len(outcome.Paths) == 0:
			fault = "it has neither a reason nor conflicting paths"
		case outcome.State == repostate.EntryCanceled:
		case slices.Index(queue.entryIDs, outcome.ID) != index:
			fault = "a preceding entry is open"
		case isTimeout:
		case build.Base != branchID:
			fault = "its build is not based on the branch"
		case outcome.State == repostate.EntryConflict && !build.Candidate.IsZero():
			fault = "it has a candidate"
		case outcome.State == repostate.EntryFailed && !queue.hasCheckInState(build.Candidate, func(state repostate.CheckState) bool { return state == repostate.CheckFailure }):
			fault = "no check of its candidate has failed"
		case outcome.State != repostate.EntryMerged || build.Candidate == branchID:
		case !queue.hasPassed(build.Candidate):
			fault = "its candidate has not passed"
		case !m.objects.getClosure(build.Candidate).contains(m.objects.findObject(branchID)):
			fault = "its candidate does not descend from the branch"
		default:
			branchID = build.Candidate
		}
		if fault != "" {
			m.reportViolation(checkMergeQueue, "entry %s ends as %s, but %s", outcome.ID, outcome.State, fault)
		}
	}
	return branchID
}

// getCopiedRefs returns the refs of v that create must have. Only a rename keeps those of entries.
func (v *version) getCopiedRefs(create *repostate.Create) refMap {
	refs := maps.Clone(v.refs)
	if create.Source == nil || create.Settings.RenamedFrom == "" {
		maps.DeleteFunc(refs, func(name string, _ object.ID) bool { return strings.HasPrefix(name, repostate.QueueRefPrefix) })
	}
	return refs
}

func listEntryIDs(state *repostate.State) (ids []repostate.QueueEntryID) {
	for _, entry := range state.GetQueue(defaultBranch).Entries {
		ids = append(ids, entry.ID)
	}
	return ids
}
