package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// orphanedAttemptTimeout bounds an attempt for the requests of other calls after its own call has been canceled.
const orphanedAttemptTimeout = time.Minute

// mergePending returns nil if it lost to another update of the ref, so that the call tries again.
func (c *queuedCall) mergePending(ctx context.Context) error {
	requests, err := c.selectRequests(ctx)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if c.lease == nil {
		c.lease = c.target.startLease(ctx, c.target.refName, c.own.ID, leaseDelay)
	}
	basisSlot, startedAt := c.target.state.Slot, time.Now()
	attemptContext := ctx
	if slices.ContainsFunc(requests, func(request *repostate.MergeRequest) bool { return request != c.own }) {
		// A builder has often waited for most of its client's timeout. If its attempt ended with it, no long batch would ever finish.
		var cancel context.CancelFunc
		attemptContext, cancel = delayCancellation(ctx, orphanedAttemptTimeout)
		defer cancel()
	}
	attemptContext, watch := c.watchAttempt(attemptContext)
	merges, slot, err := c.target.commitRequests(attemptContext, c.history, requests, c.selectLeases, watch.markAccepted)
	cause := watch.stop()
	switch refusal := getRefusal(err); {
	case err == nil:
		c.history.addOutcomes(slotOutcome{slot: slot, basisSlot: basisSlot}, merges)
		return c.finishBatch(ctx, requests[:len(merges.Outcomes)])
	case errors.Is(cause, errAttemptPreempted):
		return c.target.advanceState(ctx)
	case errors.Is(cause, errAttemptLost), refusal.Code == repostate.Stale || refusal.Code == repostate.Superseded,
		refusal.Code == repostate.Protected && c.target.repo.Log.NewCursor().State.Slot > basisSlot: // A source lost its check.
		c.recordLoss(ctx, refusal.Ref, startedAt)
		return c.target.advanceState(ctx)
	}
	c.isUnbatched, c.others = true, nil
	if syncErr := c.target.syncState(ctx); syncErr != nil {
		return syncErr
	}
	if len(requests) == 1 && requests[0] == c.own {
		if failure := c.restoreSources(ctx, err); failure != nil {
			c.recordFailure(failure)
		}
	}
	return nil
}

func (c *queuedCall) finishBatch(ctx context.Context, requests []*repostate.MergeRequest) error {
	c.queue.deleteRequests(ctx, requests...)
	if c.history.isDecided(c.own.MergeRequestHeader) {
		return nil
	}
	return c.target.syncState(ctx)
}

// restoreSources returns nil if it has copied the sources from their forks again, and otherwise
// the error of the request. No ref protects those copies from a pruning.
func (c *queuedCall) restoreSources(ctx context.Context, failure error) error {
	if !mayFollowPruning(failure) || !c.copyRetries.allowRetry(c.target.state) {
		return failure
	}
	if isDecided, err := c.checkDecision(ctx); isDecided || err != nil {
		return failure
	}
	hasCopied, err := c.target.copySourcesAgain(ctx, c.sources, c.own.Sources)
	switch {
	case getRefusal(err).Code == repostate.NotFound && c.target.state.ValidationFloor > c.own.ObservedSlot:
		return err
	case err == nil && hasCopied && c.target.syncState(ctx) == nil:
		return nil
	default:
		return failure
	}
}

// recordFailure handles the error of a batch of the call's own request alone.
func (c *queuedCall) recordFailure(err error) {
	refusal := getRefusal(err)
	if !slices.Contains([]repostate.VerdictCode{repostate.Invalid, repostate.NotFound, repostate.Restricted}, refusal.Code) || !c.own.Refusal.IsAccepted() {
		c.failure = err
		return
	}
	// Another call could succeed on another tip, so the log must decide the refusal too.
	refused := *c.own // The caller needs the sources if that other call wins.
	refused.Sources, refused.Refusal = nil, refusal
	c.own = &refused
}

// selectRequests returns the oldest pending requests that fit one batch, which need not include the call's own.
func (c *queuedCall) selectRequests(ctx context.Context) (requests []*repostate.MergeRequest, err error) {
	if c.own.Credential != nil && !c.history.isDecided(c.own.MergeRequestHeader) && !c.history.hasDecidedKey(c.own.MergeRequestHeader) {
		requests = append(requests, c.own)
	}
	for _, other := range c.others {
		isPending, err := c.history.isPending(ctx, other.MergeRequestHeader)
		if err != nil {
			return nil, err
		}
		if isPending && other.Credential != nil && c.target.confirmAccess(ctx, other) == nil {
			requests = append(requests, other)
		}
	}
	slices.SortStableFunc(requests, func(a, b *repostate.MergeRequest) int { return cmp.Compare(a.CreatedAt, b.CreatedAt) })
	sourceCount := 0
	for index, request := range requests {
		if index > 0 && sourceCount+len(request.Sources) > MaxSourceCount {
			return requests[:index], nil
		}
		sourceCount += len(request.Sources)
	}
	return requests, nil
}
