package api

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// memoryPerSlot covers a decoded slot and its events, and maxReservedSlotCount the read-ahead of the log.
	memoryPerSlot        = 1 << 20
	maxReservedSlotCount = 32
	// memoryPerSlotByte replaces memoryPerSlot for large slots.
	memoryPerSlotByte = 16
	// memoryPerPageByte covers a shared page and its encoding. The charge for a connection covers maxUnreservedPageSize.
	memoryPerPageByte     = 3
	maxUnreservedPageSize = 16 << 10
	// memoryPerStreamedSlotByte is memoryPerSlotByte for a stream, whose page holds all events of its slots.
	memoryPerStreamedSlotByte = 24
	// maxStreamedEventCount exceeds the events of a planned scan of pushes, so a stream sends every slot that it reads.
	maxStreamedEventCount = 16_000
	// The pages of a busy log's streams end at multiples of streamAlignment, so streams that are behind reach common positions.
	streamAlignment = 32
	// maxLivePageMemory covers the slots of a few polls.
	maxLivePageMemory = 8 << 20
)

// eventQuery selects up to limit events between after and the end of lastSlot.
type eventQuery struct {
	after    logevent.Position
	lastSlot uint64
	limit    int
	isStream bool
}

func (q eventQuery) getFirstSlot() uint64 {
	if q.after == logevent.GetEndOfSlot(q.after.Slot) {
		return q.after.Slot + 1
	}
	return q.after.Slot
}

func (c *call) newStreamQuery(after logevent.Position, state *repostate.State) eventQuery {
	query := eventQuery{after: after, lastSlot: state.Slot, limit: maxStreamedEventCount, isStream: true}
	if firstSlot := query.getFirstSlot(); firstSlot >= state.FirstSlot && c.repo.Log.Activity.IsBusy() {
		query.lastSlot = min(state.Slot, (firstSlot+streamAlignment-1)/streamAlignment*streamAlignment)
	}
	return query
}

// sharedEventPage is the result of one read for all concurrent calls with the same arguments.
type sharedEventPage struct {
	logevent.Page
	// reader has the memory for the page. If wasCanceled is set, its error is that of no other call.
	reader      *call
	wasCanceled bool
	encoded     *encodedEvents
}

// readEventPage shares the reads of slots, their memory and their encoding: the streams of one repository poll at the same instants.
func (c *call) readEventPage(ctx context.Context, state *repostate.State, query eventQuery) (sharedEventPage, error) {
	key := fmt.Sprintf("%p %d %v", c.repo, state.FirstSlot, query)
	for {
		result, err, _ := c.eventPageReads.Do(key, func() (any, error) {
			page, err := c.loadEventPage(ctx, state, query)
			return sharedEventPage{page, c, ctx.Err() != nil, encodeEvents(page.Events)}, err
		})
		shared := result.(sharedEventPage)
		shared.HasMore = shared.HasMore || query.lastSlot < state.Slot
		switch {
		case ctx.Err() != nil:
			return sharedEventPage{}, context.Cause(ctx)
		case shared.wasCanceled:
		case err != nil || shared.reader == c || len(shared.encoded.message) <= maxUnreservedPageSize:
			return shared, err
		default: // The page is already in memory, and remains there until this call has sent it.
			return shared, c.reserveClampedMemory(admission.Expedite(ctx), memoryPerPageByte*int64(len(shared.encoded.message)))
		}
	}
}

// loadEventPage reserves memory first, for the slots that it reads at once. A page ends early among large slots.
// Its HasMore ignores the slots after query.lastSlot.
func (c *call) loadEventPage(ctx context.Context, state *repostate.State, query eventQuery) (logevent.Page, error) {
	firstSlot := query.getFirstSlot()
	if firstSlot < state.FirstSlot {
		createdSlot, err := c.repo.Log.History.FindFirstSlot(ctx, state)
		if err != nil {
			return logevent.Page{}, err
		}
		firstSlot = max(firstSlot, createdSlot)
	}
	if firstSlot > query.lastSlot {
		return logevent.ReadPage(ctx, c.repo.Log, query.after, state, query.limit)
	}
	planScan, memoryPerByte, reserveMemory := c.repo.Log.History.PlanScan, int64(memoryPerSlotByte), c.reservePageMemory
	if query.isStream {
		planScan, memoryPerByte, reserveMemory = c.repo.Log.History.PlanRetainedScan, memoryPerStreamedSlotByte, c.reserveStreamMemory
	}
	scan, err := planScan(ctx, firstSlot, query.lastSlot)
	if err != nil {
		return logevent.Page{}, err
	}
	endRead, err := reserveMemory(ctx, max(memoryPerSlot*int64(min(scan.LastSlot+1-firstSlot, maxReservedSlotCount)), memoryPerByte*scan.WindowBytes))
	defer endRead()
	if err != nil {
		return logevent.Page{}, err
	}
	scanned := *state
	scanned.Slot = scan.LastSlot
	page, err := logevent.ReadPage(ctx, c.repo.Log, query.after, &scanned, query.limit)
	page.HasMore = page.HasMore || scan.LastSlot < query.lastSlot
	return page, err
}

// reservePageMemory lets only one large page of a repository wait for memory. The repository's reads
// are admitted in order, so a clone would otherwise wait for every consumer that is catching up.
func (c *call) reservePageMemory(ctx context.Context, byteCount int64) (endRead func(), _ error) {
	if byteCount >= maxReservedSlotCount*memoryPerSlot {
		release, err := c.acquireFeedSemaphore(ctx)
		defer release()
		if err != nil {
			return func() {}, err
		}
	}
	return func() {}, c.reserveClampedMemory(ctx, byteCount)
}

// reserveStreamMemory precedes the queued reads of the repository: behind them, a stream would advance more slowly
// than the log. Only one large page at a time does so, and only if the repository's share leaves memory for those reads.
func (c *call) reserveStreamMemory(ctx context.Context, byteCount int64) (endRead func(), _ error) {
	const minShareRatio = 4
	if byteCount <= maxLivePageMemory {
		return func() {}, c.reserveClampedMemory(admission.Expedite(ctx), byteCount)
	}
	if !admission.IsContended(ctx, admission.Memory) || admission.GetMaxAmount(ctx, admission.Memory) < minShareRatio*byteCount {
		return c.reservePageMemory(ctx, byteCount)
	}
	release, err := c.acquireFeedSemaphore(ctx)
	if err != nil {
		return release, err
	}
	return release, c.reserveClampedMemory(admission.Expedite(ctx), byteCount)
}

// acquireFeedSemaphore releases the call's memory before it waits. The result release is never nil.
func (c *call) acquireFeedSemaphore(ctx context.Context) (release func(), _ error) {
	c.reservation.Release()
	semaphore := c.repo.FeedSemaphore
	select {
	case semaphore <- struct{}{}:
		return func() { <-semaphore }, nil
	case <-ctx.Done():
		return func() {}, context.Cause(ctx)
	}
}

func (c *call) reserveClampedMemory(ctx context.Context, byteCount int64) error {
	return c.reservation.Reserve(ctx, admission.ClampMemory(ctx, byteCount), admission.None)
}
