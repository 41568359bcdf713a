package logreader

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// SharingPeriod is how long slots have a tail after several instances wrote the log. Later, few
// readers are behind, and its write would cost more than the reads that it saves.
const SharingPeriod = time.Minute

// Position is how far a Reader has read the log at one instant, and what it knows about the head.
type Position struct {
	State *repostate.State
	// Head is the newest slot that is known to exist. It is not before State.Slot.
	Head uint64
	// FreshAt is an instant at which no slot after head existed.
	FreshAt time.Time
	// listedAt is when the last listing was sent that showed a slot. It may have omitted later ones.
	listedAt time.Time
	// LoadedAt is when the Reader applied its first slot or checkpoint.
	LoadedAt time.Time
	// FirstAbsentSlot is the first slot that the Reader knew to be absent, or 0.
	FirstAbsentSlot uint64
	// headAbsentAt is an instant at which head did not exist yet.
	headAbsentAt time.Time
	// WrittenAt estimates, on the local clock, when State.Slot was written.
	WrittenAt time.Time
	// SlotInterval is the interval that the record of State.Slot states, if that was read.
	SlotInterval time.Duration
	// pushReadAt is when a push last asked for a fresh state, and ReadAt when any other request did. FetchAt also omits the earlier pushes.
	ReadAt, FetchAt, pushReadAt time.Time
	// decisionCount counts the applied decisions, and decays exponentially with the time constant decisionCountPeriod.
	decisionCount float64
	// SharedAt is the time of the last applied slot for which IsSharedLog was true.
	SharedAt time.Time
	// pushAt is when a request of a push last arrived.
	pushAt time.Time
	// creationAt is the time of the last Cursor.AssumeAbsence.
	creationAt time.Time
	// floorRaisedAt is when a state with a higher floor last replaced another state.
	floorRaisedAt time.Time
}

func (p *Position) raiseHead(slot uint64) {
	if slot > p.Head {
		p.Head, p.headAbsentAt = slot, p.FreshAt
	}
}

// hasRecentHead reports whether head was probably the newest slot within maxAge. A paced slot was that when it was written.
func (p *Position) hasRecentHead(maxAge time.Duration) bool {
	return time.Since(p.FreshAt) < maxAge || time.Since(p.listedAt) < maxAge || p.IsPaced() && time.Since(p.WrittenAt) < maxAge
}

// GetLastContactTime returns an instant after which the store has answered a request on the log.
func (p *Position) GetLastContactTime() time.Time {
	if p.WrittenAt.After(p.FreshAt) {
		return p.WrittenAt
	}
	return p.FreshAt
}

// isCurrentSince reports whether state holds every slot that was created up to instant.
func (p *Position) isCurrentSince(instant time.Time) bool {
	return p.Head == p.State.Slot && p.FreshAt.After(instant)
}

// IsPaced reports whether the last applied slot states an interval.
func (p *Position) IsPaced() bool { return p.SlotInterval > 0 }

// getMaxBaseAge allows an old base only in a burst that no collector has fenced, because
// a fence is likely to pass such a base. See journal/commit-policy.md.
func (p *Position) getMaxBaseAge() logruntime.RoundTrips {
	if p.State.Combining && time.Since(p.floorRaisedAt) > time.Minute {
		return logwriter.MaxBurstBaseAge
	}
	return logruntime.MaxBaseAge
}

// CountDueSlots returns the number of slots that a pacing combiner has probably written after the state's. Once
// the next one is an interval late, it counts from the last sync, or the probes during a stall would exceed the store's rate.
func (p *Position) CountDueSlots() int {
	quietTime := p.FreshAt.Sub(p.WrittenAt)
	excludedTime := max(0, min(2*(quietTime-p.SlotInterval), quietTime))
	return int((time.Since(p.WrittenAt) - excludedTime) / p.SlotInterval)
}

// ExpectsTail reports whether a slot that followed the last sync at once would have a tail.
func (p *Position) ExpectsTail() bool {
	quietTime := p.FreshAt.Sub(p.WrittenAt)
	return p.State.Combining && quietTime < SharingPeriod || p.State.Time.ToTime().Add(max(quietTime, 0)).Sub(p.SharedAt) < SharingPeriod
}

// IsSharedLog reports whether record and the stamp of the slot before it show that pushes reach several instances.
func IsSharedLog(previous repostate.Stamp, record *repostate.SlotRecord) bool {
	hasPush := slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return decision.Operation.Push != nil })
	return record.Combining || hasPush && record.WriterID != previous.WriterID && record.Time.ToTime().Sub(previous.Time.ToTime()) < SharingPeriod
}
