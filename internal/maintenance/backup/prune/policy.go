package prune

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
)

// Policy selects the snapshots to keep: the newest, and each that any field selects.
// It reads no clock, so a backup whose snapshots have stopped does not expire.
type Policy struct {
	// KeepLast selects that many of the newest snapshots.
	KeepLast int
	// KeepWithin selects those that began at most that long before the newest.
	KeepWithin time.Duration
	// KeepDaily selects the last snapshot of each of that many days, in UTC, that have one.
	KeepDaily int
}

// splitSnapshots divides snapshots, which are ordered oldest first, and keeps that order.
func (p Policy) splitSnapshots(snapshots []archive.Snapshot) (kept, removed []archive.Snapshot) {
	newestIndex, isKeptDay := len(snapshots)-1, make(map[string]bool)
	for index, snapshot := range slices.Backward(snapshots) {
		day := snapshot.StartedAt.UTC().Format(time.DateOnly)
		isDaily := !snapshot.IsUnreadable && !isKeptDay[day] && len(isKeptDay) < p.KeepDaily
		if isDaily {
			isKeptDay[day] = true
		}
		isRecent := p.KeepWithin > 0 && snapshots[newestIndex].StartedAt.Sub(snapshot.StartedAt) <= p.KeepWithin
		if index == newestIndex || !snapshot.IsUnreadable && (len(kept) < p.KeepLast || isRecent || isDaily) {
			kept = append(kept, snapshot)
		} else {
			removed = append(removed, snapshot)
		}
	}
	slices.Reverse(kept)
	slices.Reverse(removed)
	return kept, removed
}
