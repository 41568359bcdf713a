package repolog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// The index holds recentPushesPerRef for each ref, within these bounds. An
	// older object costs a search of the merged packs. See journal/high-rates.md.
	recentPushesPerRef                     = 20
	minRecentPushCount, maxRecentPushCount = 16 << 10, 112 << 10
	// maxRecentPushAge is well below the default grace period, so the uploads are still stored.
	maxRecentPushAge = 10 * time.Minute

	// A backfill reads backfillSlotCount skipped slots after missesPerBackfill misses, whose searches cost about as many reads.
	backfillSlotCount = logstore.MaxConcurrentReads
	missesPerBackfill = 4
	// maxGapCount bounds RecentPushes.gaps. A process that skips that often gains nothing from older slots.
	maxGapCount = 16
)

// slotGap is the slots after afterSlot and through last, which a checkpoint has skipped.
type slotGap struct {
	afterSlot uint64
	last      repostate.Position
	// lastSequence is the State.Sequence after last.
	lastSequence uint64
}

// RecentPushes keeps the index of the uploads of the last slots. It is safe for concurrent use.
type RecentPushes struct {
	runtime *logruntime.Runtime
	history *logstore.History

	mutex sync.Mutex
	index uploadindex.Index
	// lastSlot, resetSlot, maxCount and minTime are of the last applied record.
	lastSlot, resetSlot uint64
	maxCount            int
	minTime             repostate.Timestamp
	// appliedAt is when that record was applied, by the local clock.
	appliedAt time.Time
	// gaps is ordered oldest first. missCount restarts at each backfill and each new gap.
	gaps          []*slotGap
	missCount     int
	isBackfilling bool
}

// handleRecord takes the record that has led from previous to state.
func (r *RecentPushes) handleRecord(previous *repostate.State, record *repostate.SlotRecord, state *repostate.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.LastReset.Slot != r.resetSlot { // The indexed slots may be of the history that the Reset replaced, also the later ones.
		r.index, r.gaps, r.lastSlot, r.resetSlot = uploadindex.Index{}, nil, state.LastReset.Slot, state.LastReset.Slot
	}
	if previous.Slot > r.lastSlot {
		r.gaps, r.missCount = append(r.gaps[max(len(r.gaps)+1-maxGapCount, 0):], &slotGap{r.lastSlot, previous.GetPosition(), previous.Sequence}), 0
		r.index.MarkIncomplete(previous.Slot)
	}
	r.addRecordLocked(record, state.Sequence, state.Refs.Len())
}

func (r *RecentPushes) addRecordLocked(record *repostate.SlotRecord, lastSequence uint64, refCount int) {
	r.lastSlot, r.minTime = record.Slot, repostate.NewTimestamp(record.Time.ToTime().Add(-maxRecentPushAge))
	r.maxCount = min(max(recentPushesPerRef*refCount, minRecentPushCount), maxRecentPushCount)
	r.appliedAt = time.Now()
	r.addUploadsLocked(record, lastSequence)
	r.index.RemoveOldest(r.maxCount, r.minTime)
}

// getIndexLocked first empties the index of a log that has had no record for maxRecentPushAge.
func (r *RecentPushes) getIndexLocked() *uploadindex.Index {
	if time.Since(r.appliedAt) > maxRecentPushAge {
		r.index, r.gaps = uploadindex.Index{}, nil
	}
	return &r.index
}

// addUploadsLocked takes the State.Sequence after record, and returns that before it.
func (r *RecentPushes) addUploadsLocked(record *repostate.SlotRecord, lastSequence uint64) (previousSequence uint64) {
	previousSequence = lastSequence
	for index := range record.Decisions {
		if record.Decisions[index].Verdict.IsAccepted() {
			previousSequence--
		}
	}
	sequence := previousSequence
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			continue
		}
		sequence++
		if operation := decision.Operation; operation.Pack != nil && operation.Push != nil && len(operation.Push.Updates) > 0 {
			r.index.AddUpload(operation.Pack, uploadindex.Push{
				Slot: record.Slot, Sequence: sequence, Time: record.Time, OldKey: storedpack.GetKey(&operation.Push.Updates[0].Old),
			})
		}
	}
	return previousSequence
}

// GetUploads returns the index for requests on state, which must come from this Log. It does no I/O.
func (r *RecentPushes) GetUploads(state *repostate.State) *uploadindex.View {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.LastReset.Slot != r.resetSlot {
		return new(uploadindex.Index).NewView(state)
	}
	return r.getIndexLocked().NewView(state)
}

// CountPushes returns the number of indexed uploads.
func (r *RecentPushes) CountPushes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getIndexLocked().CountUploads()
}

// GetMemorySize returns an estimate in bytes.
func (r *RecentPushes) GetMemorySize() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getIndexLocked().GetMemorySize()
}

// ReportMiss records that a request on state searches the merged packs for a commit that the index lacks. It may start a
// backfill, for which nothing waits. So only a process that keeps missing, and now follows the log, reads older slots.
func (r *RecentPushes) ReportMiss(state *repostate.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.missCount++; r.missCount < missesPerBackfill || r.isBackfilling || len(r.gaps) == 0 {
		return
	}
	gap := r.gaps[len(r.gaps)-1]
	gap.afterSlot = max(gap.afterSlot, state.ValidationFloor)
	firstSlot, lastSlot := max(gap.afterSlot, gap.last.Slot-min(gap.last.Slot, backfillSlotCount))+1, gap.last.Slot
	r.missCount, r.isBackfilling = 0, true
	r.runtime.StartTask(func(ctx context.Context) {
		isUseful := firstSlot <= lastSlot
		for record, err := range r.history.ReadRecordsBackward(ctx, firstSlot, lastSlot) {
			if isUseful = err == nil && r.addSkippedRecord(gap, record); !isUseful {
				break
			}
		}
		r.endBackfill(gap, isUseful)
	})
}

// addSkippedRecord adds the uploads of the last slot of gap, and reports whether an earlier slot may be useful. The
// hash shows that record is an ancestor of the applied state, and not of a history that has reused its slot number.
func (r *RecentPushes) addSkippedRecord(gap *slotGap, record *repostate.SlotRecord) bool {
	position := record.GetPosition()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if position != gap.last || !slices.Contains(r.gaps, gap) || record.Time < r.minTime || r.index.IsFull(r.maxCount) {
		return false
	}
	gap.lastSequence = r.addUploadsLocked(record, gap.lastSequence)
	gap.last = repostate.Position{Slot: record.Slot - 1, Hash: record.PredecessorHash}
	return gap.last.Slot > gap.afterSlot
}

func (r *RecentPushes) endBackfill(gap *slotGap, keepsGap bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gaps, r.isBackfilling = slices.DeleteFunc(r.gaps, func(known *slotGap) bool { return known == gap && !keepsGap }), false
}
