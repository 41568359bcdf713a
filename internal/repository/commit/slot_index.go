package commit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSearchedAge is the age of the slot at which a search ends. The margin covers the clock skew between two writers.
const maxSearchedAge = RequestLifetime + time.Minute

// maxSearchBatchSize keeps the concurrent reads of a search at about half of S3's rate for one prefix.
const maxSearchBatchSize = 192

// slotIndex caches 8-byte IDs of the accepted operations in the slots of the last maxSearchedAge.
// A search reads the slots that it lacks.
type slotIndex struct {
	log       *repolog.Log
	appendIDs func([]uint64, *repostate.Operation) []uint64
	// loadPermit keeps concurrent searches from reading the same slots.
	loadPermit *semaphore.Weighted

	mutex sync.RWMutex
	// entries is ordered by slot.
	entries []slotIndexEntry
}

type slotIndexEntry struct {
	slot uint64
	time time.Time
	// acceptedIDs is sorted.
	acceptedIDs []uint64
}

// slotQuery selects the slots that have one of ids, follow afterSlot, and have no timestamp before cutoff.
type slotQuery struct {
	ids       []uint64
	afterSlot uint64
	cutoff    time.Time
}

func newSlotIndex(log *repolog.Log, appendIDs func([]uint64, *repostate.Operation) []uint64) *slotIndex {
	return &slotIndex{log: log, appendIDs: appendIDs, loadPermit: semaphore.NewWeighted(1)}
}

func (x *slotIndex) findEntryLocked(slot uint64) (index int, found bool) {
	return slices.BinarySearchFunc(x.entries, slot, func(entry slotIndexEntry, slot uint64) int { return cmp.Compare(entry.slot, slot) })
}

func (x *slotIndex) hasSlot(slot uint64) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, found := x.findEntryLocked(slot)
	return found
}

func (x *slotIndex) addRecord(record *repostate.SlotRecord) {
	entry := slotIndexEntry{slot: record.Slot, time: getRecordTime(x.log, record)}
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() {
			entry.acceptedIDs = x.appendIDs(entry.acceptedIDs, decision.Operation)
		}
	}
	slices.Sort(entry.acceptedIDs)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if index, found := x.findEntryLocked(record.Slot); !found {
		x.entries = slices.Insert(x.entries, index, entry)
	}
}

// evictEntries keeps one entry from before cutoff, at which searches end without a store request.
func (x *slotIndex) evictEntries(cutoff time.Time) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.entries) > 1 && x.entries[1].time.Before(cutoff) {
		x.entries[0], x.entries = slotIndexEntry{}, x.entries[1:]
	}
}

// scanEntries searches backward from lastSlot. It returns the first slot
// that matches query, or else the first slot that the index lacks, or neither.
func (x *slotIndex) scanEntries(query slotQuery, lastSlot uint64) (acceptedSlot, missingSlot uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	index, _ := x.findEntryLocked(lastSlot)
	for slot := lastSlot; slot > query.afterSlot; slot, index = slot-1, index-1 {
		switch {
		case index < 0 || index == len(x.entries):
			return 0, slot
		case x.entries[index].slot >= slot && x.log.StoreClock.IsBefore(x.entries[index].time, query.cutoff):
			return 0, 0
		case x.entries[index].slot != slot:
			return 0, slot
		}
		for _, id := range query.ids {
			if _, found := slices.BinarySearch(x.entries[index].acceptedIDs, id); found {
				return slot, 0
			}
		}
	}
	return 0, 0
}

// findSlot is scanEntries, but reads the slots that the index lacks.
func (x *slotIndex) findSlot(ctx context.Context, query slotQuery, lastSlot uint64) (uint64, error) {
	for batchSize := uint64(1); ; batchSize = min(4*batchSize, maxSearchBatchSize) {
		acceptedSlot, missingSlot := x.scanEntries(query, lastSlot)
		if missingSlot == 0 {
			return acceptedSlot, nil
		}
		lastSlot = missingSlot
		if err := x.loadSlots(ctx, lastSlot-min(lastSlot-query.afterSlot, batchSize)+1, lastSlot); err != nil {
			return 0, err
		}
	}
}

func (x *slotIndex) loadSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
	if err := x.loadPermit.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer x.loadPermit.Release(1)
	var reads errgroup.Group
	for slot := firstSlot; slot <= lastSlot; slot++ {
		if x.hasSlot(slot) {
			continue
		}
		reads.Go(func() error {
			for record, err := range x.log.History.ReadRecords(ctx, slot, slot) { // Unlike ReadRecord, it reports an absent slot as damage.
				if err != nil {
					return err
				}
				x.addRecord(record)
			}
			return nil
		})
	}
	return reads.Wait()
}
