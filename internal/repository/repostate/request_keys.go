package repostate

import "slices"

// State.RequestKeys names the slot with the verdict on each keyed merge call and each keyed addition to a merge queue.
// The log accepts only the first operation that decides a key. See journal/merge-keys.md.

// FindRequestKey returns the last slot that has decided key, or 0.
func (s *State) FindRequestKey(key RequestID) (slot uint64) {
	record, _ := s.RequestKeys.Get(key.getIndexKey())
	return record.Slot
}

// ListRequestKeySlots returns, in ascending order, the distinct slots in State.RequestKeys.
func (s *State) ListRequestKeySlots() []uint64 { return sortDistinct(listRecordSlots(s.RequestKeys)) }

// FindRequestKeyQuartile returns the horizon that would drop the oldest quarter of State.RequestKeys, which must not be empty.
func (s *State) FindRequestKeyQuartile() (slot uint64) {
	return findEvictionHorizon(s.RequestKeys, s.Slot+1)
}

// ListRequestKeys returns the keys that the operation decides if it is accepted.
func (o *Operation) ListRequestKeys() (keys []RequestID) {
	if o.MergeAnswer != nil {
		keys = append(keys, o.MergeAnswer.Key)
	}
	if o.QueueChange != nil && o.QueueChange.Added != nil && o.RequestID != 0 {
		keys = append(keys, o.RequestID)
	}
	for index := 0; o.Merges != nil && index < len(o.Merges.Outcomes); index++ {
		if key := o.Merges.Outcomes[index].RequestID.GetKey(); key != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// FindKeyedOperation returns the accepted operation of r that decides key, or nil.
func (r *SlotRecord) FindKeyedOperation(key RequestID) *Operation {
	for _, decision := range r.Decisions {
		if decision.Verdict.IsAccepted() && slices.Contains(decision.Operation.ListRequestKeys(), key) {
			return decision.Operation
		}
	}
	return nil
}

// checkRequestKeys rejects a second verdict on a key. The author has looked for one up to the observed slot, and knows whether that has expired.
func (s *State) checkRequestKeys(operation *Operation) Verdict {
	for _, key := range operation.ListRequestKeys() {
		if slot := s.FindRequestKey(key); slot > operation.GetObservedSlot() {
			return Verdict{Code: Superseded, ChangedSlot: slot, Message: "a copy of the request has been decided"}
		} else if horizon := s.RecordHorizons.RequestKeys; horizon > operation.GetObservedSlot() {
			return Verdict{Code: Superseded, ChangedSlot: horizon, Message: "idempotency keys that were decided during the request have expired"}
		}
	}
	return Verdict{}
}

// addRequestKeys evicts no key, because a copy could then apply again. The service bounds the table by refusing new keys.
func (s draftState) addRequestKeys(operation *Operation) {
	for _, key := range operation.ListRequestKeys() {
		s.RequestKeys.set(s.Slot, &IndexedRequest{Key: key.getIndexKey(), Slot: s.Slot})
	}
}

func (s draftState) expireRequestKeys(horizon uint64) {
	if horizon > s.RecordHorizons.RequestKeys {
		s.RecordHorizons.RequestKeys = horizon
		dropRecordsThrough(&s.RequestKeys, s.Slot, horizon)
	}
}

// MergeAnswer is a verdict on a keyed merge call that no MergeBatch holds. It has either Outcome or IsSourceDeleted.
// It is an operation of its own, or accompanies the Push that deletes the sources. It rejects no merge with another key.
type MergeAnswer struct {
	Key RequestID `cbor:"1,keyasint"`
	// Outcome refuses the call, or has only results that leave the ref as it was after BasisSlot.
	Outcome   *MergeOutcome `cbor:"2,keyasint,omitempty"`
	BasisSlot uint64        `cbor:"3,keyasint,omitempty"`
	// IsSourceDeleted has one element per source of a call with delete_sources. Key then differs from that of the call's outcome.
	IsSourceDeleted []bool `cbor:"4,keyasint,omitempty"`
}

func (*MergeAnswer) evaluateOperation(*State, *Operation) Verdict { return Verdict{} }

func (*MergeAnswer) apply(draftState, *Operation) {}
