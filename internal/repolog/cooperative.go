package repolog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// contendedAge is the age of another writer's slot up to which a direct attempt is likely to collide.
	contendedAge roundTrips = 5
	// maxDirectAttempts is the number of lost races after which a Log combines even if nobody else waits.
	maxDirectAttempts = 2
	// A follower suspects that nobody combines once a probe shows no slot
	// slotTimeout after the last one and pickupTimeout after its own upload.
	slotTimeout   roundTrips = 3
	pickupTimeout roundTrips = 4
	// sharedUseAge is the age up to which a read suggests that other clients push too.
	sharedUseAge roundTrips = 16
	// initialRankLimit is above 1 because listings differ: each instance may find another one first.
	initialRankLimit = 3
	// spareUploadCount is the number of uploads that a contender lists beyond its rank limit. In
	// a burst every instance lists, and a store's work grows with the keys. See journal/commit-policy.md.
	spareUploadCount = 8
	// rankGrowth multiplies the number of candidates after each timeout.
	rankGrowth = 4
)

// cooperator is the state of the Cooperative strategy while a Log has a backlog.
type cooperator struct {
	log *Log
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
	// rank is the number of undecided uploads before this Log's first, and
	// rankLimit the rank from which this Log deferred.
	rank, rankLimit int
}

// runStep chooses by the newest slot: follow a combiner, contend for that role, or write directly.
func (c *cooperator) runStep(ctx context.Context) error {
	waiting := c.log.getBacklog()
	current, changed := c.log.watch()
	isRecent := c.log.client.getAge(current.writtenAt) < contendedAge
	switch {
	case c.isBehind(current, waiting):
		return c.log.readNewerSlots(ctx)
	case c.expectsCombiner(current, waiting) && !c.hasTimedOut(current, waiting):
		if current.isPaced() {
			return c.followPaced(ctx, current, changed)
		}
		return c.follow(ctx, waiting)
	case c.expectsCombiner(current, waiting):
		return c.contend(ctx, c.startRanking(ctx, c.getTakeoverRankLimit(current)))
	case c.lostRaceCount > 0 || (isRecent && current.state.WriterID != c.log.writerID):
		return c.contend(ctx, c.startRanking(ctx, initialRankLimit))
	case isRecent || c.expectsOtherPushes(current, waiting):
		return c.writeAndList(ctx, waiting)
	default:
		return c.writeDirectly(ctx, waiting)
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
	// After a direct slot the instance that went first has left, so the next few list again.
	return c.deferral != nil && (c.deferral.slot == current.state.Slot || c.deferral.rank >= rankGrowth)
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

// getTakeoverRankLimit admits more candidates after each timeout without a new slot.
func (c *cooperator) getTakeoverRankLimit(current view) int {
	if c.deferral != nil && c.deferral.slot == current.state.Slot {
		return c.deferral.rankLimit * rankGrowth
	}
	return rankGrowth
}

func (c *cooperator) writeDirectly(ctx context.Context, waiting backlog) error {
	won, err := c.log.proposeSlot(ctx, waiting.proposals, false, 0)
	if c.lostRaceCount++; won {
		c.lostRaceCount = 0
	}
	return err
}

// writeAndList writes directly and looks for other uploads meanwhile. Without
// that, a Log with a steady backlog would win every slot and starve the others,
// and a burst would get its combiner only after the first lost race.
func (c *cooperator) writeAndList(ctx context.Context, waiting backlog) error {
	ranking := c.startRanking(ctx, initialRankLimit)
	if err := c.writeDirectly(ctx, waiting); err != nil {
		return err
	}
	if c.lostRaceCount > 0 {
		return c.contend(ctx, ranking)
	}
	if err := ranking.listing.Wait(); err != nil {
		return err
	}
	listed := ranking.combiner.selectCandidates(ranking.listed, c.log.GetCachedState())
	if slices.ContainsFunc(listed, func(candidate listedUpload) bool { return !c.log.isAnnounced(candidate.ticket.ID) }) {
		return ranking.combiner.run(ctx, listed)
	}
	return nil
}

// ranking is a listing of the first undecided uploads, which shows whether this Log ranks below rankLimit.
type ranking struct {
	rankLimit int
	// combiner runs if it does.
	combiner *combiner
	listing  errgroup.Group
	// listed is set when listing has ended.
	listed []listedUpload
}

func (c *cooperator) startRanking(ctx context.Context, rankLimit int) *ranking {
	started := &ranking{rankLimit: rankLimit, combiner: newCombiner(c.log)}
	started.listing.Go(func() (err error) {
		started.listed, err = c.log.listFirstUploads(ctx, rankLimit+spareUploadCount)
		return err
	})
	return started
}

// contend syncs, and writes the next slot if one of this Log's uploads ranks below
// the limit. The rank only thins the candidates: any number of combiners is safe.
func (c *cooperator) contend(ctx context.Context, ranking *ranking) error {
	previousSlot := c.log.GetCachedState().Slot
	_, syncErr := c.log.awaitRound(ctx, c.log.joinNextRound())
	if err := errors.Join(syncErr, ranking.listing.Wait()); err != nil {
		return err
	}
	current, _ := c.log.watch()
	waiting := c.log.getBacklog()
	listed := ranking.combiner.selectCandidates(ranking.listed, current.state)
	rank := waiting.findRank(listed)
	hasNewCombiner := current.state.Slot > previousSlot && current.hasForeignCombiner(c.log.writerID) &&
		c.log.client.getAge(current.writtenAt) < contendedAge
	c.deferral = nil
	switch {
	case len(waiting.proposals) == 0:
		return nil
	case hasNewCombiner || rank >= ranking.rankLimit:
		c.deferral = &deferral{at: time.Now(), slot: current.state.Slot, rank: rank, rankLimit: ranking.rankLimit}
		return nil
	case len(listed) <= len(waiting.proposals) && ranking.rankLimit == initialRankLimit && c.lostRaceCount < maxDirectAttempts:
		return c.writeDirectly(ctx, waiting)
	default:
		c.lostRaceCount = 0
		if rank == len(listed) { // Without the time of an own upload, abandoned ones cannot be told apart.
			listed = nil
		}
		return ranking.combiner.run(ctx, listed)
	}
}
