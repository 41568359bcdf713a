package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Every waiting instance reads every slot, so under sustained load a combiner
// writes fewer, larger slots, and states the interval in each. Readers then
// probe only the slots that are due. See journal/sustained.md.
const (
	// minPacedUploadCount is the number of uploads with an open window from which a combiner paces its slots.
	minPacedUploadCount            = 400
	pacedSlotInterval   roundTrips = 2
	// pacedSuffixReadSize covers a usual manifest. Batches this large are merged by another instance.
	pacedSuffixReadSize = 2 << 10
	// maxListingPeriodBits is the logarithm of the most rounds between two listings of one expiry.
	maxListingPeriodBits = 3
	// probeMargin is how long after a slot's write is due a follower probes it.
	probeMargin roundTrips = 0.5
	// maxUnconfirmedAge bounds how long a follower relies on the interval without finding the head.
	maxUnconfirmedAge roundTrips = 10
)

// getSlotInterval returns the least time until the slot after the next, or 0.
func (c *combiner) getSlotInterval() time.Duration {
	if !c.isPacing() {
		return 0
	}
	return c.log.client.toDuration(pacedSlotInterval).Truncate(time.Millisecond)
}

func (c *combiner) isPacing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.requested) >= minPacedUploadCount
}

// planPacedListings splits the window into listings of about one page, which
// run in parallel. Nearly all new uploads have one of the newest three slots as
// their base, so each older base is listed half as often as the next.
func (c *committer) planPacedListings(round uint64) []objstore.ListQuery {
	slot := c.reader.GetCachedState().Slot
	splitExpiry := slot + cooperativeWindow - 1
	queries := []objstore.ListQuery{c.newUploadsQuery(splitExpiry)}
	for expiry := splitExpiry - 1; expiry > slot; expiry-- {
		if period := uint64(1) << min(splitExpiry-1-expiry, maxListingPeriodBits); (round+expiry)%period == 0 {
			queries = append(queries, objstore.ListQuery{Prefix: keys.GetUploadsStartKey(c.reader.name, expiry)})
		}
	}
	return queries
}

// isPaced reports whether the last applied slot states an interval.
func (v *view) isPaced() bool { return v.slotInterval > 0 }

// countDueSlots returns the number of slots that a pacing combiner may have written after the state's.
func (v *view) countDueSlots() int { return int(time.Since(v.writtenAt) / v.slotInterval) }

// followPaced waits until the next slot is due and reads only that one. It
// returns early if another request's sync has read it.
func (c *cooperator) followPaced(ctx context.Context, current view, changed <-chan struct{}) error {
	dueAt := current.writtenAt.Add(current.slotInterval)
	if current.freshAt.After(dueAt) {
		dueAt = current.freshAt.Add(c.log.client.toDuration(followInterval))
	}
	select {
	case <-time.After(time.Until(dueAt) + c.log.client.toDuration(probeMargin)):
	case <-changed:
		return nil
	case <-ctx.Done():
		return nil
	}
	if current.countDueSlots() > 1 && current.freshAt.Before(current.writtenAt) || c.log.client.getAge(current.freshAt) > maxUnconfirmedAge {
		return c.log.reader.readNewerSlots(ctx)
	}
	_, err := c.log.reader.probeSlots(ctx, 1, 1)
	return err
}
