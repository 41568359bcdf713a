// Package logstore reads the stored objects of a log: slots, listings, checkpoints, ref tables and the tail.
// It does not know where the log ends; package logreader does.
package logstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Store reads the objects of one log by their keys. It has no knowledge of the log's state.
type Store struct {
	Name    reponame.Name
	Bucket  objstore.Store
	Frames  FrameCache
	runtime *logruntime.Runtime
	// reads merges concurrent reads of objects that are known to exist.
	reads singleflight.Group
	// unreadableKeys holds the keys of the checkpoints during startDamageConfirmation.
	unreadableKeys sync.Map
}

// New returns the Store of the log of name in bucket.
func New(runtime *logruntime.Runtime, bucket objstore.Store, name reponame.Name) *Store {
	return &Store{Name: name, Bucket: bucket, runtime: runtime}
}

// ErrGap reports an absent slot that a later one follows.
var ErrGap = fmt.Errorf("log is %w, a slot before the newest is missing (see 'packlog repair --help')", repostate.ErrDamaged)

// ReportGap turns the absence of a slot before the head into a report of damage.
func ReportGap(err error) error {
	if errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("%w: %v", ErrGap, err) //nolint:errorlint // It must not read as "absent".
	}
	return err
}

// ReadFrame returns the stored bytes of slot.
func (s *Store) ReadFrame(ctx context.Context, slot uint64) ([]byte, error) {
	return s.Bucket.Get(ctx, keys.GetSlotKey(s.Name, slot), objstore.Range{})
}

// WrapSlotError names slot in err, which may be nil.
func (s *Store) WrapSlotError(slot uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read slot %d of %s: %w", slot, s.Name, err)
}

// readStoredRecord is ReadRecord for a slot that must exist, without substitution.
func (s *Store) readStoredRecord(ctx context.Context, slot uint64) (record *repostate.SlotRecord, _ error) {
	frame, err := s.ReadFrame(ctx, slot)
	if err == nil {
		record, err = repostate.DecodeRecord(frame, slot)
	}
	return record, ReportGap(s.WrapSlotError(slot, err))
}

// ReadResetRecord reads a slot that must hold a Reset.
func (s *Store) ReadResetRecord(ctx context.Context, slot uint64) (*repostate.SlotRecord, error) {
	record, err := s.readStoredRecord(ctx, slot)
	if err == nil && record.GetReset() == nil {
		err = s.WrapSlotError(slot, fmt.Errorf("%w: a later slot expects a reset in it", repostate.ErrDamaged))
	}
	return record, err
}

// maxTableLoadSize stands for a larger ref table, whose blocks are loaded on demand.
const maxTableLoadSize = 1 << 20

// EstimateLoadSize returns the size of the largest of the newest checkpoints, ref tables and slots. Concurrent calls share one listing.
func (s *Store) EstimateLoadSize() (int64, error) {
	prefix := keys.GetPrefix(keys.LogRoot, s.Name)
	size, err, _ := s.reads.Do(prefix, func() (any, error) { return s.findLargestObjectSize(s.runtime.GetContext(), prefix) })
	if err != nil {
		return 0, fmt.Errorf("list log of %s: %w", s.Name, err)
	}
	return size.(int64), nil
}

func (s *Store) findLargestObjectSize(ctx context.Context, prefix string) (size int64, _ error) {
	page, err := s.Bucket.List(ctx, objstore.ListQuery{Prefix: prefix, MaxKeys: ListingPageSize})
	for _, info := range page.Objects {
		if _, isTable := keys.ParseRefTableKey(info.Key); isTable {
			info.Size = min(info.Size, maxTableLoadSize)
		}
		size = max(size, info.Size)
	}
	return size, err
}

// SlotTime is the modification time of a slot, on the store's clock.
type SlotTime struct {
	Slot       uint64
	ModifiedAt time.Time
}

// ListSlotTimes yields the slots from lastSlot backward. It may omit some.
func (s *Store) ListSlotTimes(ctx context.Context, lastSlot uint64) iter.Seq2[SlotTime, error] {
	query := objstore.ListQuery{Prefix: keys.GetSlotsPrefix(s.Name), StartAfter: keys.GetSlotKey(s.Name, lastSlot+1)}
	return func(yield func(SlotTime, error) bool) {
		for info, err := range objstore.ListAll(ctx, s.Bucket, query) {
			if slot, isSlot := keys.ParseSlotKey(info.Key); (isSlot || err != nil) && !yield(SlotTime{slot, info.ModifiedAt}, err) {
				return
			}
		}
	}
}

// IsSlotAbsent reports whether the store answers that slot does not exist.
func (s *Store) IsSlotAbsent(ctx context.Context, slot uint64) bool {
	_, err := s.Bucket.Get(ctx, keys.GetSlotKey(s.Name, slot), objstore.Range{Length: 1})
	return errors.Is(err, objstore.ErrNotFound)
}
