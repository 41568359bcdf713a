package repository

import (
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits are explained in journal/former-heads.md.
const (
	// minPageUpdateCount is about a minute of updates in the busiest repository.
	minPageUpdateCount = 256
	// maxTimelineUpdateCount bounds the memory of a HeadTimeline to 1 MiB of IDs.
	maxTimelineUpdateCount = 32 << 10
	// A clone is expected from maxIssuerClockLead before the time in its credential until maxCloneDelay after that.
	maxIssuerClockLead = 10 * time.Second
	maxCloneDelay      = time.Minute
)

// HeadTimeline remembers when the default branch had the values that this process has seen. A shallow
// clone has only the value at the time of the clone, which the state drops after repostate.MaxFormerHeadCount updates.
type HeadTimeline struct {
	mutex sync.Mutex
	// pages holds values of one run of fast-forwards, oldest first.
	pages []headPage
	// end is where the next page starts.
	end headPosition
}

// headPosition is what a HeadTimeline retains of a state.
type headPosition struct {
	run               fastForwardRun
	slot, updateCount uint64
	time              time.Time
}

// fastForwardRun is equal for two states if the default branch of the later one reaches that of the earlier one.
type fastForwardRun struct{ createdSlot, deletedSlot, resetSlot, rewindSlot uint64 }

// headPage concatenates the last values that were replaced between two states.
type headPage struct {
	start, end headPosition
	ids        []byte
}

func getHeadPosition(state *repostate.State) headPosition {
	run := fastForwardRun{state.CreatedSlot, state.DeletedSlot, state.LastReset.Slot, state.HeadHistory.RewindSlot}
	return headPosition{run: run, slot: state.Slot, updateCount: state.HeadHistory.UpdateCount, time: state.Time.ToTime()}
}

// RecordState adds the values that state has gained, once they fill a page.
func (t *HeadTimeline) RecordState(state *repostate.State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch current := getHeadPosition(state); {
	case current.slot <= t.end.slot:
	case current.run != t.end.run:
		t.pages, t.end = nil, current
	case current.updateCount >= t.end.updateCount+minPageUpdateCount:
		ids, addedSize := state.HeadHistory.FormerIDs, int(current.updateCount-t.end.updateCount)*state.Format.Size()
		t.pages = append(t.pages, headPage{start: t.end, end: current, ids: slices.Clone(ids[max(len(ids)-addedSize, 0):])})
		t.pages = slices.DeleteFunc(t.pages, func(page headPage) bool { return current.updateCount > page.start.updateCount+maxTimelineUpdateCount })
		t.end = current
	}
}

// ListProbableBases returns immutable lists of the values that the default branch had when a credential was issued at issuedAt,
// and soon after. All are ancestors of that branch in state. It omits the lists of which state has every value.
func (t *HeadTimeline) ListProbableBases(state *repostate.State, issuedAt time.Time) (idLists [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := getHeadPosition(state)
	first := slices.IndexFunc(t.pages, func(page headPage) bool { return !page.end.time.Before(issuedAt.Add(-maxIssuerClockLead)) })
	if current.run != t.end.run || first < 0 || t.pages[first].start.time.After(issuedAt.Add(maxCloneDelay)) {
		return nil
	}
	for _, page := range t.pages[first:min(first+2, len(t.pages))] { // The clone may follow the end of the first.
		if current.updateCount > page.start.updateCount+repostate.MaxFormerHeadCount {
			idLists = append(idLists, page.ids)
		}
	}
	return idLists
}

// GetMemorySize returns an estimate in bytes.
func (t *HeadTimeline) GetMemorySize() (size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, page := range t.pages {
		size += int64(cap(page.ids))
	}
	return size
}
