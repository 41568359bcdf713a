package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

const (
	// pollInterval separates the reads of the log while another call is expected to merge.
	pollInterval = 50 * time.Millisecond
	// minPageSize leaves room in a listing for requests that are decided but not yet deleted.
	minPageSize = 64
)

// queuedCall waits until a push, its own or another call's, has decided its request.
type queuedCall struct {
	target *target
	// own is the zero value in MergeForHolder.
	own     *repostate.MergeRequest
	queue   *queue
	history *refHistory
	// sources is parallel to own.Sources.
	sources     []Source
	copyRetries copyRetries

	queuedAt time.Time
	schedule buildSchedule
	// others is nil until the call has read the requests for its next batch.
	others []*repostate.MergeRequest
	// isUnbatched makes the call ignore the queue, for example after a batch failed, perhaps because of another request.
	isUnbatched bool
	// unservedIDs holds the listed requests that precede a pruning.
	unservedIDs []repostate.MergeRequestID
	// slowKey is the key of own if the instance was slow when it stored that, and otherwise empty.
	slowKey string
	// failure is the error of a batch of own alone. Another call may have decided own meanwhile.
	failure error
	// lease is nil until the call has tried to merge.
	lease *refLease
	// hasSyncedLease means that the target's state follows the first write of lease.
	hasSyncedLease bool
	// sourceLeases is nil until an attempt has lost to an update of a source.
	sourceLeases map[string]*refLease
}

func (s *Service) newQueuedCall(history *refHistory, own *repostate.MergeRequest, sources []Source) *queuedCall {
	return &queuedCall{
		target: history.target, own: own, sources: sources, queuedAt: time.Now(),
		queue: s.openQueue(history.target), history: history, isUnbatched: own.RequiresUnchangedRef,
	}
}

// run may stop at any point. Once the request is stored, another call may merge it for maxRequestAge
// after that, unless the ref is rewound, the repository is deleted or the credential is revoked first.
func (c *queuedCall) run(ctx context.Context) (slotOutcome, error) {
	err := c.enqueueAndWait(ctx)
	if outcome, isDecided := c.history.findOutcome(c.own.MergeRequestHeader); isDecided {
		if outcome.unconfirmed != nil {
			if err := c.target.repo.Log.Verdicts.ConfirmRecord(ctx, outcome.unconfirmed, outcome.unconfirmedPack); err != nil {
				return slotOutcome{}, markOutcomeUnknown(err)
			}
		}
		return outcome, nil
	}
	c.queue.deleteRequests(ctx, c.own)
	if getRefusal(err).Code != repostate.Stale { // Only that stops every other call too.
		return slotOutcome{}, markOutcomeUnknown(err)
	}
	return newUnloggedRefusal(c.own, getRefusal(c.target.preferRenameRejection(ctx, err))), nil
}

func (c *queuedCall) enqueueAndWait(ctx context.Context) error {
	var start errgroup.Group
	start.Go(panicguard.Wrap(func() error { return c.target.syncState(ctx) }))
	if !c.own.RequiresUnchangedRef {
		start.Go(panicguard.Wrap(func() error { return c.announceRequest(ctx) }))
		defer c.deleteSlowRequest(ctx)
		defer c.queue.startRenewals(ctx, c.own)()
	}
	if err := start.Wait(); err != nil {
		return err
	}
	defer c.stopLeases()
	return c.waitForDecision(ctx)
}

func (c *queuedCall) waitForDecision(ctx context.Context) error {
	for rankedOutcomeCount := -1; ; {
		if isDecided, err := c.checkDecision(ctx); isDecided || err != nil {
			return err
		}
		if c.lease != nil && c.history.precedesPruning(c.own.MergeRequestHeader) { // The builder may be waiting for this call.
			c.isUnbatched, c.others = true, nil
		}
		if !c.isUnbatched && len(c.history.outcomes) != rankedOutcomeCount {
			if err := c.scheduleMerge(ctx); err != nil {
				return err
			}
			rankedOutcomeCount = len(c.history.outcomes)
			continue // The state may have advanced.
		}
		if err := c.runStep(ctx); err != nil {
			return err
		}
	}
}

func (c *queuedCall) checkDecision(ctx context.Context) (isDecided bool, err error) {
	if !c.history.isDecided(c.own.MergeRequestHeader) {
		err = c.history.readMissingSlots(ctx, c.own.ObservedSlot)
	}
	if c.history.isDecided(c.own.MergeRequestHeader) {
		return true, nil
	}
	if err == nil && c.history.hasDecidedKey(c.own.MergeRequestHeader) {
		return false, errDecidedByCopy
	}
	return false, cmp.Or(err, c.history.checkObsolescence(c.own), c.failure)
}

func (c *queuedCall) runStep(ctx context.Context) error {
	switch {
	case c.isUnbatched:
		return c.mergePending(ctx)
	case !c.tryBecomeBuilder(ctx):
		c.others, c.hasSyncedLease = nil, c.lease != nil && c.lease.hasRenewed()
		ctxtime.Sleep(ctx, pollInterval)
		return c.target.syncState(ctx)
	case c.others == nil:
		return c.readOtherRequests(ctx)
	default:
		return c.mergePending(ctx)
	}
}

// tryBecomeBuilder reports whether the call may start an attempt. The order of the leases in the log selects one of the calls that take over.
func (c *queuedCall) tryBecomeBuilder(ctx context.Context) bool {
	c.history.readLastBatch(ctx)
	now, leaseCount := time.Now(), c.countPrecedingLeases(c.target.state)
	c.schedule.setLeases(now, leaseCount, c.lease != nil && c.holdsLease(c.target.state), now.Sub(c.queuedAt))
	isDue, isOldest := c.schedule.isDue(now, leaseCount), c.schedule.rank == 0
	switch {
	case c.lease != nil:
	case isOldest && c.schedule.isDue(now, 0): // Later leases then cannot delay it.
		c.lease = c.target.startLease(ctx, c.target.refName, c.own.ID, leaseDelay+c.getSlowInstanceDelay())
	case isDue:
		c.lease = c.target.startLease(ctx, c.target.refName, c.own.ID, 0)
	}
	return isDue && (isOldest || c.hasSyncedLease)
}

// scheduleMerge sets the schedule by the number of older requests that are pending.
func (c *queuedCall) scheduleMerge(ctx context.Context) error {
	ownKey := cmp.Or(c.slowKey, c.queue.getKey(c.own.MergeRequestHeader))
	entries, err := c.listOtherEntries(ctx, maxRank)
	rank, _ := slices.BinarySearchFunc(entries, ownKey, func(entry queueEntry, key string) int { return strings.Compare(entry.key, key) })
	c.schedule, c.others = newBuildSchedule(time.Now(), c.own.ID, rank, c.getSlowInstanceDelay()), nil
	if err != nil || c.schedule.delay > 0 || len(entries) == maxRank {
		return err
	}
	return c.readListedRequests(ctx, entries)
}

// listOtherEntries returns the oldest pending requests of other calls, at most maxCount.
func (c *queuedCall) listOtherEntries(ctx context.Context, maxCount int) (entries []queueEntry, err error) {
	isListed := map[repostate.MergeRequestID]bool{c.own.ID: true} // Each copy of a keyed request has an entry.
	c.unservedIDs = nil
	for entry, err := range c.queue.listEntries(ctx, max(maxCount, minPageSize)) {
		if err != nil {
			return nil, err
		}
		if c.history.precedesPruning(entry.MergeRequestHeader) {
			c.unservedIDs = append(c.unservedIDs, entry.ID)
		}
		isPending, err := c.history.isPending(ctx, entry.MergeRequestHeader)
		if isPending && !isListed[entry.ID] {
			isListed[entry.ID], entries = true, append(entries, entry)
		}
		if err != nil || len(entries) == maxCount {
			return entries, err
		}
	}
	return entries, nil
}

func (c *queuedCall) readOtherRequests(ctx context.Context) error {
	entries, err := c.listOtherEntries(ctx, MaxSourceCount)
	if err != nil {
		return err
	}
	return c.readListedRequests(ctx, entries)
}

// readListedRequests syncs after the listing of entries, so that the state has the sources of every request.
func (c *queuedCall) readListedRequests(ctx context.Context, entries []queueEntry) error {
	if c.others = []*repostate.MergeRequest{}; len(entries) == 0 {
		return nil
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { c.others = c.queue.readRequests(ctx, entries) })
	return c.target.syncState(ctx)
}

// getRefusal returns the rejection that err stands for, or the zero Verdict.
func getRefusal(err error) repostate.Verdict {
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		return rejection.Verdict
	}
	_, isInvalidPack := errors.AsType[*ingest.PackError](err)
	switch {
	case isInvalidPack || errors.Is(err, errTooLarge) || errors.Is(err, admission.ErrTooLarge),
		errors.Is(err, browse.ErrWrongType) || errors.Is(err, browse.ErrInvalidRevision):
		return repostate.Verdict{Code: repostate.Invalid, Message: err.Error()}
	case errors.Is(err, writelimit.ErrExceeded):
		return repostate.Verdict{Code: repostate.Restricted, Message: err.Error()}
	case errors.Is(err, browse.ErrNotFound) || errors.Is(err, repository.ErrNotFound):
		return repostate.Verdict{Code: repostate.NotFound, Message: err.Error()}
	default:
		return repostate.Verdict{}
	}
}
