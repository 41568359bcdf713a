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
	sentAt      time.Time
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
	baseline := w.newBaseline(current.Head + cooperativeWindow - w.client.options.Tuning.PacedRecentSlotCount)
	if w.baseline.CompareAndSwap(previous, baseline) {
		w.client.process.StartTask(func(ctx context.Context) { w.readBaseline(ctx, baseline) })
	}
}

// newBaseline precedes its listing.
func (w *Writer) newBaseline(firstExpiry uint64) *baselineListing {
	return &baselineListing{firstExpiry: firstExpiry, sentAt: time.Now(), mayHaveRestarted: w.guard.WatchRestart()}
}

// watchListing precedes a listing of expiries in shard 0 that the commit policy has chosen. The returned function
// takes each of its pages. A sole page becomes the baseline, unless a usable one is older and so covers more uploads.
func (w *Writer) watchListing(expiries commitpolicy.ExpiryRange) (handlePage func(objstore.ListPage)) {
	baseline, isCandidate := w.newBaseline(expiries.Expiry), expiries.IncludesLater && w.usesBaselines()
	return func(page objstore.ListPage) {
		if previous := w.baseline.Load(); isCandidate && !previous.isUsable() {
			if baseline.recordPage(page); baseline.isUsable() {
				w.baseline.CompareAndSwap(previous, baseline)
			}
		}
		isCandidate = false
	}
}

// usesBaselines is false if the store's profile requires or allows no such proof.
func (w *Writer) usesBaselines() bool {
	profile := w.store.GetProfile()
	return profile.MayLoseWrites && !profile.MayOmitKeys
}

// needsBaseline is false if current suggests a quiet log or an active combiner.
func (w *Writer) needsBaseline(current Position) bool {
	tuning := w.client.options.Tuning
	switch {
	case !w.usesBaselines(), w.client.options.Strategy != Cooperative, w.client.process.IsStoreOverloaded():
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
	if err == nil {
		baseline.recordPage(page)
	}
}

// recordPage takes the first page of the listing, and ignores a truncated one.
func (b *baselineListing) recordPage(page objstore.ListPage) {
	if page.NextPageToken != "" {
		return
	}
	listedIDs := map[repostate.UploadID]bool{}
	for _, info := range page.Objects {
		if upload, isUpload := keys.ParseUploadKey(info.Key); isUpload {
			listedIDs[repostate.UploadID(upload.Hash[:])] = true
		}
	}
	b.listedIDs.Store(&listedIDs)
}

// isUsable reports whether b, which may be nil, is complete and the store has run since it was sent.
func (b *baselineListing) isUsable() bool {
	return b != nil && b.listedIDs.Load() != nil && !b.mayHaveRestarted()
}

// listFirstUploads returns up to maxCount uploads of expiries in shard 0. Many instances send it at once, so hedges would double a queue of listings.
func (w *Writer) listFirstUploads(ctx context.Context, expiries commitpolicy.ExpiryRange, maxCount int) (objstore.ListPage, error) {
	query := newUploadsQueries(w.name, []commitpolicy.ExpiryRange{expiries}, false)[0]
	query.MaxKeys = maxCount
	return w.store.List(objstore.DisableHedging(ctx), query)
}

// followsBaseline reports whether all content of operation was stored after the baselineListing, and the store has run since.
// That excludes content under other keys, and an upload above maxVerifiedUploadSize, whose parts may precede the listing.
// It also excludes an upload from an earlier listing: the baseline may lack that one because a restart has lost it.
func (w *Writer) followsBaseline(listed listedUpload, operation *repostate.Operation) bool {
	baseline := w.baseline.Load()
	if !baseline.isUsable() || !listed.hasPack || operation.AddLFSObjects != nil || listed.size > maxVerifiedUploadSize || listed.listedAt.Before(baseline.sentAt) {
		return false
	}
	return listed.shard == 0 && listed.window.Expiry >= baseline.firstExpiry && !(*baseline.listedIDs.Load())[listed.window.ID]
}
