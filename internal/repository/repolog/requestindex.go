package repolog

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxSearchedAge is the age of the slot at which a search ends. The margin covers the clock skew between two writers.
const maxSearchedAge = RequestLifetime + time.Minute

// maxSearchBatchSize keeps the concurrent reads of a search at about half of S3's rate for one prefix.
const maxSearchBatchSize = 192

// requestIndex caches the IDs of the accepted requests in the slots of the last maxSearchedAge, at 8 bytes each.
// It lacks the slots that a checkpoint has skipped, until a search reads them.
type requestIndex struct {
	reader *Reader
	// loadPermit keeps concurrent searches from reading the same slots.
	loadPermit *semaphore.Weighted
	// former is nil unless the repository was renamed recently. loadPermit guards its fields.
	former atomic.Pointer[formerRequests]

	mutex sync.RWMutex
	// entries is ordered by slot.
	entries []requestIndexEntry
}

type requestIndexEntry struct {
	slot uint64
	time time.Time
	// acceptedIDs is sorted, and includes those of appendRepetitionIDs and appendRefChangeIDs.
	acceptedIDs []repostate.RequestID
}

func newRequestIndex(reader *Reader) *requestIndex {
	return &requestIndex{reader: reader, loadPermit: semaphore.NewWeighted(1)}
}

func (x *requestIndex) findEntryLocked(slot uint64) (index int, found bool) {
	return slices.BinarySearchFunc(x.entries, slot, func(entry requestIndexEntry, slot uint64) int { return cmp.Compare(entry.slot, slot) })
}

func (x *requestIndex) hasSlot(slot uint64) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	_, found := x.findEntryLocked(slot)
	return found
}

func (x *requestIndex) addRecord(record *repostate.Record) {
	entry := requestIndexEntry{slot: record.Slot, time: record.Time.ToTime()}
	for _, decision := range record.Decisions {
		if id := decision.Operation.RequestID; id != 0 && decision.Verdict.IsAccepted() {
			entry.acceptedIDs = append(entry.acceptedIDs, id)
		}
		if decision.Verdict.IsAccepted() {
			entry.acceptedIDs = appendRefChangeIDs(appendRepetitionIDs(entry.acceptedIDs, decision.Operation), decision.Operation)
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
func (x *requestIndex) evictEntries(cutoff time.Time) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.entries) > 1 && x.entries[1].time.Before(cutoff) {
		x.entries[0], x.entries = requestIndexEntry{}, x.entries[1:]
	}
}

// scanEntries searches backward from lastSlot, until a slot from before cutoff. It returns
// the slot that accepted id, or else the first slot that the index lacks, or neither.
func (x *requestIndex) scanEntries(id repostate.RequestID, lastSlot uint64, cutoff time.Time) (acceptedSlot, missingSlot uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	index, _ := x.findEntryLocked(lastSlot)
	for slot := lastSlot; slot > 0; slot, index = slot-1, index-1 {
		switch {
		case index < 0 || index == len(x.entries):
			return 0, slot
		case x.entries[index].slot >= slot && x.entries[index].time.Before(cutoff):
			return 0, 0
		case x.entries[index].slot != slot:
			return 0, slot
		}
		if _, found := slices.BinarySearch(x.entries[index].acceptedIDs, id); found {
			return slot, 0
		}
	}
	return 0, 0
}

// findAcceptedSlot is scanEntries, but reads the slots that the index lacks.
func (x *requestIndex) findAcceptedSlot(ctx context.Context, id repostate.RequestID, lastSlot uint64, cutoff time.Time) (uint64, error) {
	for batchSize := uint64(1); ; batchSize = min(4*batchSize, maxSearchBatchSize) {
		acceptedSlot, missingSlot := x.scanEntries(id, lastSlot, cutoff)
		if missingSlot == 0 {
			return acceptedSlot, nil
		}
		lastSlot = missingSlot
		if err := x.loadSlots(ctx, lastSlot-min(lastSlot, batchSize)+1, lastSlot); err != nil {
			return 0, err
		}
	}
}

func (x *requestIndex) loadSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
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
			record, err := x.reader.ReadRecord(ctx, slot)
			if err == nil {
				x.addRecord(record)
			}
			return reportGap(err)
		})
	}
	return reads.Wait()
}
