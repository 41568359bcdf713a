package repostate

import (
	"errors"
	"slices"
	"time"
)

// ErrLostHistory reports that an answer depends on the decisions of a slot that no repair could rebuild.
var ErrLostHistory = errors.New("the store has lost a part of the repository's history")

// UploadID identifies an upload: it is the start of the SHA-256 in its key.
type UploadID [16]byte

// UploadWindow admits an operation to one of the slots Base+1 through Expiry.
type UploadWindow struct {
	ID     UploadID
	Base   uint64
	Expiry uint64
}

// Stamp describes the writing of a slot. No verdict depends on it.
// It has no "toarray" field, which would also apply to the structs that embed it.
type Stamp struct {
	Time Timestamp `cbor:"1,keyasint"`
	// WriterID is a random number by which a writer recognizes its own slots.
	WriterID uint64 `cbor:"2,keyasint"`
	// Combining means that the writer goes on deciding other instances' uploads.
	Combining bool `cbor:"3,keyasint,omitempty"`
	// The next fields are those of a commitpolicy.Mark.
	IsTakeover                   bool   `cbor:"4,keyasint,omitempty"`
	ListingIntervalMilliseconds  uint16 `cbor:"5,keyasint,omitempty"`
	TimeoutExtensionMilliseconds uint16 `cbor:"6,keyasint,omitempty"`
	LastShardedSlot              uint64 `cbor:"7,keyasint,omitempty"`
	IsEstablished                bool   `cbor:"8,keyasint,omitempty"`
	ExclusiveMilliseconds        uint16 `cbor:"140,keyasint,omitempty"`
	// IsUncontested means that the slot was sent within the exclusive period of its predecessor, so no write with other bytes races with it.
	IsUncontested bool `cbor:"141,keyasint,omitempty"`
	// EmptySlotCount is the number of consecutive slots without a decision that end with this one. Only a logwriter.Writer counts them.
	EmptySlotCount uint8 `cbor:"142,keyasint,omitempty"`
}

// GetExclusivePeriod returns the time in which only the writer of the slot may send the next one.
func (s Stamp) GetExclusivePeriod() time.Duration {
	return time.Duration(s.ExclusiveMilliseconds) * time.Millisecond
}

// SlotRecord is the content of a slot.
type SlotRecord struct {
	Slot      uint64 `cbor:"1,keyasint"`
	Stamp     `cbor:"2,keyasint"`
	Decisions DecisionList `cbor:"3,keyasint"`
	// IntervalMilliseconds, unless 0, is how long the writer waits before it writes the next slot. No rule reads it.
	IntervalMilliseconds uint16 `cbor:"4,keyasint,omitempty"`
	// ReadLatencyMilliseconds, unless 0, is how long the writer's last small reads took. No rule reads it.
	ReadLatencyMilliseconds uint16 `cbor:"150,keyasint,omitempty"`
	// PredecessorHash is the hash of the slot on which this one was written. It is zero in the first slot.
	PredecessorHash SlotHash `cbor:"6,keyasint,omitzero"`
	// IsPlaceholder means that the record only occupies the key of a lost slot. Readers stop at it.
	IsPlaceholder bool `cbor:"7,keyasint,omitempty"`
	// LastResetSlot is the slot of the last Reset up to this one, or 0.
	LastResetSlot uint64 `cbor:"8,keyasint,omitempty"`
	// AcceptedDigest covers the uploads that this and the earlier slots since version 3 accepted after LastResetSlot.
	AcceptedDigest UploadDigest `cbor:"9,keyasint,omitzero"`
	// IsLost means that the record is the Substitute of a slot whose decisions are unknown.
	IsLost bool `cbor:"10,keyasint,omitempty"`
	// LatestTime, unless 0, is the time by a clock of the writer that was ahead of Time. Retention counts from it.
	LatestTime Timestamp `cbor:"20,keyasint,omitempty"`
	// SlotRanges, in a Substitute, holds the accepted pushes that the lost history may have had in another slot.
	SlotRanges []SlotRange `cbor:"21,keyasint,omitempty"`
	// OriginalHash, unless zero, is the hash of the slot that this record has overwritten without the actors of its pins.
	// It takes the place of the record's own, so the next slot still follows it.
	OriginalHash SlotHash `cbor:"22,keyasint,omitzero"`

	// EarlierVersion is the format version of the stored slot if that is not FormatVersion, and otherwise 0.
	EarlierVersion byte `cbor:"-"`
	// Version2Digest is how format version 2 stores PredecessorHash. Decoding converts it.
	Version2Digest uint32 `cbor:"5,keyasint,omitempty"`

	// hash is set by Seal, and by DecodeRecord unless the record IsLegacy.
	hash SlotHash
}

// GetLatestTime returns the latest time at which r may have been written. It ignores a LatestTime that is not before limit, as from a fast clock.
func (r *SlotRecord) GetLatestTime(limit time.Time) time.Time {
	if r.LatestTime > r.Time && r.LatestTime.ToTime().Before(limit) {
		return r.LatestTime.ToTime()
	}
	return r.Time.ToTime()
}

// SlotRange bounds the slot in which an upload was accepted.
type SlotRange struct {
	_                   struct{} `cbor:",toarray"`
	ID                  UploadID
	FirstSlot, LastSlot uint64
}

// Decision is an operation with its verdict.
type Decision struct {
	_         struct{} `cbor:",toarray"`
	ID        UploadID
	Expiry    uint64
	Operation *Operation
	Verdict   Verdict
	// RefLookups is nil if applying the decision reads no ref, and before format version 4. DecisionList stores it.
	RefLookups *RefLookups `cbor:"-"`
}

// NeedsDecision reports whether some slot after s may hold a decision on window.
func (s *State) NeedsDecision(window UploadWindow) bool {
	return s.Slot < window.Expiry && !s.decided.contains(window.ID)
}

// Apply returns the state after record, which must be that of slot s.Slot+1 unless it holds a Reset.
func (s *State) Apply(record *SlotRecord) *State {
	next := s.beginSlot(record.Slot, record.Stamp, record.getStateHash())
	next.hasEarlierVersion = record.EarlierVersion != 0
	for _, decision := range record.Decisions {
		next.applyDecision(decision)
	}
	next.AcceptedDigest, next.IsIncomplete = record.AcceptedDigest, next.IsIncomplete || record.IsLost
	next.decided = next.decided.add(record.Slot, record.Decisions)
	next.recent = next.recent.addRecord(record)
	if record.EarlierVersion == 1 {
		next.completeVersion1()
	}
	return next.State
}

// ApplyThrough is Apply, but stops after the operation that raises State.Sequence to sequence.
func (s *State) ApplyThrough(record *SlotRecord, sequence uint64) *State {
	prefix := *record
	prefix.Decisions = copyWithout(record.Decisions, func(decision Decision) bool { return !decision.Verdict.IsAccepted() })[:sequence-s.Sequence]
	return s.Apply(&prefix)
}

// Proposal is an operation that waits for a decision.
type Proposal struct {
	UploadWindow UploadWindow
	Operation    *Operation
}

// CountContradictions decides the operations of record again, which no reader does. It counts
// those that were decided twice or too late, or whose verdict does not follow from s.
func (s *State) CountContradictions(record *SlotRecord) int {
	if record.EarlierVersion == 1 || record.GetReset() != nil || s.IsIncomplete || s.Refs.IsLost() { // The current rules did not decide these on s.
		return 0
	}
	if slices.ContainsFunc(record.ListRefFiles(), (*RefFile).IsLost) { // The later operations of record were decided on its refs.
		return 0
	}
	count := s.countChangedVerdicts(record)
	if expired := s.withExpiredClaims(record); count > 0 && expired != nil {
		return min(count, expired.countChangedVerdicts(record))
	}
	return count
}

func (s *State) countChangedVerdicts(record *SlotRecord) int {
	proposals := make([]Proposal, len(record.Decisions))
	wasAccepted := make(map[UploadID]bool, len(record.Decisions))
	for index, decision := range record.Decisions {
		proposals[index] = Proposal{UploadWindow: UploadWindow{ID: decision.ID, Expiry: decision.Expiry}, Operation: record.getVerifiableOperation(decision)}
		if decision.Verdict.Code != Fenced { // A slot does not store the base of a window.
			proposals[index].UploadWindow.Base = s.Slot
		}
		wasAccepted[decision.ID] = decision.Verdict.IsAccepted()
	}
	count := len(record.Decisions)
	for _, decision := range s.decideProposals(proposals, record.Stamp, record).Decisions {
		if decision.Verdict.IsAccepted() == wasAccepted[decision.ID] {
			count--
		}
	}
	return count
}

// Decide evaluates proposals in order, each on the state that the earlier ones
// left, and returns the record for slot s.Slot+1. It omits proposals that the
// slot may not hold, and repeated ones.
func (s *State) Decide(proposals []Proposal, stamp Stamp) *SlotRecord {
	return s.decideProposals(proposals, stamp, nil)
}

// pendingHash stands for the hash of a slot that is being decided, which no rule reads. A zero one would mean format version 2.
var pendingHash = SlotHash{1}

// decideProposals decides the operations of stored again, unless that is nil. It is then the slot's writer, and moves the observed slot
// of an Unverified operation to the record's, if its preconditions are known to hold, and advances required refs.
// The stored operation then gets its verdict from the rules alone.
func (s *State) decideProposals(proposals []Proposal, stamp Stamp, stored *SlotRecord) *SlotRecord {
	record := &SlotRecord{Slot: s.Slot + 1, Stamp: stamp, PredecessorHash: s.GetPosition().Hash, LastResetSlot: s.LastReset.Slot}
	scratch, isWriter := s.beginSlot(record.Slot, stamp, pendingHash), stored == nil
	if !isWriter && stored.EarlierVersion != 0 { // Those writers left HeadHistory unchanged within their slot.
		scratch.Hash = SlotHash{}
	}
	isIncluded := make(map[UploadID]bool, len(proposals))
	for _, proposal := range proposals {
		window := proposal.UploadWindow
		if s.Slot < window.Base || !s.NeedsDecision(window) || isIncluded[window.ID] {
			continue
		}
		isIncluded[window.ID] = true
		decision := Decision{ID: window.ID, Expiry: window.Expiry, Operation: proposal.Operation}
		if isWriter {
			decision.Operation = scratch.advanceRequiredRefs(proposal.Operation, s, record)
		}
		decision.Verdict = scratch.evaluateStoredOperation(decision.Operation)
		if isWriter && decision.Verdict.Code == Unverified && s.provesPreconditions(proposal.Operation) && proposal.Operation.isIndependentOf(record) {
			decision.Operation = new(*decision.Operation)
			decision.Operation.SetObservedSlot(record.Slot)
			decision.Verdict = scratch.evaluateStoredOperation(decision.Operation)
		}
		if window.Base < s.LastReset.Slot {
			decision.Verdict = reject(Fenced, "upload base %d precedes the reset in slot %d", window.Base, s.LastReset.Slot)
		}
		if slot := scratch.FindRequest(proposal.Operation); slot != 0 {
			decision.Verdict = Verdict{Code: Duplicate, ChangedSlot: slot, Message: "a copy of the request has a verdict"}
		}
		decision.RefLookups = scratch.applyAndRecordLookups(decision)
		record.Decisions = append(record.Decisions, decision)
	}
	record.AcceptedDigest = s.AcceptedDigest.Xor(record.Decisions.ComputeDigest())
	return record
}
