package repolog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxLeadingRank is above 0 because listings differ: each instance may find another one first.
	maxLeadingRank = 2
	// rankedUploadCount is the number of undecided uploads that a contender lists. In a burst
	// every instance lists, and a store's work grows with the keys. See journal/takeover.md.
	rankedUploadCount = 11
	// maxDirectAttempts is the number of lost races after which a Log combines even if nobody else waits.
	maxDirectAttempts = 2
)

// ranking is a listing of the first undecided uploads. It thins the instances that
// combine to a few, although any number of combiners is safe.
type ranking struct {
	listing errgroup.Group
	// listed is set when listing has ended.
	listed []listedUpload
}

func (c *cooperator) startRanking(ctx context.Context) *ranking {
	started := &ranking{}
	started.listing.Go(func() (err error) {
		started.listed, err = c.log.listFirstUploads(ctx, rankedUploadCount)
		return err
	})
	return started
}

// writeAndList writes directly and looks for other uploads meanwhile. Without
// that, a Log with a steady backlog would win every slot and starve the others,
// and a burst would get its combiner only after the first lost race.
func (c *cooperator) writeAndList(ctx context.Context, waiting backlog) error {
	ranking := c.startRanking(ctx)
	if err := c.writeDirectly(ctx, waiting); err != nil {
		return err
	}
	if c.lostRaceCount > 0 {
		return c.contendForSlot(ctx, ranking)
	}
	if err := ranking.listing.Wait(); err != nil {
		return err
	}
	listed := c.log.selectCandidates(ranking.listed)
	if slices.ContainsFunc(listed, func(candidate listedUpload) bool { return !c.log.isAnnounced(candidate.ticket.ID) }) {
		return newCombiner(c.log).run(ctx, listed)
	}
	return nil
}

// contendForSlot syncs, and writes the next slot if one of this Log's uploads has a leading rank.
func (c *cooperator) contendForSlot(ctx context.Context, ranking *ranking) error {
	previousSlot := c.log.reader.GetCachedState().Slot
	_, syncErr := c.log.reader.awaitRound(ctx, c.log.reader.joinNextRound())
	if err := errors.Join(syncErr, ranking.listing.Wait()); err != nil {
		return err
	}
	current, _ := c.log.reader.watchView()
	waiting := c.log.getBacklog()
	listed := c.log.selectCandidates(ranking.listed)
	rank := waiting.findRank(listed)
	hasNewCombiner := current.state.Slot > previousSlot && current.hasForeignCombiner(c.log.writerID) &&
		c.log.client.getAge(current.writtenAt) < contendedAge
	c.deferral = nil
	switch {
	case len(waiting.proposals) == 0:
		return nil
	case hasNewCombiner || rank > maxLeadingRank:
		c.deferral = &deferral{at: time.Now(), slot: current.state.Slot, rank: rank}
		return nil
	case len(listed) <= len(waiting.proposals) && c.lostRaceCount < maxDirectAttempts:
		return c.writeDirectly(ctx, waiting)
	default:
		c.lostRaceCount = 0
		return newCombiner(c.log).run(ctx, listed)
	}
}
