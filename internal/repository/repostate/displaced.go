package repostate

// A state remembers a bounded number of requests. A horizon is the last slot that may hold an accepted
// request which later ones have displaced, or 0 if there is none. No rule reads a horizon.

func getReceiptHorizon(receipts []Receipt) uint64 {
	if len(receipts) < maxReceiptCount {
		return 0
	}
	return receipts[0].Slot
}

// GetPushHorizon returns the horizon of the pushes that left no fingerprint in a ref.
func (s *State) GetPushHorizon() uint64 { return getReceiptHorizon(s.Receipts.Pushes) }

// GetRequestHorizon returns the last slot that may hold an accepted copy of operation which FindRequest does not find.
func (v RefView) GetRequestHorizon(operation *Operation) uint64 {
	switch {
	case operation.QueueChange != nil: // State.RequestKeys has every keyed addition.
		return min(v.GetPushHorizon(), v.DeletedSlot)
	case operation.ReportCheck != nil:
		return min(getReceiptHorizon(v.Receipts.Others), v.getCheckHorizon(operation.ReportCheck))
	case operation.Push != nil:
		return min(v.GetPushHorizon(), v.getFingerprintHorizon(findMarkedUpdate(operation.Push.Updates).Name))
	case operation.Refusal == nil:
		return getReceiptHorizon(v.Receipts.Others)
	case operation.Refusal.Ref != "":
		return min(v.GetPushHorizon(), v.getFingerprintHorizon(operation.Refusal.Ref))
	default: // The refusal of a push names no ref if its repository is gone.
		return max(getReceiptHorizon(v.Receipts.Others), min(v.GetPushHorizon(), v.DeletedSlot))
	}
}

// getFingerprintHorizon returns the horizon of the updates of the ref name.
func (s *State) getFingerprintHorizon(name string) uint64 {
	ref, exists := s.Refs.get(name)
	if ref.MayHaveForgottenRequests() {
		return ref.Slot
	}
	horizon := s.TombstoneHorizon
	for _, tombstone := range s.Tombstones {
		if tombstone.Name == name && (Ref{RequestIDs: tombstone.RequestIDs}).MayHaveForgottenRequests() {
			horizon = tombstone.Slot
		}
	}
	if exists {
		return min(horizon, ref.Slot)
	}
	return horizon
}

// MayBeDuplicate reports whether an earlier copy of the request decides the operation.
// A rename whose Freeze was accepted must end, whatever its copies were told.
func (o *Operation) MayBeDuplicate() bool {
	return o.RequestID != 0 && (o.Delete == nil || o.Delete.RedirectTo == "")
}
