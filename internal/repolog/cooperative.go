package repolog

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repostate"
)

const (
	// contendedAge is the age of another writer's slot up to which a direct attempt is likely to collide.
	contendedAge roundTrips = 5
	// takeoverTimeout is the wait for a new slot after which a follower suspects that nobody combines.
	takeoverTimeout roundTrips = 5
	takeoverJitter  roundTrips = 1
	// minFollowInterval bounds the polling rate of a follower.
	minFollowInterval roundTrips = 0.5
	// rankGrowth multiplies the number of candidates after each takeover timeout.
	rankGrowth = 4
)

// cooperator is the state of the Cooperative strategy while a Log has a backlog.
type cooperator struct {
	log *Log
	// hasLostRace means that a direct attempt has failed since the backlog was last empty.
	hasLostRace bool
	// deferredAt is when the last listing showed that another instance should combine.
	deferredAt time.Time
	// timeoutCount counts the takeover timeouts since the slot timeoutSlot appeared.
	timeoutCount int
	timeoutSlot  uint64
}

// runStep chooses by the newest slot: follow a combiner, contend for that role, or write directly.
func (c *cooperator) runStep(ctx context.Context) error {
	client, waiting := c.log.client, c.log.getBacklog()
	current, _ := c.log.watch()
	isForeign := current.state.WriterID != c.log.writerID
	switch {
	case current.head > current.state.Slot && !c.hasLostRace:
		_, err := c.log.awaitRound(ctx, c.log.joinAnyRound())
		return err
	case c.expectsCombiner(current, waiting):
		if !c.hasTimedOut(current, waiting) {
			return c.follow(ctx)
		}
		c.timeoutCount++
		return c.contend(ctx)
	case c.hasLostRace || (isForeign && client.getAge(current.writtenAt) < contendedAge):
		return c.contend(ctx)
	default:
		won, err := c.log.proposeSlot(ctx, waiting.proposals, false)
		c.hasLostRace = !won
		return err
	}
}

// expectsCombiner reports whether another instance should list the backlog's uploads.
func (c *cooperator) expectsCombiner(current view, waiting backlog) bool {
	if current.state.Slot != c.timeoutSlot {
		c.timeoutCount, c.timeoutSlot = 0, current.state.Slot
	}
	isCombining := current.state.Combining && current.state.WriterID != c.log.writerID &&
		c.log.client.toRoundTrips(waiting.since.Sub(current.writtenAt)) < lingerTime-listingMargin
	return isCombining || !c.deferredAt.IsZero()
}

func (c *cooperator) hasTimedOut(current view, waiting backlog) bool {
	client := c.log.client
	lastEvent := slices.MaxFunc([]time.Time{current.writtenAt, waiting.since, c.deferredAt}, time.Time.Compare)
	return time.Since(lastEvent) > client.toDuration(takeoverTimeout)+client.drawDuration(client.toDuration(takeoverJitter))
}

// follow reads the next slots once.
func (c *cooperator) follow(ctx context.Context) error {
	nextStepAt := time.Now().Add(c.log.client.toDuration(minFollowInterval))
	_, err := c.log.awaitRound(ctx, c.log.joinAnyRound())
	sleep(ctx, time.Until(nextStepAt))
	return err
}

// contend lists the undecided uploads and combines them if one of this Log's
// is among the first. The rank only thins the candidates: any number of
// combiners is safe, and each timeout admits more.
func (c *cooperator) contend(ctx context.Context) error {
	previousSlot, round := c.log.GetCachedState().Slot, c.log.joinNextRound()
	combiner := newCombiner(c.log)
	listed, err := combiner.listUploads(ctx)
	if <-round.done; err != nil || round.err != nil {
		return errors.Join(err, round.err)
	}
	state, waiting := c.log.GetCachedState(), c.log.getBacklog()
	listed = combiner.selectCandidates(listed, state)
	rankLimit := 1
	for range min(c.timeoutCount, 5) {
		rankLimit *= rankGrowth
	}
	isOwn := func(candidate listedUpload) bool {
		return slices.ContainsFunc(waiting.proposals, func(own repostate.Proposal) bool { return own.Ticket == candidate.ticket })
	}
	// An own upload that the listing lacks was collected, and only this Log can propose it.
	rank := slices.IndexFunc(listed, isOwn)
	hasNewCombiner := state.Slot > previousSlot && state.Combining && c.log.client.getAge(c.getWrittenAt()) < contendedAge
	if len(waiting.proposals) == 0 || hasNewCombiner || rank >= rankLimit {
		c.deferredAt = time.Now()
		return nil
	}
	c.hasLostRace, c.deferredAt = false, time.Time{}
	return combiner.run(ctx, listed)
}

func (c *cooperator) getWrittenAt() time.Time {
	current, _ := c.log.watch()
	return current.writtenAt
}
