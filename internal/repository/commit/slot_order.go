package commit

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	// storeTimeResolution is the amount by which a listed modification time may be early.
	storeTimeResolution = time.Second
	// maxRetryDelay is how long before a request an equal write may be its first copy.
	maxRetryDelay = 2 * time.Minute
	// maxPromptSlotCount bounds the slots that can be written within promptRoundTrips, because each takes a round trip.
	maxPromptSlotCount = 4 * promptRoundTrips
)

// storeInterval bounds an instant on the store's clock. Without a sample of that clock, earliest is the zero time.
type storeInterval struct {
	earliest, latest time.Time
	// probable is the lower bound if the request arrived at the latest possible instant, as one that was sent at once does.
	probable time.Time
}

func estimateArrival(clock *objstore.Clock, precondition Precondition) storeInterval {
	latestArrival := precondition.getLatestArrival()
	return storeInterval{
		earliest: clock.GetMinStoreTime(precondition.getEarliestArrival()),
		probable: clock.GetMinStoreTime(latestArrival), latest: clock.GetMaxStoreTime(latestArrival),
	}
}

// slotOrder divides the slots up to the first head of a late request. Its fields do not decrease.
type slotOrder struct {
	// The slots up to lastOldSlot precede the arrival by maxRetryDelay, and those up to lastEarlierSlot precede it.
	lastOldSlot, lastEarlierSlot uint64
	// The slots up to lastProbablyEarlierSlot precede the latest possible arrival.
	lastProbablyEarlierSlot uint64
	// The slots after lastUnorderedSlot follow the arrival.
	lastUnorderedSlot, headSlot uint64
}

// findKnownSlot returns the last slot that counts as known at the arrival. A request that had its first head promptly,
// and became late only afterwards, as under overload, doubts just the slots whose writers stamped them after its arrival.
func (w *Write) findKnownSlot(ctx context.Context, headSlot uint64, maxDelay time.Duration) (uint64, error) {
	precondition := w.request.Precondition
	head := precondition.head
	if !precondition.PausedAt.IsZero() || !head.isPrompt(precondition.ArrivedAt, maxDelay) {
		return head.knownSlot, nil
	}
	slot := headSlot
	for ; slot > head.knownSlot && headSlot-slot < maxPromptSlotCount; slot-- {
		if record, err := w.log.History.ReadRecord(ctx, slot); err != nil {
			return 0, err
		} else if record.Time <= head.arrivalTimestamp {
			break
		}
	}
	return slot, nil
}

// orderSlots compares the age of each slot after knownSlot and up to headSlot, on the store's clock, with the age
// of the request, on the local monotonic clock. No instance's wall clock can make a slot count as earlier.
func (w *Write) orderSlots(ctx context.Context, knownSlot, headSlot uint64) (*slotOrder, error) {
	if w.order != nil && w.order.headSlot == headSlot {
		return w.order, nil
	}
	// The union of two estimates holds even if the store's clock was stepped during the stall.
	head := w.request.Precondition.head
	before, after := head.arrival, estimateArrival(w.log.StoreClock, w.request.Precondition)
	precedesArrival := func(instant time.Time) bool { return !instant.After(before.earliest) && !instant.After(after.earliest) }
	order := &slotOrder{lastEarlierSlot: knownSlot, lastProbablyEarlierSlot: knownSlot, lastUnorderedSlot: knownSlot, headSlot: headSlot}
	for listed, err := range w.log.Store.ListSlotTimes(ctx, headSlot) {
		if err != nil {
			return nil, err
		}
		if !listed.ModifiedAt.After(before.latest) || !listed.ModifiedAt.After(after.latest) {
			order.lastUnorderedSlot = max(order.lastUnorderedSlot, listed.Slot)
		}
		writtenBy := listed.ModifiedAt.Add(storeTimeResolution)
		if !writtenBy.After(before.probable) && !writtenBy.After(after.probable) {
			order.lastProbablyEarlierSlot = max(order.lastProbablyEarlierSlot, listed.Slot)
		}
		if precedesArrival(writtenBy) {
			order.lastEarlierSlot = max(order.lastEarlierSlot, listed.Slot)
		}
		if precedesArrival(listed.ModifiedAt.Add(maxRetryDelay)) {
			order.lastOldSlot = listed.Slot
			break
		}
	}
	w.order = order
	return order, nil
}

// followsArrival reports whether slot was written after the request arrived. The store's clock has whole seconds,
// so the timestamp of the slot's writer decides within those. A wrong clock can then only refuse more, or decide nothing.
func (w *Write) followsArrival(ctx context.Context, order *slotOrder, slot uint64) (bool, error) {
	if slot > order.lastUnorderedSlot || slot <= order.lastProbablyEarlierSlot {
		return slot > order.lastUnorderedSlot, nil
	}
	record, err := w.log.History.ReadRecord(ctx, slot)
	return err == nil && record.Time > w.request.Precondition.head.arrivalTimestamp, err
}
