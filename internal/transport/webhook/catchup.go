package webhook

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	maxBatchSize = 2048
	// maxCatchUpTime ends a call before the next sweep begins the same work.
	maxCatchUpTime = 10 * time.Minute
	// memoryPerSlotByte covers a decoded slot, its events and its message.
	memoryPerSlotByte = 16
	// sampleSize is the number of earlier messages that must fail too before a call takes the receiver for unavailable.
	sampleSize = 8
)

// slotOutcome is the result of CatchUp for one slot.
type slotOutcome uint8

const (
	slotUndelivered slotOutcome = iota
	// slotRefused means that a message is undelivered although the receiver is available.
	slotRefused
	slotDelivered
	slotWithoutEvents
	slotBeforeSubscription
)

// catchUp reports whether every slot of repo through head has a receipt, after it has stored those that need no message or, if postsMessages, delivered the others.
func (r *receiver) catchUp(ctx context.Context, repo *repository.Repository, head uint64, postsMessages bool) (isComplete bool, _ error) {
	subscribedAt, err := r.loadSubscription(ctx)
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	delivered, err := loadReceipts(ctx, r.store, repo, r.stream)
	if err != nil {
		return false, err
	}
	run := catchUpRun{receiver: r, postsMessages: postsMessages, repo: repo, head: head, subscribedAt: subscribedAt, delivered: delivered, isSampled: map[uint64]bool{}}
	deadline := time.Now().Add(maxCatchUpTime)
	for batch := range delivered.listMissingBatches(head, maxBatchSize) {
		if !run.deliverBatch(ctx, batch) || time.Now().After(deadline) {
			break
		}
		if err := delivered.storeRanges(ctx, r.store); err != nil {
			return false, err
		}
	}
	err = delivered.storeRanges(ctx, r.store)
	for range delivered.listMissingBatches(head, 1) {
		return false, err
	}
	return true, err
}

// catchUpRun is one call of catchUp.
type catchUpRun struct {
	*receiver
	postsMessages bool
	repo          *repository.Repository
	head          uint64
	subscribedAt  time.Time
	delivered     *receipts
	isSampled     map[uint64]bool
}

// deliverBatch reports whether earlier slots are worth an attempt. Messages that always fail block no other: if all of
// slots fail as for an unavailable receiver, a random sample of the earlier ones shows whether it is.
func (c catchUpRun) deliverBatch(ctx context.Context, slots []uint64) (shouldContinue bool) {
	endSlot := slots[len(slots)-1]
	counts, err := c.deliverSlots(ctx, slices.DeleteFunc(slots, func(slot uint64) bool { return c.isSampled[slot] }))
	switch {
	case err != nil || counts[slotBeforeSubscription] > 0:
		return false
	case counts[slotUndelivered] == 0 || counts[slotDelivered] > 0:
		return true
	case !c.postsMessages || c.timeouts.isBackingOff():
		return false
	}
	sample := c.delivered.sampleMissingSlots(endSlot, sampleSize)
	for _, slot := range sample {
		c.isSampled[slot] = true
	}
	counts, err = c.deliverSlots(ctx, sample)
	return err == nil && (counts[slotUndelivered] == 0 || counts[slotDelivered] > 0)
}

// deliverSlots takes slots newest first, and counts their outcomes. It counts slotBeforeSubscription only if no earlier slot needs a delivery.
func (c catchUpRun) deliverSlots(ctx context.Context, slots []uint64) (map[slotOutcome]int, error) {
	infos, err := listSlots(ctx, c.store, c.repo.Name, slots)
	if err != nil {
		return nil, err
	}
	outcomes, err := parallel.Map(ctx, c.catchUpPool, slots, func(ctx context.Context, slot uint64) (slotOutcome, error) {
		byteCount := min(memoryPerSlotByte*infos[slot].Size, c.limits.catchUpBytes)
		if err := c.catchUpMemory.Acquire(ctx, byteCount); err != nil {
			return slotUndelivered, err
		}
		defer c.catchUpMemory.Release(byteCount)
		return c.deliverSlot(ctx, slot), nil
	})
	counts := map[slotOutcome]int{}
	for index, outcome := range outcomes {
		if counts[outcome]++; outcome != slotUndelivered && outcome != slotRefused {
			c.delivered.addRange(slots[index], slots[index])
		}
	}
	if last := len(slots) - 1; err == nil && last >= 0 && outcomes[last] == slotBeforeSubscription {
		c.delivered.addRange(1, slots[last])
	} else {
		delete(counts, slotBeforeSubscription)
	}
	return counts, err
}

// precedesSubscription holds only if it does by both of the writer's clocks, since the store's may have been behind.
// A LatestTime in the future comes from a fast system clock, unless the subscription is in the future too.
func (c catchUpRun) precedesSubscription(record *repostate.SlotRecord) bool {
	now := c.options.Clock.ReadTime()
	if now.Before(c.subscribedAt) {
		now = c.options.Clock.ReadLatestTime()
	}
	return record.GetLatestTime(now.Add(2 * objstore.MaxClockSkew)).Before(c.subscribedAt)
}

func (c catchUpRun) deliverSlot(ctx context.Context, slot uint64) slotOutcome {
	record, err := c.repo.Log.History.ReadRecord(ctx, slot)
	if err == nil {
		err = c.repo.Log.Verdicts.AwaitFinalSlot(ctx, slot, record.Stamp)
	}
	if err != nil {
		c.failureLog.Do(func() { c.options.Logger.Warn("webhook delivery cannot read a slot", "error", err) })
		return slotUndelivered
	}
	if c.precedesSubscription(record) {
		return slotBeforeSubscription
	}
	posted, err := loadMessage(c.repo.Name, record, logstore.NewRefFileReader(ctx, c.store))
	switch {
	case err != nil:
		c.failureLog.Do(func() { c.options.Logger.Warn("webhook delivery cannot read a ref file", "error", err) })
		return slotUndelivered
	case posted == nil:
		return slotWithoutEvents
	case !c.postsMessages:
		return slotUndelivered
	case c.timeouts.isBackingOff():
		c.startProbe(slot, posted)
		return slotUndelivered
	}
	switch err := c.postMessage(ctx, posted); {
	case err == nil:
		return slotDelivered
	case isRefusal(err):
		return slotRefused
	default:
		return slotUndelivered
	}
}
