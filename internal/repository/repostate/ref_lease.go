package repostate

import (
	"cmp"
	"slices"
	"time"
)

// maxLeaseCount bounds Metadata.RefLeases. Beyond it, the lease with the earliest expiry is dropped.
const maxLeaseCount = 64

// ReserveRef asks pushes to Ref to wait for the merge request Holder. It is advisory: no verdict depends
// on it. A repetition for the same Ref and Holder changes the expiry and keeps the position in the list.
type ReserveRef struct {
	Ref    string         `cbor:"1,keyasint"`
	Holder MergeRequestID `cbor:"2,keyasint"`
	// LifetimeSeconds counts from the time of the slot. It is 0 to release the lease.
	LifetimeSeconds uint16 `cbor:"3,keyasint,omitempty"`
}

// RefLease is the effect of a ReserveRef.
type RefLease struct {
	Ref       string         `cbor:"1,keyasint"`
	Holder    MergeRequestID `cbor:"2,keyasint"`
	ExpiresAt Timestamp      `cbor:"3,keyasint"`
}

func (*ReserveRef) evaluateOperation(state *State, _ *Operation) Verdict { return state.checkActive() }

func (r *ReserveRef) apply(state draftState, _ *Operation) {
	added := RefLease{r.Ref, r.Holder, NewTimestamp(state.Time.ToTime().Add(time.Duration(r.LifetimeSeconds) * time.Second))}
	leases := slices.Clone(state.RefLeases)
	isRenewed := func(other RefLease) bool { return other.Ref == r.Ref && other.Holder == r.Holder }
	if index := slices.IndexFunc(leases, isRenewed); index >= 0 {
		leases[index] = added
	} else {
		leases = append(leases, added)
	}
	state.RefLeases = leases
	state.dropExpiredLeases()
	if len(state.RefLeases) > maxLeaseCount {
		earliest := slices.MinFunc(state.RefLeases, func(left, right RefLease) int {
			return cmp.Compare(left.ExpiresAt, right.ExpiresAt)
		})
		state.dropLeases(func(other RefLease) bool { return other == earliest })
	}
}

func (s draftState) dropExpiredLeases() {
	s.dropLeases(func(lease RefLease) bool { return lease.ExpiresAt <= s.Time })
}

// dropDecidedLeases drops the leases of the merge requests that batch decides.
func (s draftState) dropDecidedLeases(batch *MergeBatch) {
	for _, outcome := range batch.Outcomes {
		s.dropLeases(func(lease RefLease) bool { return lease.Holder == outcome.RequestID })
	}
}

func (s draftState) dropLeases(matches func(RefLease) bool) {
	if slices.ContainsFunc(s.RefLeases, matches) {
		s.RefLeases = copyWithout(s.RefLeases, matches)
	}
}
