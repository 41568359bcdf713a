package merge

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// minEmptyBatchAge is the number of slots after a batch that changed nothing in which every call makes a trial merge. Such a batch supersedes
// the attempts for all other refs. Calls that change nothing would otherwise find each other pending, and cause one such batch after another.
const minEmptyBatchAge = 1024

// call is one call of MergeSources.
type call struct {
	service *Service
	request Request
	// decideEarly may return the outcome of the resolved request, before any other call can see that.
	decideEarly func(context.Context, *refHistory, *repostate.MergeRequest) (_ slotOutcome, isDecided bool)

	// awaitListing returns the oldest entries that the queue had on arrival.
	awaitListing func() []queueEntry

	write   *commit.Write
	target  *target
	history *refHistory
	// resolved is the stored form of request.
	resolved *repostate.MergeRequest
}

func (c *call) run(ctx context.Context, repo *repository.Repository) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	c.target = c.service.newTarget(ctx, repo, c.request)
	c.awaitListing = func() []queueEntry { return nil }
	if !c.request.IsDryRun && c.request.Old.IsZero() {
		c.awaitListing = c.service.openQueue(c.target).startListing(ctx)
	}
	defer func() {
		cancel()
		c.awaitListing()
	}()
	if err := c.readFirstState(ctx, repo); err != nil {
		return nil, err
	}
	if c.request.IsDryRun {
		return c.target.previewRequest(ctx, c.resolved, c.resolveRequest(ctx))
	}
	decide := c.decideRequest
	if c.request.ID != 0 {
		decide = c.decideOnce
	}
	outcome, err := decide(ctx)
	if err := cmp.Or(err, repoadmin.CheckVerdict(repo.Name, outcome.Refusal)); err != nil {
		return nil, err
	}
	results, err := describeOutcome(ctx, c.target, c.resolved, outcome)
	if err == nil && c.request.AuthorizeDeletion != nil {
		deletion := sourceDeletion{target: c.target, history: c.history, request: c.resolved, results: results, decidedSlot: outcome.slot}
		if err := deletion.deleteSources(ctx); err != nil {
			return nil, markOutcomeUnknown(fmt.Errorf("the sources are merged, but their deletion failed: %w", err))
		}
	}
	return results, err
}

func (c *call) readFirstState(ctx context.Context, repo *repository.Repository) error {
	c.write = repo.Committer.StartWrite(ctx, commit.Request{ID: c.request.ID, Precondition: c.request.Precondition, CheckAccess: c.request.CheckAccess})
	state, err := c.write.ReadState(ctx)
	if err != nil {
		return err
	}
	if err := c.target.setState(ctx, state); err != nil {
		return err
	}
	c.history = newRefHistory(c.target)
	c.resolved, err = c.service.newStoredRequest(c.target, c.request, c.write.GetObservedSlot())
	return err
}

// resolveRequest sets the sources of c.resolved, or its refusal. Its error is no verdict, and so leaves a key unused.
func (c *call) resolveRequest(ctx context.Context) error {
	if !c.request.IsDryRun || !c.target.state.HasMergeQueue(c.request.Ref) {
		if c.resolved.Refusal = c.target.checkRefRules(c.resolved); !c.resolved.Refusal.IsAccepted() {
			return nil
		}
	}
	if err := c.target.resolveRequest(ctx, c.write, c.request, c.resolved); err != nil || !c.resolved.Refusal.IsAccepted() {
		return err
	}
	return authorizeDeletions(c.resolved.Sources, c.request.AuthorizeDeletion)
}

// decideRequest returns the outcome of the request, which may be a refusal.
func (c *call) decideRequest(ctx context.Context) (outcome slotOutcome, err error) {
	isDecided := true
	switch err = c.resolveRequest(ctx); {
	case err != nil || !c.resolved.Refusal.IsAccepted():
		outcome = newUnloggedRefusal(c.resolved, c.resolved.Refusal)
	case c.expectsBatch(ctx):
		isDecided = false
	default:
		outcome, isDecided = c.decideEarly(ctx, c.history, c.resolved)
	}
	if err := cmp.Or(c.target.confirmAccess(ctx, c.resolved), err); err != nil || isDecided {
		return outcome, err
	}
	return c.service.newQueuedCall(c.history, c.resolved, c.request.Sources).run(ctx)
}

// expectsBatch reports whether another request was pending on arrival. A push then follows anyway, so a trial merge would save none.
func (c *call) expectsBatch(ctx context.Context) bool {
	if state := c.target.state; state.EmptyMergeSlot != 0 && state.Slot-state.EmptyMergeSlot < minEmptyBatchAge {
		return false
	}
	return slices.ContainsFunc(c.awaitListing(), func(entry queueEntry) bool {
		isPending, err := c.history.isPending(ctx, entry.MergeRequestHeader)
		return err == nil && isPending && entry.ID != c.resolved.ID
	})
}
