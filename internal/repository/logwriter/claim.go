package logwriter

import (
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// On a store that may overwrite a slot, the first pushes of a burst wait for the read-back of an empty slot that claims
// the combiner's role. So an instance starts its policy before it has stored an upload. See journal/exclusive-periods.md.

// pushSigns records the requests that may be among the first of a burst. Its times are nil until the first such request.
type pushSigns struct {
	// coldPushAt is commitpolicy.Log.ColdPushAt.
	coldPushAt atomic.Pointer[time.Time]
	// advertisedAt is the time of the last call of ExpectPush that started the policy.
	advertisedAt atomic.Pointer[time.Time]
}

func loadTime(pointer *atomic.Pointer[time.Time]) time.Time {
	if instant := pointer.Load(); instant != nil {
		return *instant
	}
	return time.Time{}
}

// usesExclusivePeriods returns commitpolicy.Observation.UsesExclusivePeriods.
func (w *Writer) usesExclusivePeriods() bool {
	return w.store.GetProfile().MayOverwrite && w.client.options.Strategy == Cooperative && !w.client.options.IsShortLived
}

// ExpectPush follows the sync for the advertisement of a push. If the instance was cold moments ago and has
// already served another request, a burst has probably reached a cold fleet, whose first uploads are two round trips away.
// The client may send no push, so the log of an earlier format version gets no claim, which its release could not read.
// confirmAccess, if not nil, precedes a claim, and its error prevents it.
func (w *Writer) ExpectPush(confirmAccess func() error) {
	current, _ := w.log.WatchPosition()
	wasCold := w.client.toRoundTrips(time.Since(current.LoadedAt)) < w.client.options.Tuning.MaxBusyViewAge
	mayClaim := w.usesExclusivePeriods() && current.State.Status == repostate.Active && !current.State.IsReadableByVersion3()
	if mayClaim && wasCold && !current.ReadAt.IsZero() && (confirmAccess == nil || confirmAccess() == nil) {
		w.signs.advertisedAt.Store(new(time.Now()))
		w.startClaim()
	}
}

// startClaim lets the policy decide whether to claim the combiner's role.
func (w *Writer) startClaim() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startCommitterLocked()
}

// hasJustAdvertised reports whether ExpectPush has started the policy within the last round trip.
func (w *Writer) hasJustAdvertised() bool {
	return w.client.toRoundTrips(time.Since(loadTime(&w.signs.advertisedAt))) < 1
}

// isSmallPush reports whether p is a push whose upload takes about one round trip.
func (p *pendingUpload) isSmallPush() bool {
	operation := p.proposal.Operation
	return operation.Push != nil && p.manifestSize <= maxSmallManifestSize && (operation.Pack == nil || operation.Pack.Size <= maxShardedSize)
}
