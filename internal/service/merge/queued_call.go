package merge

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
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
	// takeoverDelay is the wait for the call with the oldest request. Each doubling of the older requests adds it again.
	takeoverDelay = 1500 * time.Millisecond
	// maxBuilderWait limits the further wait for a call that has reserved the ref, and may since have crashed.
	maxBuilderWait = 5 * time.Second
	// maxRank is the largest number of older requests that a call counts.
	maxRank = 8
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
	builder *batchBuilder
	// sources is parallel to own.Sources.
	sources     []Source
	copyRetries copyRetries
	builders    *builderTable

	// mergeAt is when the call stops waiting for others, and others holds the requests that it has then read.
	mergeAt time.Time
	others  []*repostate.MergeRequest
	// olderEntries holds the pending requests that preceded own when mergeAt was set.
	olderEntries []queueEntry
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
	// sourceLeases is nil until an attempt has lost to an update of a source.
	sourceLeases map[string]*refLease
}

func (s *Service) newQueuedCall(history *refHistory, own *repostate.MergeRequest, sources []Source) *queuedCall {
	return &queuedCall{
		target: history.target, own: own, sources: sources, builders: &s.builders,
		queue: s.openQueue(history.target), history: history, isUnbatched: own.RequiresUnchangedRef,
	}
}

// run may stop at any point. Once the request is stored, another call may merge it for maxRequestAge
// after that, unless the ref is rewound, the repository is deleted or the credential is revoked first.
func (c *queuedCall) run(ctx context.Context) (slotOutcome, error) {
	err := c.enqueueAndWait(ctx)
	if outcome, isDecided := c.history.findOutcome(c.own.MergeRequestHeader); isDecided {
		if outcome.unconfirmed != nil {
			if err := c.target.repo.Log.Verdicts.ConfirmRecord(ctx, outcome.unconfirmed); err != nil {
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
	builder, closeBuilder := c.builders.openBuilder(c.queue.prefix, c)
	defer closeBuilder()
	defer c.stopLeases()
	c.builder = builder
	return c.waitForDecision(ctx)
}

func (c *queuedCall) waitForDecision(ctx context.Context) error {
	for rankedOutcomeCount := -1; ; {
		if isDecided, err := c.checkDecision(ctx); isDecided || err != nil {
			return err
		}
		if c.lease != nil && c.history.precedesPruning(c.own.MergeRequestHeader) { // The owner of the builder may be waiting for this call.
			c.builder.releaseIfOwned(c)
			c.isUnbatched, c.others, c.mergeAt = true, nil, time.Time{}
		}
		if !c.isUnbatched && len(c.history.outcomes) != rankedOutcomeCount {
			if err := c.scheduleMerge(ctx); err != nil {
				return err
			}
			rankedOutcomeCount = len(c.history.outcomes)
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
	case time.Now().Before(c.mergeAt) || !c.isUnbatched && (c.awaitsOtherBuilder() || !c.builder.tryAcquire(c)):
		ctxtime.Sleep(ctx, pollInterval)
		return c.target.syncState(ctx)
	case c.others == nil && !c.isUnbatched:
		return c.readOtherRequests(ctx)
	default:
		return c.mergePending(ctx)
	}
}

// awaitsOtherBuilder reports whether the call of an older request has reserved the ref, which shows that it is building a batch.
// On a saturated store, a second batch would only slow that one down.
func (c *queuedCall) awaitsOtherBuilder() bool {
	return c.builder.owner.Load() != c && time.Since(c.mergeAt) < maxBuilderWait && slices.ContainsFunc(c.target.state.RefLeases, func(lease repostate.RefLease) bool {
		return lease.Ref == c.target.refName && slices.ContainsFunc(c.olderEntries, func(entry queueEntry) bool { return entry.ID == lease.Holder })
	})
}

// scheduleMerge sets mergeAt by the number of older requests that are pending.
func (c *queuedCall) scheduleMerge(ctx context.Context) error {
	c.builder.releaseIfOwned(c)
	entries, err := c.listOtherEntries(ctx, maxRank)
	rank, _ := slices.BinarySearchFunc(entries, cmp.Or(c.slowKey, c.queue.getKey(c.own.MergeRequestHeader)), func(entry queueEntry, ownKey string) int {
		return strings.Compare(entry.key, ownKey)
	})
	c.mergeAt, c.others = time.Now().Add(takeoverDelay*time.Duration(bits.Len(uint(rank)))+c.getSlowInstanceDelay()), nil
	c.olderEntries = entries[:rank]
	if len(entries) == 0 {
		c.others = []*repostate.MergeRequest{}
	}
	return err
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

// readOtherRequests syncs after the listing, so that the state has the sources of every request.
func (c *queuedCall) readOtherRequests(ctx context.Context) error {
	entries, err := c.listOtherEntries(ctx, MaxSourceCount)
	if err != nil {
		return err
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
