package repolog

import (
	"context"
	"iter"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Head is what a Reader knows about the end of the log at one instant.
type Head struct {
	// State is the last applied state, and Slot the newest slot that is known to exist.
	State *repostate.State
	Slot  uint64
	// FreshAt is an instant at which no later slot existed.
	FreshAt time.Time
}

// WatchHead returns the Head, and a channel that is closed at its next change.
func (r *Reader) WatchHead() (Head, <-chan struct{}) {
	current, changed := r.watchPosition()
	return Head{State: current.state, Slot: current.head, FreshAt: current.freshAt}, changed
}

// GetState returns the last applied state, which may be of any age.
func (r *Reader) GetState() *repostate.State { return r.getState() }

// ReadRecentHead returns a slot that exists and was the newest moments ago.
func (r *Reader) ReadRecentHead(ctx context.Context) (uint64, error) { return r.getRecentHead(ctx) }

// StartSync starts a sync whose first request follows the call, and does not wait for it.
func (r *Reader) StartSync() { r.scheduleRound() }

// GetRoundTrip returns the mean duration of a store request.
func (r *Reader) GetRoundTrip() time.Duration { return r.client.toDuration(1) }

// ReadWallClock calls Options.ReadWallClock.
func (r *Reader) ReadWallClock() time.Time { return r.client.options.ReadWallClock() }

// ConfirmRecord returns nil only if a verdict in record, which the caller has just read, may be sent to a client.
func (r *Reader) ConfirmRecord(ctx context.Context, record *repostate.Record) error {
	return r.confirmReplayedSlot(ctx, record)
}

// SetRecordHandler must precede the first read. handler receives each applied record in order, and must not call the Log.
func (l *Log) SetRecordHandler(handler func(*repostate.Record)) { l.recordHandler = handler }

// GetStoreClock returns Options.StoreClock.
func (r *Reader) GetStoreClock() *objstore.Clock { return r.client.options.StoreClock }

// SlotTime is the modification time of a slot, on the store's clock.
type SlotTime struct {
	Slot       uint64
	ModifiedAt time.Time
}

// ListSlotTimes yields the slots from lastSlot backward. It may omit some.
func (s *logStore) ListSlotTimes(ctx context.Context, lastSlot uint64) iter.Seq2[SlotTime, error] {
	query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(s.name), StartAfter: keys.GetSlotKey(s.name, lastSlot+1)}
	return func(yield func(SlotTime, error) bool) {
		for info, err := range objstore.ListAll(ctx, s.store, query) {
			if slot, isSlot := keys.ParseSlotKey(info.Key); (isSlot || err != nil) && !yield(SlotTime{slot, info.ModifiedAt}, err) {
				return
			}
		}
	}
}
