package repostate

import "encoding/binary"

// maxIndexedRequestCount bounds State.RequestIndex. An eviction keeps three quarters.
const maxIndexedRequestCount = 120_000

// IndexedRequest is a record of State.RequestIndex or State.RequestKeys. It names the slot that holds the answer to a request, for longer than a Receipt does.
type IndexedRequest struct {
	_ struct{} `cbor:",toarray"`
	// Key is a RequestID in big-endian order.
	Key  string
	Slot uint64
}

func (r IndexedRequest) getKey() string  { return r.Key }
func (r IndexedRequest) getSlot() uint64 { return r.Slot }

func (id RequestID) getIndexKey() string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(id)))
}

// FindIndexedRequest returns the last slot that has indexed id, or 0.
func (s *State) FindIndexedRequest(id RequestID) (slot uint64) {
	record, _ := s.RequestIndex.Get(id.getIndexKey())
	return record.Slot
}

// indexRequest maps id, unless it is 0, to the current slot.
func (s draftState) indexRequest(id RequestID) {
	if id == 0 {
		return
	}
	s.RequestIndex.set(s.Slot, &IndexedRequest{Key: id.getIndexKey(), Slot: s.Slot})
	if s.RequestIndex.Len() > maxIndexedRequestCount {
		s.expireRequests(findEvictionHorizon(s.RequestIndex, s.Slot))
	}
}

func (s draftState) expireRequests(horizon uint64) {
	if horizon > s.RecordHorizons.RequestIndex {
		s.RecordHorizons.RequestIndex = horizon
		dropRecordsThrough(&s.RequestIndex, s.Slot, horizon)
	}
}
