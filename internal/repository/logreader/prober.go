package logreader

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Prober gives a writer access to single slots of a Reader.
type Prober struct{ reader *Reader }

// NewProber returns the Prober of reader.
func NewProber(reader *Reader) *Prober { return &Prober{reader} }

// GetHead returns the newest known slot, and an instant at which no later one existed.
func (p *Prober) GetHead() (head uint64, freshAt time.Time) {
	current, _ := p.reader.WatchPosition()
	return current.Head, current.FreshAt
}

// HasSynced reports whether a sync has succeeded.
func (p *Prober) HasSynced() bool { return p.reader.rounds.completedRoundNumber.Load() > 0 }

// WithPosition calls use under the mutex that the Reader also holds when it calls its Listener.
func (p *Prober) WithPosition(use func(Position)) {
	p.reader.applied.withPosition(func(current *Position) { use(*current) })
}

// RequestSlot reads and applies slot, or returns objstore.ErrNotFound.
func (p *Prober) RequestSlot(ctx context.Context, slot uint64) error {
	return p.reader.fetcher.requestSlot(ctx, slot)
}

// PublishRecord applies a record whose slot a request of epoch has created.
// If the Reader has read another record in that slot, the store has replaced that one, and the log fails.
func (p *Prober) PublishRecord(record *repostate.SlotRecord, epoch logguard.Epoch) {
	if anchor, isCached := p.reader.history.FindAnchor(record.Slot); isCached && anchor != record.GetPosition() {
		_ = p.reader.applier.reportReplacedSlot(record.Slot) // Every later request returns it.
		return
	}
	p.reader.applied.publishRecord(record, epoch)
}

// ObserveHead records that head exists, and that no later slot did at freshAt, which may be zero.
func (p *Prober) ObserveHead(head uint64, freshAt time.Time) {
	p.reader.applied.observeHead(head, freshAt)
}

// StartLookAhead reads newer slots during an upload, so that the first slot attempt starts from a newer state.
func (p *Prober) StartLookAhead() {
	r := p.reader
	current, _ := r.applied.watchPosition()
	if !r.activity.needsSyncForUpload(current) || r.runtime.IsStoreOverloaded() {
		return
	}
	if current.Head > current.State.Slot { // The round in flight ends at that head.
		r.runtime.StartTask(func(ctx context.Context) { _ = r.fetcher.fetchSlot(ctx, current.Head+1) })
		r.rounds.joinAnyRound()
	} else if current.State.Slot > 0 && r.rounds.isSyncDue() { // Only a listing shows that a log is empty.
		r.runtime.StartTask(func(ctx context.Context) { // Beside a combiner, the upload's author will follow the log anyway.
			if reachedHead, err := r.fetcher.probeSlots(ctx, 1, 0, nil); !reachedHead && err == nil && !r.activity.HasActiveCombiner() {
				r.rounds.startBackgroundSync()
			}
		})
	}
}

// ProbeSlot applies slot if it exists. Its absence shows the head only if the slot before it exists.
func (p *Prober) ProbeSlot(ctx context.Context, slot uint64) error {
	r := p.reader
	known, _ := r.applied.watchPosition()
	fetchSlot, sentAt := r.fetcher.fetchSlot, time.Now()
	if known.IsPaced() {
		fetchSlot = r.fetcher.fetchExpectedSlot
	}
	if err := fetchSlot(ctx, slot); !errors.Is(err, objstore.ErrNotFound) {
		return err
	} else if slot <= known.Head {
		return cmp.Or(r.fetcher.checkHeadNotLost(ctx), logstore.ReportGap(err))
	}
	if current, _ := r.applied.watchPosition(); slot <= current.Head+1 {
		r.applied.observeHead(slot-1, sentAt)
	}
	return nil
}

// PublishReset applies a stored record that holds a Reset, without the slots before it.
func (p *Prober) PublishReset(record *repostate.SlotRecord) {
	p.reader.applied.publishCheckpoint(new(repostate.State).Apply(record).NewCheckpoint(0))
}
