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
)

// sharedEventPage is the result of one read for all concurrent calls with the same arguments.
type sharedEventPage struct {
	logevent.Page
	// reader has the memory for the page. If wasCanceled is set, its error is that of no other call.
	reader      *call
	wasCanceled bool
	encoded     *encodedEvents
}

// readEventPage shares the reads of slots, their memory and their encoding: the streams of one repository poll at the same instants.
func (c *call) readEventPage(ctx context.Context, after logevent.Position, state *repostate.State, limit int) (sharedEventPage, error) {
	key := fmt.Sprintf("%p %s %d %d", c.repo, after, state.Slot, limit)
	for {
		result, err, _ := c.eventPageReads.Do(key, func() (any, error) {
			page, err := c.loadEventPage(ctx, after, state, limit)
			return sharedEventPage{page, c, ctx.Err() != nil, encodeEvents(page.Events)}, err
		})
		switch shared := result.(sharedEventPage); {
		case ctx.Err() != nil:
			return sharedEventPage{}, context.Cause(ctx)
		case shared.wasCanceled:
		case err != nil || shared.reader == c || len(shared.encoded.message) <= maxUnreservedPageSize:
			return shared, err
		default:
			return shared, c.reservation.Reserve(ctx, admission.ClampMemory(ctx, memoryPerPageByte*int64(len(shared.encoded.message))), admission.None)
		}
	}
}

// loadEventPage reserves memory first, for the slots that it reads at once. A page ends early among large slots.
func (c *call) loadEventPage(ctx context.Context, after logevent.Position, state *repostate.State, limit int) (logevent.Page, error) {
	firstSlot := after.Slot
	if after == logevent.GetEndOfSlot(after.Slot) {
		firstSlot++
	}
	if firstSlot < state.FirstSlot {
		createdSlot, err := c.repo.Log.History.FindFirstSlot(ctx, state)
		if err != nil {
			return logevent.Page{}, err
		}
		firstSlot = max(firstSlot, createdSlot)
	}
	if firstSlot > state.Slot {
		return logevent.ReadPage(ctx, c.repo.Log, after, state, limit)
	}
	scan, err := c.repo.Log.History.PlanScan(ctx, firstSlot, state.Slot)
	if err != nil {
		return logevent.Page{}, err
	}
	memory := max(memoryPerSlot*int64(min(scan.LastSlot+1-firstSlot, maxReservedSlotCount)), memoryPerSlotByte*scan.WindowBytes)
	if err := c.reservePageMemory(ctx, memory); err != nil {
		return logevent.Page{}, err
	}
	scanned := *state
	scanned.Slot = scan.LastSlot
	page, err := logevent.ReadPage(ctx, c.repo.Log, after, &scanned, limit)
	page.HasMore = page.HasMore || scan.LastSlot < state.Slot
	return page, err
}

// reservePageMemory lets only one large page of a repository wait for memory. The repository's reads
// are admitted in order, so a clone would otherwise wait for every consumer that is catching up.
func (c *call) reservePageMemory(ctx context.Context, byteCount int64) error {
	if byteCount >= maxReservedSlotCount*memoryPerSlot {
		c.reservation.Release()
		select {
		case c.repo.FeedSemaphore <- struct{}{}:
			defer func() { <-c.repo.FeedSemaphore }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return c.reservation.Reserve(ctx, admission.ClampMemory(ctx, byteCount), admission.None)
}
