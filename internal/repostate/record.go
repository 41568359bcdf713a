package repostate

import "slices"

// UploadID identifies an announcement: it is the start of the SHA-256 in its key.
type UploadID [16]byte

// Ticket admits an operation to one of the slots Base+1 through Expiry.
type Ticket struct {
	ID     UploadID
	Base   uint64
	Expiry uint64
}

// Record is the content of a slot.
type Record struct {
	Slot      uint64     `cbor:"1,keyasint"`
	Time      Timestamp  `cbor:"2,keyasint"`
	Decisions []Decision `cbor:"3,keyasint"`
}

// Decision is an operation with its verdict.
type Decision struct {
	_         struct{} `cbor:",toarray"`
	ID        UploadID
	Expiry    uint64
	Operation *Operation
	Verdict   Verdict
}

// CanDecide reports whether the slot after s may hold a decision on ticket.
func (s *State) CanDecide(ticket Ticket) bool {
	return ticket.Base <= s.Slot && s.Slot < ticket.Expiry && !s.decided.contains(ticket.ID)
}

// Apply returns the state after record, which must be that of slot s.Slot+1.
func (s *State) Apply(record *Record) *State {
	next := s.beginSlot(record.Slot, record.Time)
	for _, decision := range record.Decisions {
		next.applyDecision(decision)
	}
	next.decided = s.decided.add(record.Slot, record.Decisions)
	return next
}

// beginSlot returns an unpublished copy of s whose appends cannot reach s.
func (s *State) beginSlot(slot uint64, time Timestamp) *State {
	next := *s
	next.Slot, next.Time = slot, time
	next.Packs, next.Volumes, next.Retained = slices.Clip(s.Packs), slices.Clip(s.Volumes), slices.Clip(s.Retained)
	next.Pins, next.Sources, next.Tombstones = slices.Clip(s.Pins), slices.Clip(s.Sources), slices.Clip(s.Tombstones)
	return &next
}

func (s *State) applyDecision(decision Decision) {
	if !decision.Verdict.IsAccepted() {
		return
	}
	s.Sequence++
	change, _ := decision.Operation.getChange()
	change.apply(s)
	if pack := decision.Operation.Pack; pack != nil {
		s.addPack(pack, s.Sequence)
	}
}

// Proposal is an operation that waits for a decision.
type Proposal struct {
	Ticket    Ticket
	Operation *Operation
}

// Decide judges proposals in order, each on the state that the earlier ones
// left, and returns the record for slot s.Slot+1. It omits proposals that the
// slot may not hold, and repeated ones.
func (s *State) Decide(proposals []Proposal, time Timestamp) *Record {
	record := &Record{Slot: s.Slot + 1, Time: time}
	scratch := s.beginSlot(record.Slot, time)
	isIncluded := make(map[UploadID]bool, len(proposals))
	for _, proposal := range proposals {
		ticket := proposal.Ticket
		if !s.CanDecide(ticket) || isIncluded[ticket.ID] {
			continue
		}
		isIncluded[ticket.ID] = true
		decision := Decision{ID: ticket.ID, Expiry: ticket.Expiry, Operation: proposal.Operation}
		decision.Verdict = scratch.Judge(proposal.Operation)
		scratch.applyDecision(decision)
		record.Decisions = append(record.Decisions, decision)
	}
	return record
}
