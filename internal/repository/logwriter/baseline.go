package logwriter

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// No upload at the start of a burst has an anchor that shows it to follow the last restart of the store, so a combiner would read
// and hash each one. A baseline is a listing that precedes those uploads. One that it lacks was stored later, and is
// intact unless the store has restarted since. See journal/baseline-listing.md.

// baselineListing is one page of the uploads in shard 0, from firstExpiry on.
type baselineListing struct {
	firstExpiry uint64
	// mayHaveRestarted covers the time since the listing was sent.
	mayHaveRestarted func() bool
	// listedIDs is nil unless the listing has succeeded, and is complete.
	listedIDs atomic.Pointer[map[repostate.UploadID]bool]
}

// ExpectUpload starts a baselineListing, if the pack that has just arrived may be among the first of a burst.
// With exclusive periods it prepares a claim instead, whose read-back leaves time to hash those uploads.
func (w *Writer) ExpectUpload() {
	current, _ := w.log.WatchPosition()
	if w.usesExclusivePeriods() {
		if current.State.Slot == 0 {
			w.signs.coldPushAt.Store(new(time.Now()))
		}
		return
	}
	previous := w.baseline.Load()
	if !w.needsBaseline(current) || previous != nil && !previous.mayHaveRestarted() {
		return
	}
	baseline := &baselineListing{firstExpiry: current.Head + cooperativeWindow - w.client.options.Tuning.PacedRecentSlotCount, mayHaveRestarted: w.guard.WatchRestart()}
	if w.baseline.CompareAndSwap(previous, baseline) {
		w.client.process.StartTask(func(ctx context.Context) { w.readBaseline(ctx, baseline) })
	}
}

// needsBaseline is false if the store's profile requires or allows no such proof, and if current suggests a quiet log or an active combiner.
func (w *Writer) needsBaseline(current Position) bool {
	profile, tuning := w.store.GetProfile(), w.client.options.Tuning
	switch {
	case !profile.MayLoseWrites, profile.MayOmitKeys, w.client.options.Strategy != Cooperative, w.client.process.IsStoreOverloaded():
		return false
	case current.State.Slot == 0:
		return true
	case w.IsOwnSlot(current.State.Stamp), current.State.Combining && w.client.toRoundTrips(current.FreshAt.Sub(current.WrittenAt)) < tuning.FollowedAge:
		return false
	default:
		return w.client.toRoundTrips(time.Since(current.FetchAt)) < tuning.MaxViewAge
	}
}

// readBaseline ignores a failure, after which uploads are hashed.
func (w *Writer) readBaseline(ctx context.Context, baseline *baselineListing) {
	page, err := w.listFirstUploads(ctx, commitpolicy.ExpiryRange{Expiry: baseline.firstExpiry, IncludesLater: true}, w.client.options.Tuning.RankedCount)
	if err != nil || page.NextPageToken != "" {
		return
	}
	listedIDs := map[repostate.UploadID]bool{}
	for _, info := range page.Objects {
		if upload, isUpload := keys.ParseUploadKey(info.Key); isUpload {
			listedIDs[repostate.UploadID(upload.Hash[:])] = true
		}
	}
	baseline.listedIDs.Store(&listedIDs)
}

// listFirstUploads returns up to maxCount uploads of expiries in shard 0. Many instances send it at once, so hedges would double a queue of listings.
func (w *Writer) listFirstUploads(ctx context.Context, expiries commitpolicy.ExpiryRange, maxCount int) (objstore.ListPage, error) {
	query := newUploadsQueries(w.name, []commitpolicy.ExpiryRange{expiries}, false)[0]
	query.MaxKeys = maxCount
	return w.store.List(objstore.DisableHedging(ctx), query)
}

// followsBaseline reports whether all content of operation was stored after the baselineListing, and the store has run since.
// That excludes content under other keys, and an upload above maxVerifiedUploadSize, whose parts may precede the listing.
func (w *Writer) followsBaseline(listed listedUpload, operation *repostate.Operation) bool {
	baseline := w.baseline.Load()
	if baseline == nil || !listed.hasPack || operation.AddLFSObjects != nil || listed.size > maxVerifiedUploadSize {
		return false
	}
	isInRange, listedIDs := listed.shard == 0 && listed.window.Expiry >= baseline.firstExpiry, baseline.listedIDs.Load()
	return isInRange && listedIDs != nil && !(*listedIDs)[listed.window.ID] && !baseline.mayHaveRestarted()
}
