package repolog

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
)

// slotProber reads the slots after the state of a Reader, and publishes them.
type slotProber struct {
	reader *Reader
	// throttledAt is nil until the store has throttled a probe.
	throttledAt atomic.Pointer[time.Time]
}

// probeSlots reads the next count slots at once and applies those that exist.
// It returns as soon as the first absent one is known. The first sharedCount
// slots are expected to exist, so their reads join those in flight. If none exists, it waits for awaitConfirmation, which may be nil.
func (p *slotProber) probeSlots(ctx context.Context, count, sharedCount int, awaitConfirmation func(context.Context) error) (reachedHead bool, err error) {
	known, _ := p.reader.watchPosition()
	firstSlot, sentAt := known.state.Slot+1, time.Now()
	results := make([]chan error, count)
	for index := range results {
		results[index] = make(chan error, 1)
		fetch := p.fetchSlot
		if index < sharedCount {
			fetch = p.fetchExpectedSlot
		}
		p.reader.client.startTask(func(ctx context.Context) { results[index] <- fetch(ctx, firstSlot+uint64(index)) })
	}
	for index, result := range results {
		select {
		case err = <-result:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if slot := firstSlot + uint64(index); errors.Is(err, objstore.ErrNotFound) && slot > known.head {
			if index == 0 && awaitConfirmation != nil {
				if err := awaitConfirmation(ctx); err != nil {
					return false, err
				}
			}
			p.reader.observeHead(slot-1, sentAt)
			return true, nil
		} else if err != nil {
			return false, reportGap(err)
		}
	}
	return false, nil
}

// awaitSlotRead returns the result of a read, or nil as soon as another one has supplied slot.
func (p *slotProber) awaitSlotRead(ctx context.Context, slot uint64, result <-chan error) error {
	for {
		current, changed := p.reader.watchPosition()
		if current.state.Slot >= slot {
			return nil
		}
		select {
		case err := <-result:
			return err
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// fetchExpectedSlot is fetchSlot, but joins a read in flight. That read may predate the
// slot, so only the next one, which is sent after this call, proves absence.
func (p *slotProber) fetchExpectedSlot(ctx context.Context, slot uint64) error {
	key, isOwnRead := "expected "+strconv.FormatUint(slot, 10), false
	readSlot := func() (any, error) {
		isOwnRead = true
		return nil, p.requestSlot(p.reader.client.ctx, slot)
	}
	_, err, _ := p.reader.reads.Do(key, readSlot)
	if err != nil && !isOwnRead && ctx.Err() == nil {
		_, err, _ = p.reader.reads.Do(key, readSlot)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// fetchSlot publishes the record of slot, or returns objstore.ErrNotFound.
func (p *slotProber) fetchSlot(ctx context.Context, slot uint64) error {
	if p.reader.isOverdue(slot) || p.isThrottled() {
		return p.fetchExpectedSlot(ctx, slot)
	}
	return p.requestSlot(ctx, slot)
}

// requestSlot is fetchSlot with a request of its own.
func (p *slotProber) requestSlot(ctx context.Context, slot uint64) error {
	if p.reader.hasRecord(slot) {
		return p.reader.applyBlockedRecords(ctx)
	}
	known, sentAt, epoch := p.reader.getState(), time.Now(), p.reader.getEpoch()
	frame, err := p.probeFrame(ctx, slot)
	p.reader.suspectAfterSlowRequest(known, sentAt)
	if err == nil {
		err = p.reader.publishFrame(slot, frame, epoch)
	}
	if err != nil {
		return p.reader.wrapSlotError(slot, err)
	}
	return p.reader.applyBlockedRecords(ctx)
}

// fetchExistingSlots publishes the slots firstSlot through lastSlot.
func (p *slotProber) fetchExistingSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
	if firstSlot > lastSlot {
		return nil
	}
	result := make(chan error, 1)
	p.reader.client.startTask(func(context.Context) { result <- p.readExistingSlots(ctx, firstSlot, lastSlot) })
	return p.awaitSlotRead(ctx, lastSlot, result)
}

func (p *slotProber) readExistingSlots(ctx context.Context, firstSlot, lastSlot uint64) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	failed, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for slot := firstSlot; slot <= lastSlot && failed.Err() == nil; slot++ {
		group.Go(func() error {
			if err := p.fetchExpectedSlot(ctx, slot); err != nil {
				fail(reportGap(err))
			}
			return nil
		})
	}
	_ = group.Wait() // Errors arrive through fail, which leaves shared reads running.
	return context.Cause(failed)
}
