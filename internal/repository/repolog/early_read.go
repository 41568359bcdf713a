package repolog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// earlyProbeCount covers the first slots of a burst, which have no tail.
	earlyProbeCount = 2
	// earlyReadDelay saves the early reads if the listing and the copy arrive together.
	earlyReadDelay = 200 * time.Microsecond
	// maxEarlySlotCount is the number of listed slots that are read while the tail is in flight.
	maxEarlySlotCount = 3
)

// earlyReads starts the second round of a sync by listing at the first reply that names
// a slot, instead of at the last. The sync repeats any read that fails. See journal/log-tail.md.
type earlyReads struct {
	reader *Reader
	// known is the position at the start of the sync.
	known position
	// sendsProbes is set for a push, unless its Reader was idle: at moderate rates the tail is then usually far behind the head.
	sendsProbes bool
	isListed    atomic.Bool
}

func newEarlyReads(r *Reader, known position) *earlyReads {
	return &earlyReads{reader: r, known: known, sendsProbes: r.isUrgent(known) && (known.state.Slot == 0 || r.client.getAge(known.freshAt) <= maxProbeAge)}
}

// handleCopy receives the last slot of the latest checkpoint or of the tail, or 0.
func (e *earlyReads) handleCopy(lastSlot uint64) {
	r := e.reader
	if lastSlot == 0 || !e.sendsProbes {
		return
	}
	for offset := range uint64(earlyProbeCount) {
		r.client.startTask(func(ctx context.Context) {
			ctxtime.Sleep(ctx, earlyReadDelay)
			if e.isListed.Load() {
				return
			}
			// The read of the copy may have spanned an outage, and no slot must be applied on top of a lost one.
			r.suspectAfterSlowRequest(e.known.state, e.known.freshAt)
			if len(r.guard.listSuspects()) == 0 {
				_ = r.requestSlot(ctx, lastSlot+1+offset)
			}
		})
	}
}

// handleListing reads the listed slots after the checkpoint, if they are few and may have no tail.
func (e *earlyReads) handleListing(listing logListing) {
	e.isListed.Store(true)
	if e.known.state.Slot == 0 && !e.sendsProbes { // The latest checkpoint may cover them.
		return
	}
	r, lastKnownSlot := e.reader, e.known.state.Slot
	if names := listing.chooseCheckpoints(lastKnownSlot, listing.head); len(names) > 0 {
		lastKnownSlot = names[len(names)-1].Slot
	}
	if !e.known.expectsTail() && listing.head <= lastKnownSlot+maxEarlySlotCount {
		r.client.startTask(func(ctx context.Context) {
			ctxtime.Sleep(ctx, earlyReadDelay)
			_ = r.fetchExistingSlots(ctx, lastKnownSlot+1, listing.head)
		})
	}
}
