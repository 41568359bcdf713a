package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// mergePending returns nil if it lost to another update of the ref, so that the call tries again.
func (c *queuedCall) mergePending(ctx context.Context) error {
	requests, sourceCount, err := c.selectRequests(ctx)
	if err != nil {
		return err
	}
	outcomes, err := c.target.commitRequests(ctx, requests)
	switch refusal := getRefusal(err); {
	case err == nil:
		return c.finishBatch(ctx, requests[:len(outcomes)], outcomes)
	case refusal.Code == repostate.Stale || refusal.Code == repostate.Superseded:
		if !c.isAlone {
			c.builder.recordLoss(sourceCount)
			c.excludeIfIndivisible(requests, sourceCount)
		}
		return c.target.advanceState(ctx)
	}
	c.builder.releaseIfOwned(c)
	c.isAlone, c.others = true, nil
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

// excludeIfIndivisible leaves a large request that has lost by itself to its own call, so that it blocks no later request.
func (c *queuedCall) excludeIfIndivisible(requests []*repostate.MergeRequest, sourceCount int) {
	switch {
	case len(requests) > 1 || sourceCount <= minSourceLimit:
	case requests[0] == c.own:
		c.builder.releaseIfOwned(c)
		c.isAlone, c.others = true, nil
	default:
		c.others = slices.DeleteFunc(c.others, func(other *repostate.MergeRequest) bool { return other == requests[0] })
	}
}

func (c *queuedCall) finishBatch(ctx context.Context, requests []*repostate.MergeRequest, outcomes []repostate.MergeOutcome) error {
	c.history.addOutcomes(c.target.state.Slot, outcomes...)
	c.queue.deleteRequests(ctx, append(requests, c.mergeBacklog(ctx)...)...)
	if c.history.isDecided(c.own.MergeRequestHeader) {
		return nil
	}
	return c.target.syncState(ctx)
}

// mergeBacklog follows a reduced batch with larger ones, until one fails, and returns the requests that they decide.
// The pushes that made the batch shrink have just lost, and need more round trips to try again than this call.
func (c *queuedCall) mergeBacklog(ctx context.Context) (decided []*repostate.MergeRequest) {
	for !c.isAlone && c.builder.sourceLimit < MaxSourceCount && c.target.setState(ctx, c.target.state) == nil {
		c.builder.recordWin()
		requests, sourceCount, err := c.selectRequests(ctx)
		if err != nil || len(requests) == 0 || sourceCount > c.builder.sourceLimit {
			break
		}
		outcomes, err := c.target.commitRequests(ctx, requests)
		if err != nil { // The calls of those requests continue.
			break
		}
		c.history.addOutcomes(c.target.state.Slot, outcomes...)
		decided = append(decided, requests[:len(outcomes)]...)
	}
	return decided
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
	if refusal.Code != repostate.Invalid && refusal.Code != repostate.NotFound || !c.own.Refusal.IsAccepted() {
		c.failure = err
		return
	}
	// Another call could succeed on another tip, so the log must decide the refusal too.
	refused := *c.own // The caller needs the sources if that other call wins.
	refused.Sources, refused.Refusal = nil, refusal
	c.own = &refused
}

// selectRequests returns the oldest pending requests that fit one batch, which need not include the call's own.
func (c *queuedCall) selectRequests(ctx context.Context) (requests []*repostate.MergeRequest, sourceCount int, err error) {
	if !c.history.isDecided(c.own.MergeRequestHeader) {
		requests = append(requests, c.own)
	}
	for _, other := range c.others {
		isPending, err := c.history.isPending(ctx, other.MergeRequestHeader)
		if err != nil {
			return nil, 0, err
		}
		if isPending && other.Credential != nil && c.target.confirmAccess(ctx, other) == nil {
			requests = append(requests, other)
		}
	}
	slices.SortStableFunc(requests, func(a, b *repostate.MergeRequest) int { return cmp.Compare(a.CreatedAt, b.CreatedAt) })
	for index, request := range requests {
		if index > 0 && sourceCount+len(request.Sources) > c.builder.sourceLimit {
			return requests[:index], sourceCount, nil
		}
		sourceCount += len(request.Sources)
	}
	return requests, sourceCount, nil
}
