package repostate

import (
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// QueueChange is one step of the queue of the branch Ref. Exactly one of Added, Built and Ended is set. It
// accompanies a Push, which must have the updates of ListQueueUpdates, so that every reader of ref updates sees those.
type QueueChange struct {
	Ref   string      `cbor:"1,keyasint"`
	Added *QueueEntry `cbor:"2,keyasint,omitempty"`
	// Built holds the new builds of the first entries of QueuePlan.ListUnbuilt.
	Built []QueueStatus `cbor:"3,keyasint,omitempty"`
	// Ended holds a prefix of QueuePlan.Ended, or the timeout of the first entry, or the cancellations of any entries.
	Ended []QueueStatus `cbor:"4,keyasint,omitempty"`
	// IsTimeout tells the timeout in Ended from a failed check, which counts only while it is the last report.
	IsTimeout bool `cbor:"5,keyasint,omitempty"`
}

// ListStatuses returns the new status of each entry that c changes.
func (c *QueueChange) ListStatuses() []QueueStatus {
	if c.Added != nil {
		return []QueueStatus{c.Added.QueueStatus}
	}
	return slices.Concat(c.Built, c.Ended)
}

// ListQueueUpdates returns the updates of queue refs that change needs, and that of the branch if it merges an entry. change must name only entries of p.
func (p *QueuePlan) ListQueueUpdates(change *QueueChange) (updates []RefUpdate) {
	if added := change.Added; added != nil {
		return []RefUpdate{{Name: added.ID.GetSourceRef(), New: added.GetSourceRefID()}}
	}
	entriesByID := p.mapEntries()
	for _, built := range change.Built {
		updates = append(updates, RefUpdate{Name: built.ID.GetCandidateRef(), Old: entriesByID[built.ID].Candidate, New: built.Candidate})
	}
	var landedID object.ID
	for _, ended := range change.Ended {
		entry := entriesByID[ended.ID]
		updates = append(updates, RefUpdate{Name: entry.ID.GetSourceRef(), Old: entry.GetSourceRefID()})
		if !entry.Candidate.IsZero() {
			updates = append(updates, RefUpdate{Name: entry.ID.GetCandidateRef(), Old: entry.Candidate})
		}
		if ended.State == EntryMerged {
			landedID = entry.Candidate
		}
	}
	if !landedID.IsZero() {
		updates = slices.Insert(updates, 0, RefUpdate{Name: p.Ref, Old: p.BranchID, New: landedID})
	}
	return updates
}

func (q *Queue) mapEntries() map[QueueEntryID]*QueueEntry {
	entriesByID := make(map[QueueEntryID]*QueueEntry, len(q.Entries))
	for _, entry := range q.Entries {
		entriesByID[entry.ID] = entry
	}
	return entriesByID
}

// checkQueueChange decides the QueueChange of a push, and keeps any other push from updating the refs of open entries.
func (s *State) checkQueueChange(operation *Operation) Verdict {
	change, updates := operation.QueueChange, operation.Push.Updates
	if change == nil {
		for index := 0; len(s.Queues) > 0 && index < len(updates); index++ {
			if name := updates[index].Name; s.IsQueueRef(name) {
				return Verdict{Code: Protected, Ref: name, Message: "only the merge queue updates this ref; cancel its entry instead"}
			}
		}
		return Verdict{}
	}
	plan := RefView{s}.PlanQueue(change.Ref)
	var verdict Verdict
	switch {
	case len(change.ListStatuses()) == 0 || change.Added != nil && len(change.Built)+len(change.Ended) > 0 || len(change.Built) > 0 && len(change.Ended) > 0:
		verdict = reject(Invalid, "a step of a merge queue must either add, build or end entries")
	case change.Added != nil:
		verdict = s.checkAddition(&plan, operation)
	case len(change.Built) > 0 && !plan.allowsBuilds(change.Built), len(change.Ended) > 0 && !plan.allowsOutcomes(change):
		verdict = reject(Superseded, "the merge queue has changed during the request")
	}
	if verdict.IsAccepted() && !hasQueueUpdates(updates, plan.ListQueueUpdates(change), change.Ref) {
		return reject(Superseded, "the ref updates do not match the entries of the merge queue")
	}
	return verdict
}

// hasQueueUpdates reports whether updates changes the queue refs and the branch refName exactly as expected does.
func hasQueueUpdates(updates, expected []RefUpdate, refName string) bool {
	actual := copyWithout(updates, func(update RefUpdate) bool {
		return update.Name != refName && !strings.HasPrefix(update.Name, QueueRefPrefix)
	})
	return slices.EqualFunc(actual, expected, func(left, right RefUpdate) bool {
		return left.Name == right.Name && left.Old == right.Old && left.New == right.New
	})
}

// CheckAddition returns the verdict on a new entry for the queue of p, whose source is the commit source.
func (s *State) CheckAddition(p *QueuePlan, source object.ID) Verdict {
	switch index := slices.IndexFunc(p.Entries, func(entry *QueueEntry) bool { return entry.Source.Commit == source }); {
	case !s.HasMergeQueue(p.Ref) || p.BranchID.IsZero():
		return Verdict{Code: Invalid, Ref: p.Ref, Message: "the branch has no merge queue; set a ref rule with merge_queue, or use a merge call"}
	case index >= 0:
		return reject(AlreadyExists, "commit %s is already queued as entry %s", source, p.Entries[index].ID)
	case s.countQueueEntries() >= maxQueueEntryCount:
		return reject(Invalid, "count of open entries of merge queues exceeds the limit of %d; retry later", maxQueueEntryCount)
	}
	return Verdict{}
}

func (s *State) checkAddition(plan *QueuePlan, operation *Operation) Verdict {
	added := operation.QueueChange.Added
	switch queue, _ := s.FindQueueEntry(added.ID); {
	case added.ID == 0 || queue != nil || s.FindIndexedRequest(RequestID(added.ID)) != 0:
		return reject(AlreadyExists, "entry ID %s is in use", added.ID)
	case added.State != EntryQueued || !added.Base.IsZero() || !added.Candidate.IsZero():
		return reject(Invalid, "a new entry cannot have a build")
	}
	return s.CheckAddition(plan, added.Source.Commit)
}

func (p *QueuePlan) allowsBuilds(builds []QueueStatus) bool {
	unbuilt, base := p.ListUnbuilt(), p.NextBase
	for index, built := range builds {
		if index >= len(unbuilt) || built.ID != unbuilt[index].ID || built.Base != base {
			return false
		}
		if !built.Candidate.IsZero() {
			base = built.Candidate
		}
	}
	return true
}

func (p *QueuePlan) allowsOutcomes(change *QueueChange) bool {
	outcomes := change.Ended
	isSame := func(left, right QueueStatus) bool {
		return left.ID == right.ID && left.State == right.State && left.Candidate == right.Candidate
	}
	if slices.EqualFunc(outcomes, p.Ended[:min(len(outcomes), len(p.Ended))], isSame) {
		return true
	}
	// The author's clock decides a timeout. It loses to every result that the log has accepted.
	if change.IsTimeout && len(outcomes) == 1 && len(p.Entries) > 0 && len(p.Ended) == 0 && isSame(outcomes[0], p.Entries[0].NewEnded(EntryFailed, "")) {
		return true
	}
	entriesByID := p.mapEntries()
	return !slices.ContainsFunc(outcomes, func(ended QueueStatus) bool { return ended.State != EntryCanceled || entriesByID[ended.ID] == nil })
}

// applyQueueChange reads no ref. Push.apply updates those.
func (s draftState) applyQueueChange(operation *Operation) {
	change := operation.QueueChange
	previous := s.GetQueue(change.Ref)
	queue := &Queue{Ref: change.Ref, Entries: make([]*QueueEntry, 0, len(previous.Entries)+1), FirstEntrySince: previous.FirstEntrySince, StepSlot: s.Slot}
	statusByID := map[QueueEntryID]QueueStatus{}
	for _, status := range slices.Concat(change.Built, change.Ended) {
		statusByID[status.ID] = status
	}
	for _, entry := range previous.Entries {
		switch status, isChanged := statusByID[entry.ID]; {
		case !isChanged:
			queue.Entries = append(queue.Entries, entry)
		case len(change.Built) > 0:
			built := *entry
			built.QueueStatus = status
			queue.Entries = append(queue.Entries, &built)
		default:
			s.indexRequest(RequestID(entry.ID))
		}
	}
	if change.Added != nil {
		queue.Entries, queue.StepSlot = append(queue.Entries, change.Added), previous.StepSlot
	}
	if len(queue.Entries) > 0 && (len(previous.Entries) == 0 || queue.Entries[0] != previous.Entries[0]) {
		queue.FirstEntrySince = s.Time
	}
	s.setQueue(queue)
}

// checkQueueBranch holds the promise of a merge queue: whichever operation has update, the new value has every required check.
// Check refs do not count, because any token without ref patterns can create them.
func (s *State) checkQueueBranch(update *RefUpdate) Verdict {
	if update.New == update.Old {
		return Verdict{}
	}
	if update.New.IsZero() {
		return reject(Protected, "a branch with a merge queue cannot be deleted; remove its ref rule first")
	}
	if name := s.findUnsuccessfulCheck(update.New, s.listRequiredCheckNames(update.Name)); name != "" {
		return reject(Protected, "required check %s has not succeeded for commit %s; add the change to the merge queue of the branch", name, update.New)
	}
	return Verdict{}
}
