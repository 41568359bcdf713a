package commit

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minFormerSlotCount is how many slots of former names are searched also for a push of a new commit, whose copy was at most rejected.
const minFormerSlotCount = 56

// freezeReadTimeout bounds the delay of a push if the store fails the reads of a former name.
const freezeReadTimeout = 2 * time.Second

// slotAddress is a slot in the log of any name.
type slotAddress struct {
	name reponame.Name
	slot uint64
}

// formerRequests is a backward scan of the logs of a repository's former names. A rename copies no request IDs.
// The loadPermit of Committer.requests guards its fields.
type formerRequests struct {
	// origin is the freeze of the last rename. next has the slot 0 once the scan has reached the creation of the repository.
	origin, next slotAddress
	slotCount    int
	oldestTime   time.Time
	// expectsDeletion means that the scan has passed a restore, and not yet its deletion.
	expectsDeletion bool
	verdictSlots    map[repostate.RequestID]*slotAddress
	// lastFreeze is where the scan entered the log of next. previousFreezes maps the slotAddress of a freeze to that of the rename before it.
	lastFreeze      slotAddress
	previousFreezes sync.Map
}

// replayCopyUnderFormerName is replayRequest for a copy of a push that was decided before the repository of state was renamed.
func (w *Write) replayCopyUnderFormerName(ctx context.Context, state *repostate.State, operation *repostate.Operation) (repolog.Result, error) {
	if isPush := operation.Push != nil || operation.Refusal != nil && operation.Refusal.Ref != ""; !isPush || state.RenamedFrom == "" {
		return repolog.Result{}, errNoEarlierCopy
	}
	address, err := w.findCopyUnderFormerName(ctx, state, operation.RequestID)
	var record *repostate.SlotRecord
	if address != nil {
		record, err = w.committer.openLog(address.name).History.ReadRecord(ctx, address.slot)
	}
	if err != nil {
		return repolog.Result{}, markOutcomeUnknown(err)
	}
	if record == nil || w.isExpired(record) {
		return repolog.Result{}, errNoEarlierCopy
	}
	index := findFinalDecision(record, operation.RequestID)
	if index < 0 || record.Decisions[index].Verdict.IsAccepted() {
		return repolog.Result{}, ErrChangedAgain
	}
	verdict := record.Decisions[index].GetFinalVerdict()
	if verdict.IsRedirect() { // It sends the push to this name.
		return repolog.Result{}, errNoEarlierCopy
	}
	return repolog.Result{Verdict: verdict, State: state, Record: record, DecisionIndex: index}, nil
}

func (w *Write) findCopyUnderFormerName(ctx context.Context, state *repostate.State, id repostate.RequestID) (*slotAddress, error) {
	cutoff := w.getArrivalTime().Add(-maxSearchedAge)
	if w.isRenamedBefore(ctx, state, cutoff) {
		w.committer.formerScan.Store(nil)
		return nil, nil
	}
	maxSlotCount := math.MaxInt
	if horizon, err := w.request.CopyHints.limitSearch(ctx, state, state.ValidationFloor, state.CreatedSlot); err != nil {
		return nil, err
	} else if horizon < state.CreatedSlot {
		maxSlotCount = minFormerSlotCount
	}
	// A request keeps its scan, although one with the state of another rename may replace the shared one.
	scan := w.committer.openFormerScan(slotAddress{state.RenamedFrom, state.OriginSlot})
	for {
		address, isComplete, err := w.committer.searchFormerNames(ctx, scan, id, cutoff, maxSlotCount)
		if err != nil || address != nil {
			return address, err
		}
		if isComplete {
			return w.findRejectionUnderFormerName(ctx, scan, id, cutoff)
		}
	}
}

// freezeTime is the getRecordTime of the slot at address, or the zero time if that cannot be read.
type freezeTime struct {
	address slotAddress
	time    time.Time
}

// isRenamedBefore reports whether the last rename of state precedes cutoff. An old state.CreatedAt may come from a slow
// clock, so it reads the slot of the freeze once. A lost log of the former name fails no write.
func (w *Write) isRenamedBefore(ctx context.Context, state *repostate.State, cutoff time.Time) bool {
	if !w.log.StoreClock.IsBefore(state.CreatedAt.ToTime(), cutoff) {
		return false
	}
	freeze, origin := w.committer.lastFreezeTime.Load(), slotAddress{state.RenamedFrom, state.OriginSlot}
	if freeze == nil || freeze.address != origin {
		freeze = &freezeTime{address: origin}
		readContext, cancel := context.WithTimeout(ctx, freezeReadTimeout)
		defer cancel()
		if record, err := w.committer.openLog(origin.name).History.ReadRecord(readContext, origin.slot); err == nil {
			freeze.time = getRecordTime(w.log, record)
		}
		if ctx.Err() == nil {
			w.committer.lastFreezeTime.Store(freeze)
		}
	}
	return freeze.time.Before(cutoff)
}

// openFormerScan returns the shared scan, which it replaces unless that starts at origin.
func (c *Committer) openFormerScan(origin slotAddress) *formerRequests {
	c.formerScanMutex.Lock()
	defer c.formerScanMutex.Unlock()
	scan := c.formerScan.Load()
	if scan == nil || scan.origin != origin {
		scan = &formerRequests{origin: origin, next: origin, lastFreeze: origin, verdictSlots: make(map[repostate.RequestID]*slotAddress)}
		c.formerScan.Store(scan)
	}
	return scan
}

// searchFormerNames looks id up in scan. If the result is not complete, it extends scan by one batch.
func (c *Committer) searchFormerNames(
	ctx context.Context, scan *formerRequests, id repostate.RequestID, cutoff time.Time, maxSlotCount int,
) (_ *slotAddress, isComplete bool, _ error) {
	if err := c.requests.loadPermit.Acquire(ctx, 1); err != nil {
		return nil, false, context.Cause(ctx)
	}
	defer c.requests.loadPermit.Release(1)
	isFinished := func() bool {
		return scan.next.slot == 0 || scan.slotCount >= maxSlotCount || scan.slotCount > 0 && c.log.StoreClock.IsBefore(scan.oldestTime, cutoff)
	}
	if address := scan.verdictSlots[id]; address != nil || isFinished() {
		return address, true, nil
	}
	start := scan.next
	batchSize := min(start.slot, maxSearchBatchSize, uint64(maxSlotCount-scan.slotCount))
	for record, err := range c.openLog(start.name).History.ReadRecordsBackward(ctx, start.slot-batchSize+1, start.slot) {
		if err != nil {
			return nil, false, err
		}
		scan.oldestTime = getRecordTime(c.log, record)
		if scan.addRecord(record); scan.next.name != start.name || isFinished() {
			break
		}
	}
	return nil, false, nil
}

// addRecord takes the record of f.next.
func (f *formerRequests) addRecord(record *repostate.SlotRecord) {
	address := f.next
	f.next.slot, f.slotCount = record.Slot-1, f.slotCount+1
	for _, decision := range slices.Backward(record.Decisions) {
		operation := decision.Operation
		if decision.EndsRequest() && (f.verdictSlots[operation.RequestID] == nil || decision.Verdict.IsAccepted()) {
			f.verdictSlots[operation.RequestID] = &address
		}
		switch create := operation.Create; {
		case !decision.Verdict.IsAccepted():
		case create != nil && create.RestoredPinID != 0:
			f.expectsDeletion = true
		case operation.Delete != nil && f.expectsDeletion:
			f.expectsDeletion = false
		case create != nil && create.Settings.RenamedFrom != "":
			f.next = slotAddress{create.Settings.RenamedFrom, create.Settings.OriginSlot}
			f.previousFreezes.Store(f.lastFreeze, f.next)
			f.lastFreeze = f.next
			return
		case create != nil, operation.Delete != nil:
			f.next.slot = 0
			return
		}
	}
}
