package repolog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// lingerTime is how long a combiner goes on listing after its last slot.
	lingerTime roundTrips = 10
	// listingMargin is the part of lingerTime on which followers do not count.
	listingMargin roundTrips = 2
	// While its listings and manifest reads lag by more than slowListingLag, a combiner writes a slot every
	// heartbeatInterval, if need be an empty one. Otherwise the followers would time out, and the next
	// combiner would start over. From maxListingLag on it lets them take over. See journal/takeover.md.
	slowListingLag    roundTrips = 3
	maxListingLag     roundTrips = 100
	heartbeatInterval roundTrips = 1.5
)

// combiner writes slots that hold the uploads of all instances. Listings,
// manifest reads and slot writes overlap, so it writes a slot every round trip.
type combiner struct {
	log *committer
	// arrived has a value when ready has grown.
	arrived chan struct{}
	// firstBatchAt is when a combiner that has taken over expects its first manifests.
	firstBatchAt time.Time

	mutex sync.Mutex
	// requested holds the expiry of the uploads whose manifest is read or being read.
	requested map[repostate.UploadID]uint64
	ready     []repostate.Proposal
	// arrivalCount counts the uploads found in the current listingInterval, and
	// arrivalRate is their moving average per round trip.
	arrivalCount    int
	arrivalRate     float64
	listingInterval roundTrips
	// pendingSince holds the start of each listing that has not ended with its manifest reads, oldest first.
	pendingSince []time.Time
}

// newCombiner expects a burst, and so starts with the shortest listing interval.
func newCombiner(log *committer) *combiner {
	return &combiner{
		log: log, arrived: make(chan struct{}, 1), requested: map[repostate.UploadID]uint64{},
		listingInterval: minListingInterval, arrivalRate: float64(uploadsPerListing / minListingInterval),
	}
}

// run combines until another combiner wins a slot or nothing has waited for lingerTime.
func (c *combiner) run(ctx context.Context, candidates []listedUpload) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.startManifestReads(ctx, new(sync.WaitGroup), candidates)
	c.log.client.startTask(func(context.Context) { c.pollUploads(ctx) })
	startSlot, idleSince := c.log.reader.GetCachedState().Slot, time.Now()
	for ctx.Err() == nil {
		current, changed := c.log.reader.watchView()
		if current.state.Slot > startSlot && current.hasForeignCombiner(c.log.writerID) {
			return nil
		}
		proposals := slices.Concat(c.log.getBacklog().proposals, c.getReady(current.state))
		lag, idleTime := c.getListingLag(), c.log.client.getAge(idleSince)
		isSlow := lag > slowListingLag && lag < maxListingLag && idleTime < lingerTime+lag
		switch {
		case len(proposals) > 0 || isSlow && c.log.client.getAge(current.writtenAt) >= heartbeatInterval:
			if err := c.writeSlot(ctx, proposals); err != nil {
				return err
			}
			if len(proposals) > 0 {
				idleSince = time.Now()
			}
		case !isSlow && idleTime >= lingerTime:
			return nil
		default:
			c.waitForWork(ctx, changed)
		}
	}
	return nil
}

func (c *combiner) waitForWork(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-c.arrived:
	case <-changed:
	case <-ctx.Done():
	case <-time.After(c.log.client.toDuration(heartbeatInterval / 4)):
	}
}

// writeSlot decides proposals, or writes a heartbeat if there are none.
func (c *combiner) writeSlot(ctx context.Context, proposals []repostate.Proposal) error {
	interval := c.getSlotInterval()
	nextSlotAt := time.Now().Add(interval)
	// Followers time out by their own round trip, which may be shorter, unless the slot states an interval.
	if len(proposals) == 0 || time.Now().Before(c.firstBatchAt) {
		interval = max(interval, c.log.client.toDuration(heartbeatInterval))
	}
	won, err := c.log.proposeSlot(ctx, proposals, true, interval)
	if won {
		ctxtime.SleepUntil(ctx, nextSlotAt)
	} else if err == nil {
		_, err = c.log.reader.Sync(ctx)
	}
	return err
}

// getReady returns the loaded proposals that still need a verdict, and forgets the others.
func (c *combiner) getReady(state *repostate.State) []repostate.Proposal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ready = slices.DeleteFunc(c.ready, func(proposal repostate.Proposal) bool { return !state.NeedsDecision(proposal.UploadWindow) })
	for id, expiry := range c.requested {
		if expiry <= state.Slot {
			delete(c.requested, id)
		}
	}
	return slices.Clone(c.ready)
}
