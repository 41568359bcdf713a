package webhook

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
)

const (
	// catchUpConcurrency bounds the slots that all calls of CatchUp read and post at once.
	catchUpConcurrency = 64
	maxBatchSize       = 2048
	// maxCatchUpTime ends a call before the next sweep begins the same work.
	maxCatchUpTime = 10 * time.Minute
	// timeoutBackoff is the time after a timeout in which CatchUp posts nothing, so that a
	// receiver that never answers does not take a sweep requestTimeout for each repository.
	timeoutBackoff = 2 * requestTimeout
)

// slotOutcome is the result of CatchUp for one slot.
type slotOutcome uint8

const (
	slotUndelivered slotOutcome = iota
	slotDelivered
	slotWithoutEvents
	slotBeforeSubscription
)

// CatchUp posts the slots of repo through head that have no receipt, and reports whether none is left.
func (s *Service) CatchUp(ctx context.Context, repo *repository.Repository, head uint64) (isComplete bool, _ error) {
	subscribedAt, err := readSubscription(ctx, s.store)
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	delivered, err := loadReceipts(ctx, s.store, repo.Name)
	if err != nil {
		return false, err
	}
	run, deadline := catchUp{Service: s, repo: repo, subscribedAt: subscribedAt, delivered: delivered}, time.Now().Add(maxCatchUpTime)
	for batch := range delivered.listMissingBatches(head, maxBatchSize) {
		if !run.deliverBatch(ctx, batch) || time.Now().After(deadline) {
			break
		}
		if err := delivered.storeRanges(ctx, s.store); err != nil {
			return false, err
		}
	}
	err = delivered.storeRanges(ctx, s.store)
	for range delivered.listMissingBatches(head, 1) {
		return false, err
	}
	return true, err
}

// catchUp is one call of CatchUp.
type catchUp struct {
	*Service
	repo         *repository.Repository
	subscribedAt time.Time
	delivered    *receipts
}

// deliverBatch reports whether earlier slots are worth an attempt. One message that the receiver always refuses blocks no other.
func (c catchUp) deliverBatch(ctx context.Context, slots []uint64) (shouldContinue bool) {
	outcomes, err := parallel.Map(ctx, c.catchUpPool, slots, func(ctx context.Context, slot uint64) (slotOutcome, error) {
		return c.deliverSlot(ctx, slot), nil
	})
	counts := map[slotOutcome]int{}
	for index, outcome := range outcomes {
		if counts[outcome]++; outcome != slotUndelivered {
			c.delivered.addRange(slots[index], slots[index])
		}
	}
	if last := len(slots) - 1; err == nil && outcomes[last] == slotBeforeSubscription {
		c.delivered.addRange(1, slots[last])
		return false
	}
	return err == nil && (counts[slotUndelivered] == 0 || counts[slotDelivered] > 0)
}

func (c catchUp) deliverSlot(ctx context.Context, slot uint64) slotOutcome {
	record, err := c.repo.Log.History.ReadRecord(ctx, slot)
	if err != nil {
		c.failureLog.Do(func() { c.options.Logger.Warn("webhook delivery cannot read a slot", "error", err) })
		return slotUndelivered
	}
	if record.Time.ToTime().Before(c.subscribedAt) {
		return slotBeforeSubscription
	}
	switch posted := newMessage(c.repo.Name, record); {
	case posted == nil:
		return slotWithoutEvents
	case c.HasEndpoint() && time.Since(time.Unix(0, c.timedOutAt.Load())) > timeoutBackoff && c.postMessage(ctx, posted) == nil:
		return slotDelivered
	default:
		return slotUndelivered
	}
}
