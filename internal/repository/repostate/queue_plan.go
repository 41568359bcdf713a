package repostate

import (
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
)

// QueuePlan is the next work of one queue. It is a function of the state: an instance
// carries it out, and the log computes it again to decide that instance's QueueChange.
type QueuePlan struct {
	*Queue
	// BranchID is the value of the branch.
	BranchID object.ID
	// BuiltCount is the number of leading entries that are each built on the result of the one before, and the first on BranchID.
	BuiltCount int
	// NextBase is the commit into which the entry at index BuiltCount must be merged.
	NextBase object.ID
	// Ended holds the outcomes of the leading entries that need no further result.
	Ended []QueueStatus
}

// PlanQueue returns the plan for the branch refName.
func (v RefView) PlanQueue(refName string) QueuePlan {
	branch, _ := v.Get(refName)
	plan := QueuePlan{Queue: v.GetQueue(refName), BranchID: branch.ID, NextBase: branch.ID}
	if !v.HasMergeQueue(refName) || branch.ID.IsZero() {
		for _, entry := range plan.Entries {
			plan.Ended = append(plan.Ended, entry.NewEnded(EntryCanceled, "the branch no longer has a merge queue"))
		}
		return plan
	}
	for _, entry := range plan.Entries {
		if entry.Base != plan.NextBase || !v.CheckTrustedBranches(entry.TrustedBranches, []RefUpdate{{Name: refName}}).IsAccepted() {
			break
		}
		if plan.BuiltCount++; !entry.Candidate.IsZero() {
			plan.NextBase = entry.Candidate
		}
	}
	checkNames := v.listRequiredCheckNames(refName)
	for _, entry := range plan.Entries[:plan.BuiltCount] {
		outcome, isFinal := v.findOutcome(entry, checkNames)
		if !isFinal {
			break
		}
		if plan.Ended = append(plan.Ended, outcome); outcome.State == EntryFailed { // The later candidates contain its changes.
			break
		}
	}
	return plan
}

// findOutcome returns the outcome of a built entry whose Base has passed its checks, or is the value of the branch.
func (s *State) findOutcome(entry *QueueEntry, checkNames []string) (_ QueueStatus, isFinal bool) {
	if entry.Candidate.IsZero() {
		return entry.NewEnded(EntryConflict, entry.Reason), true
	}
	if entry.Candidate == entry.Base {
		return entry.NewEnded(EntryMerged, ""), true
	}
	for _, name := range checkNames {
		// An earlier entry may have had the same candidate. Its failure does not count, since CI tests the commit again.
		if check := s.GetCheck(entry.Candidate, name); check.State == CheckFailure && check.ReportedSlot > entry.ObservedSlot {
			return entry.NewEnded(EntryFailed, fmt.Sprintf("check %s failed", name)), true
		}
	}
	return entry.NewEnded(EntryMerged, ""), s.findUnsuccessfulCheck(entry.Candidate, checkNames) == ""
}

// findUnsuccessfulCheck returns the first of names whose state for commit is not CheckSuccess, or "".
func (s *State) findUnsuccessfulCheck(commit object.ID, names []string) string {
	for _, name := range names {
		if s.GetCheck(commit, name).State != CheckSuccess {
			return name
		}
	}
	return ""
}

// ListUnbuilt returns the entries that need a build. The first must be merged into NextBase.
func (p *QueuePlan) ListUnbuilt() []*QueueEntry {
	if endedCount := len(p.Ended); endedCount > 0 && p.Ended[endedCount-1].State != EntryMerged && p.Ended[endedCount-1].State != EntryConflict {
		return nil // The removal of that entry would outdate the build.
	}
	return p.Entries[p.BuiltCount:]
}

// GetStatus returns the status of the entry at index as users see it: an outdated build or a provisional conflict counts as queued.
func (p *QueuePlan) GetStatus(index int) QueueStatus {
	status := p.Entries[index].QueueStatus
	if index >= p.BuiltCount || status.State == EntryQueued {
		status = status.WithoutBuild()
	}
	return status
}

// WithoutBuild returns the status of the same entry before its first build.
func (s QueueStatus) WithoutBuild() QueueStatus {
	return QueueStatus{ID: s.ID, Actor: s.Actor, Label: s.Label, Source: s.Source}
}
