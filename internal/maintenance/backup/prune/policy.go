package prune

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/objstore"
)

// Policy selects the snapshots to keep: the newest, and each that any field selects.
// Periods count back from a snapshot, so a backup whose snapshots have stopped does not expire.
type Policy struct {
	// KeepLast selects that many of the newest snapshots.
	KeepLast int
	// KeepWithin selects those that began at most that long before the newest.
	KeepWithin time.Duration
	// KeepDaily selects the last snapshot of each of that many days, in UTC, that have one.
	KeepDaily int
}

// splitSnapshots divides snapshots, which are ordered oldest first, and keeps that order. The clock of either store may have
// been wrong, so it applies the periods by each of them, and again without the snapshots whose time is after now.
// See journal/bugs/fast-store-clock-prunes-snapshots.md.
func (p Policy) splitSnapshots(snapshots []archive.Snapshot, now time.Time) (kept, removed []archive.Snapshot) {
	readable := slices.DeleteFunc(slices.Clone(snapshots), func(snapshot archive.Snapshot) bool { return snapshot.IsUnreadable })
	bySourceClock := slices.Clone(readable)
	for index, snapshot := range readable {
		bySourceClock[index].StartedAt = snapshot.StartedAt.Add(snapshot.SourceClockLead)
	}
	past := slices.DeleteFunc(slices.Clone(readable), func(snapshot archive.Snapshot) bool { return snapshot.StartedAt.Sub(now) > 2*objstore.MaxClockSkew })
	for index := 1; index < len(past); index++ { // A slow clock may have dated a snapshot before its predecessor.
		if previous := past[index-1].StartedAt; past[index].StartedAt.Before(previous) {
			past[index].StartedAt = previous
		}
	}
	isKept := make(map[uint64]bool)
	for _, snapshot := range slices.Concat(
		readable[max(0, len(readable)-p.KeepLast):], p.selectByPeriods(readable), p.selectByPeriods(bySourceClock), p.selectByPeriods(past),
	) {
		isKept[snapshot.Number] = true
	}
	for index, snapshot := range snapshots {
		if isKept[snapshot.Number] || index == len(snapshots)-1 {
			kept = append(kept, snapshot)
		} else {
			removed = append(removed, snapshot)
		}
	}
	return kept, removed
}

// selectByPeriods returns the snapshots that KeepWithin or KeepDaily selects, counted back from the last one.
func (p Policy) selectByPeriods(snapshots []archive.Snapshot) (selected []archive.Snapshot) {
	isKeptDay := make(map[string]bool)
	for _, snapshot := range slices.Backward(snapshots) {
		day := snapshot.StartedAt.UTC().Format(time.DateOnly)
		isDaily := !isKeptDay[day] && len(isKeptDay) < p.KeepDaily
		if isDaily {
			isKeptDay[day] = true
		}
		if isDaily || p.KeepWithin > 0 && snapshots[len(snapshots)-1].StartedAt.Sub(snapshot.StartedAt) <= p.KeepWithin {
			selected = append(selected, snapshot)
		}
	}
	return selected
}
