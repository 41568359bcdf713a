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

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	// pollInterval separates the reads of the log while another call is expected to merge.
	pollInterval = 50 * time.Millisecond
	// takeoverDelay is the wait for the call with the oldest request. Each doubling of the older requests adds it again.
	takeoverDelay = 1500 * time.Millisecond
	// maxRank is the largest number of older requests that a call counts.
	maxRank = 8
	// minPageSize leaves room in a listing for requests that are decided but not yet deleted.
	minPageSize = 64
)

// queuedCall waits until a push, its own or another call's, has decided its request.
type queuedCall struct {
	target  *target
	own     *repostate.MergeRequest
	queue   *queue
	history *refHistory

	// mergeAt is when the call stops waiting for others, and others holds the requests that it has then read.
	mergeAt time.Time
	others  []*repostate.MergeRequest
	// isAlone makes the call ignore the queue, for example after a batch failed, perhaps because of another request.
	isAlone bool
	// failure is the error of a batch of own alone. Another call may have decided own meanwhile.
	failure error
}

func (s *Service) newQueuedCall(target *target, own *repostate.MergeRequest) *queuedCall {
	return &queuedCall{target: target, own: own, queue: s.openQueue(target), history: newRefHistory(target), isAlone: own.RequiresUnchangedRef}
}

// run may stop at any point. Once the request is stored, another call may merge
// it for maxRequestAge, unless the ref is rewound or the repository is deleted first.
func (c *queuedCall) run(ctx context.Context) (repostate.MergeOutcome, error) {
	var start errgroup.Group
	start.Go(func() error { return c.target.syncState(ctx) }) // The state lacks the sources that were copied from forks.
	if !c.own.RequiresUnchangedRef {
		start.Go(func() error { return c.queue.storeRequest(ctx, c.own) })
	}
	err := start.Wait()
	if err == nil {
		err = c.waitForDecision(ctx)
	}
	if outcome, isDecided := c.history.outcomes[c.own.ID]; isDecided {
		if c.history.isObsolete(c.own.MergeRequestHeader) {
			return outcome, markOutcomeUnknown(errors.New("ref was rewound or deleted after the merge"))
		}
		return outcome, repoadmin.CheckVerdict(c.target.repo.Name, outcome.Refusal)
	}
	c.queue.deleteRequests(ctx, c.own)
	if getRefusal(err).Code != repostate.Stale { // Only that stops every other call too.
		err = markOutcomeUnknown(err)
	}
	return repostate.MergeOutcome{}, err
}

func (c *queuedCall) waitForDecision(ctx context.Context) error {
	for rankedOutcomeCount := -1; ; {
		if isDecided, err := c.checkDecision(ctx); isDecided || err != nil {
			return err
		}
		if !c.isAlone && len(c.history.outcomes) != rankedOutcomeCount {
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
	if !c.history.isDecided(c.own.ID) {
		err = c.history.readMissingSlots(ctx, c.own.ObservedSlot)
	}
	switch {
	case c.history.isDecided(c.own.ID):
		return true, nil
	case err == nil && c.own.RequiresUnchangedRef && c.target.ref.Slot > c.own.ObservedSlot:
		return false, c.target.newRejection(repostate.Stale, "ref was updated during the request")
	case err == nil && c.history.isObsolete(c.own.MergeRequestHeader):
		return false, c.target.newRejection(repostate.Stale, "ref was rewound or deleted during the request")
	default:
		return false, cmp.Or(err, c.failure)
	}
}

func (c *queuedCall) runStep(ctx context.Context) error {
	switch {
	case time.Now().Before(c.mergeAt):
		ctxtime.Sleep(ctx, pollInterval)
		return c.target.syncState(ctx)
	case c.others == nil && !c.isAlone:
		return c.readOtherRequests(ctx)
	default:
		return c.mergePending(ctx)
	}
}

// scheduleMerge sets mergeAt by the number of older requests that are pending.
func (c *queuedCall) scheduleMerge(ctx context.Context) error {
	entries, err := c.listOtherEntries(ctx, maxRank)
	rank, _ := slices.BinarySearchFunc(entries, c.queue.getKey(c.own.MergeRequestHeader), func(entry repostate.MergeRequestHeader, ownKey string) int {
		return strings.Compare(c.queue.getKey(entry), ownKey)
	})
	c.mergeAt, c.others = time.Now().Add(takeoverDelay*time.Duration(bits.Len(uint(rank)))), nil
	if len(entries) == 0 {
		c.others = []*repostate.MergeRequest{}
	}
	return err
}

// listOtherEntries returns the oldest pending requests of other calls, at most maxCount.
func (c *queuedCall) listOtherEntries(ctx context.Context, maxCount int) (entries []repostate.MergeRequestHeader, err error) {
	for entry, err := range c.queue.listEntries(ctx, max(maxCount, minPageSize)) {
		if err != nil {
			return nil, err
		}
		isPending, err := c.history.isPending(ctx, entry)
		if isPending && entry.ID != c.own.ID {
			entries = append(entries, entry)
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

// mergePending returns nil if it lost to another update of the ref, so that the call tries again.
func (c *queuedCall) mergePending(ctx context.Context) error {
	requests, err := c.selectRequests(ctx)
	if err != nil {
		return err
	}
	outcomes, err := c.target.commitRequests(ctx, requests)
	switch refusal := getRefusal(err); {
	case err == nil:
		c.history.outcomes[c.own.ID] = outcomes[0]
		c.queue.deleteRequests(ctx, requests[:len(outcomes)]...)
		return nil
	case refusal.Code == repostate.Stale || refusal.Code == repostate.Superseded:
	case len(requests) > 1:
		c.isAlone, c.others = true, nil
	case refusal.Code == repostate.Invalid && c.own.Refusal.IsAccepted():
		// Another call could succeed on another tip, so the log must decide the refusal too.
		refused := *c.own // The caller needs the sources if that other call wins.
		refused.Sources, refused.Refusal = nil, refusal
		c.own = &refused
	default:
		c.failure = err
	}
	return c.target.syncState(ctx)
}

// selectRequests returns the call's own request, and the pending ones that fit beside it.
func (c *queuedCall) selectRequests(ctx context.Context) ([]*repostate.MergeRequest, error) {
	requests, sourceCount := []*repostate.MergeRequest{c.own}, len(c.own.Sources)
	for _, other := range c.others {
		isPending, err := c.history.isPending(ctx, other.MergeRequestHeader)
		if err != nil {
			return nil, err
		}
		if isPending && sourceCount+len(other.Sources) <= MaxSourceCount {
			requests, sourceCount = append(requests, other), sourceCount+len(other.Sources)
		}
	}
	return requests, nil
}

// getRefusal returns the rejection that err stands for, or the zero Verdict.
func getRefusal(err error) repostate.Verdict {
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		return rejection.Verdict
	}
	_, isInvalidPack := errors.AsType[*ingest.PackError](err)
	switch {
	case isInvalidPack || errors.Is(err, errTooLarge):
		return repostate.Verdict{Code: repostate.Invalid, Message: err.Error()}
	case errors.Is(err, browse.ErrNotFound) || errors.Is(err, repository.ErrNotFound):
		return repostate.Verdict{Code: repostate.NotFound, Message: err.Error()}
	default:
		return repostate.Verdict{}
	}
}
