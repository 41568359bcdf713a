package repolog

import (
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxTrustedUploadAge bounds, in both directions, the distance from the current time at which a timestamp
// shows that an upload follows a restart: the store's clock may have stepped back then.
const maxTrustedUploadAge = 5 * time.Second

// possibleRestart is the end of a period in which the store may have restarted.
type possibleRestart struct {
	// storeTime is recordedAt on the store's clock.
	recordedAt, storeTime time.Time
	// firstAbsentSlot is the first slot that a later request showed to be absent, or 0.
	firstAbsentSlot atomic.Uint64
}

// precedesAnchor reports whether the slot of anchor, which may be nil, was written after the restart.
func (p *possibleRestart) precedesAnchor(anchor *repostate.Position) bool {
	firstAbsentSlot := p.firstAbsentSlot.Load()
	return anchor != nil && firstAbsentSlot > 0 && anchor.Slot >= firstAbsentSlot
}

// recordPossibleRestart is called at the end of each period in which the store may have restarted.
func (r *Reader) recordPossibleRestart() {
	r.lastRestart.Store(&possibleRestart{recordedAt: time.Now(), storeTime: r.client.options.ReadWallClock()})
}

// MayPrecedeRestart allows for the whole seconds of listings.
func (g writeGuard) MayPrecedeRestart(storedAt time.Time, anchor *repostate.Position) bool {
	restart := g.reader.lastRestart.Load()
	return restart != nil && (restart.storeTime.Sub(storedAt) >= time.Second ||
		g.reader.ReadWallClock().Sub(storedAt).Abs() > maxTrustedUploadAge && !restart.precedesAnchor(anchor))
}
