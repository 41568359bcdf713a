package repostate

import (
	"cmp"
	"slices"
	"time"
)

// maxReservationCount bounds Metadata.Reservations. Beyond it, the reservation with the earliest expiry is dropped.
const maxReservationCount = 64

// ReserveRef asks pushes to Ref to wait for the merge request Holder. It is advisory: no verdict depends
// on it. A repetition for the same Ref and Holder changes the expiry and keeps the position in the list.
type ReserveRef struct {
	Ref    string         `cbor:"1,keyasint"`
	Holder MergeRequestID `cbor:"2,keyasint"`
	// LifetimeSeconds counts from the time of the slot. It is 0 to release the reservation.
	LifetimeSeconds uint16 `cbor:"3,keyasint,omitempty"`
}

// Reservation is the effect of a ReserveRef.
type Reservation struct {
	Ref       string         `cbor:"1,keyasint"`
	Holder    MergeRequestID `cbor:"2,keyasint"`
	ExpiresAt Timestamp      `cbor:"3,keyasint"`
}

func (*ReserveRef) evaluateOperation(state *State, _ *Operation) Verdict { return state.checkActive() }

func (r *ReserveRef) apply(state draftState, _ *Operation) {
	added := Reservation{r.Ref, r.Holder, NewTimestamp(state.Time.ToTime().Add(time.Duration(r.LifetimeSeconds) * time.Second))}
	reservations := slices.Clone(state.Reservations)
	isRenewed := func(other Reservation) bool { return other.Ref == r.Ref && other.Holder == r.Holder }
	if index := slices.IndexFunc(reservations, isRenewed); index >= 0 {
		reservations[index] = added
	} else {
		reservations = append(reservations, added)
	}
	state.Reservations = reservations
	state.dropExpiredReservations()
	if len(state.Reservations) > maxReservationCount {
		earliest := slices.MinFunc(state.Reservations, func(left, right Reservation) int {
			return cmp.Compare(left.ExpiresAt, right.ExpiresAt)
		})
		state.dropReservations(func(other Reservation) bool { return other == earliest })
	}
}

func (s draftState) dropExpiredReservations() {
	s.dropReservations(func(reservation Reservation) bool { return reservation.ExpiresAt <= s.Time })
}

// dropDecidedReservations drops the reservations of the merge requests that batch decides.
func (s draftState) dropDecidedReservations(batch *MergeBatch) {
	for _, outcome := range batch.Outcomes {
		s.dropReservations(func(reservation Reservation) bool { return reservation.Holder == outcome.RequestID })
	}
}

func (s draftState) dropReservations(matches func(Reservation) bool) {
	if slices.ContainsFunc(s.Reservations, matches) {
		s.Reservations = copyWithout(s.Reservations, matches)
	}
}
