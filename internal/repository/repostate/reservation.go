package repostate

import (
	"cmp"
	"slices"
)

// maxReservationCount bounds Metadata.Reservations. Beyond it, the reservation with the earliest expiry is dropped.
const maxReservationCount = 64

// ReserveRef asks pushes to Ref to wait for the merge request Holder. It is advisory: no verdict depends
// on it. A repetition for the same Ref and Holder changes the expiry and keeps the position in the list.
type ReserveRef struct {
	Ref    string         `cbor:"1,keyasint"`
	Holder MergeRequestID `cbor:"2,keyasint"`
	// ExpiresAt is 0 to release the reservation.
	ExpiresAt Timestamp `cbor:"3,keyasint,omitempty"`
}

func (*ReserveRef) evaluateOperation(state *State, _ *Operation) Verdict { return state.checkActive() }

func (r *ReserveRef) apply(state *State, _ *Operation) {
	reservations := slices.Clone(state.Reservations)
	isRenewed := func(other ReserveRef) bool { return other.Ref == r.Ref && other.Holder == r.Holder }
	if index := slices.IndexFunc(reservations, isRenewed); index >= 0 {
		reservations[index] = *r
	} else {
		reservations = append(reservations, *r)
	}
	state.Reservations = reservations
	state.dropExpiredReservations()
	if len(state.Reservations) > maxReservationCount {
		earliest := slices.MinFunc(state.Reservations, func(left, right ReserveRef) int {
			return cmp.Compare(left.ExpiresAt, right.ExpiresAt)
		})
		state.dropReservations(func(other ReserveRef) bool { return other == earliest })
	}
}

func (s *State) dropExpiredReservations() {
	s.dropReservations(func(reservation ReserveRef) bool { return reservation.ExpiresAt <= s.Time })
}

// dropDecidedReservations drops the reservations of the merge requests that batch decides.
func (s *State) dropDecidedReservations(batch *MergeBatch) {
	for _, outcome := range batch.Outcomes {
		s.dropReservations(func(reservation ReserveRef) bool { return reservation.Holder == outcome.RequestID })
	}
}

func (s *State) dropReservations(matches func(ReserveRef) bool) {
	if slices.ContainsFunc(s.Reservations, matches) {
		s.Reservations = copyWithout(s.Reservations, matches)
	}
}
