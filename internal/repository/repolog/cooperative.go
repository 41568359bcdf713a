package repolog

import (
	"context"
	"time"
)

const (
	// contendedAge is the age of another writer's slot up to which a direct attempt is likely to collide.
	contendedAge roundTrips = 5
	// A follower suspects that nobody combines once a probe shows no slot
	// slotTimeout after the last one and pickupTimeout after its own upload.
	slotTimeout   roundTrips = 3
	pickupTimeout roundTrips = 4
	// firstBatchTime is what a new combiner needs to list the uploads and read their manifests.
	firstBatchTime roundTrips = 2
	// sharedUseAge is the age up to which a read suggests that other clients push too.
	sharedUseAge roundTrips = 16
	// maxRankedDecidedCount bounds the decided uploads that a ranking must list. Past it, instances race without one.
	maxRankedDecidedCount = 64
)

// cooperator is the state of the Cooperative strategy while a Log has a backlog.
type cooperator struct {
	log *committer
	// lostRaceCount counts the direct attempts that failed in a row.
	lostRaceCount int
	// deferral is the last listing, if it showed that another instance should go first.
	deferral *deferral
	// probeResults holds the outcomes of the last steps of following, oldest first.
	probeResults []chan error
}

type deferral struct {
	at   time.Time
	slot uint64
	// rank is the number of undecided uploads before this Log's first.
	rank int
}

// runStep chooses by the newest slot: follow a combiner, contend for that role, or write directly.
func (c *cooperator) runStep(ctx context.Context) error {
	waiting := c.log.getBacklog()
	current, changed := c.log.reader.watchView()
	isRecent := c.log.client.getAge(current.writtenAt) < contendedAge
	switch {
	case c.isBehind(current, waiting):
		return c.log.reader.readNewerSlots(ctx)
	case c.expectsCombiner(current, waiting) && !c.hasTimedOut(current, waiting):
		if current.isPaced() {
			return c.followPaced(ctx, current, changed)
		}
		return c.followCombiner(ctx, waiting)
	case c.expectsCombiner(current, waiting):
		return c.takeOver(ctx, waiting)
	case c.lostRaceCount == 0 && !isRecent && !c.expectsOtherPushes(current, waiting):
		return c.writeDirectly(ctx, waiting)
	case current.state.CountDecidedUploads() > maxRankedDecidedCount:
		return c.takeOver(ctx, waiting)
	case c.lostRaceCount > 0 || isRecent && current.state.WriterID != c.log.writerID:
		return c.contendForSlot(ctx, c.startRanking(ctx))
	default:
		return c.writeAndList(ctx, waiting)
	}
}

// isBehind reports whether current is too old to choose by.
func (c *cooperator) isBehind(current view, waiting backlog) bool {
	return current.head > current.state.Slot && c.lostRaceCount == 0 ||
		!current.isPaced() && c.log.client.toRoundTrips(waiting.since.Sub(current.freshAt)) > maxBaseAge
}

// expectsOtherPushes reports whether this Log's own traffic suggests that other instances have uploads waiting.
func (c *cooperator) expectsOtherPushes(current view, waiting backlog) bool {
	isShared := current.state.WriterID != c.log.writerID && c.log.client.getAge(current.readAt) < sharedUseAge
	return c.log.countAnnouncements() > 1 || isShared && waiting.hasPush()
}

// expectsCombiner reports whether another instance should pick up the backlog's uploads.
func (c *cooperator) expectsCombiner(current view, waiting backlog) bool {
	if current.hasForeignCombiner(c.log.writerID) &&
		c.log.client.toRoundTrips(waiting.since.Sub(current.writtenAt)) < lingerTime-listingMargin {
		return true
	}
	// After a direct slot the instance that went first has left, so the next one lists again.
	return c.deferral != nil && (c.deferral.slot == current.state.Slot || c.deferral.rank > maxLeadingRank+1)
}

// hasTimedOut judges by probes rather than by the local clock, so that a
// paused or overloaded follower does not suspect a healthy combiner.
func (c *cooperator) hasTimedOut(current view, waiting backlog) bool {
	hasPassed := func(timeout roundTrips, start time.Time) bool {
		return c.log.client.toRoundTrips(current.freshAt.Sub(start)-2*current.slotInterval) > timeout
	}
	return hasPassed(slotTimeout, current.writtenAt) && hasPassed(pickupTimeout, waiting.since) &&
		(c.deferral == nil || hasPassed(slotTimeout, c.deferral.at))
}

// takeOver races the other waiting instances for the next slot, and combines if it
// wins. Unlike a listing, a race costs the store the same however many uploads there are.
func (c *cooperator) takeOver(ctx context.Context, waiting backlog) error {
	won, err := c.log.proposeSlot(ctx, waiting.proposals, true, c.log.client.toDuration(firstBatchTime))
	c.deferral, c.lostRaceCount = nil, 0
	if won {
		combiner := newCombiner(c.log)
		combiner.firstBatchAt = time.Now().Add(c.log.client.toDuration(firstBatchTime))
		return combiner.run(ctx, nil)
	}
	// The winner learns of its success as late as the losers, so their timeout starts now.
	c.deferral = &deferral{at: time.Now()}
	return err
}

func (c *cooperator) writeDirectly(ctx context.Context, waiting backlog) error {
	won, err := c.log.proposeSlot(ctx, waiting.proposals, false, 0)
	if c.lostRaceCount++; won {
		c.lostRaceCount = 0
	}
	return err
}
