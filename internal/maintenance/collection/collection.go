package collection

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/maintenance/treecache"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// collection is one run of the collector on one repository, and its steps.
type collection struct {
	*job.Run
	collector *Collector
	links     repository.Links
	matcher   *protection.Matcher
	// markedSlot is the slot of the last head marker that this run has stored.
	markedSlot uint64
	// isLeftToClaimHolder means that the run has ended before its deletions, because it has not acquired the collection claim.
	isLeftToClaimHolder bool

	pruner      *pruning.Pruner
	settlement  *compaction.Settlement
	pins        pinReleaser
	consistency consistencyChecker
	garbage     garbageRemover
	scheduler   dueScheduler
}

func (c *Collector) newCollection(repo *repository.Repository, links repository.Links, policy job.Policy, observer job.Observer) *collection {
	run := &job.Run{Environment: c.Environment, Repository: repo, Policy: policy, Observer: observer, Report: job.Report{Repository: repo.Name}}
	settlement := c.compactor.NewSettlement(run)
	created := &collection{Run: run, collector: c, links: links, matcher: protection.NewMatcher(c.Store), pruner: settlement.Pruner, settlement: settlement}
	created.pins, created.consistency = pinReleaser{collection: created}, consistencyChecker{created}
	created.garbage, created.scheduler = garbageRemover{collection: created}, dueScheduler{collection: created}
	return created
}

// runSteps first removes packs from the state, and then from the bucket. A
// crash between any two writes leaves an object under uploads/ or due/, which
// leads a later sweep to the remaining work.
func (c *collection) runSteps(ctx context.Context) error {
	if err := c.checkReportedSlots(c.Repository.Name); err != nil {
		return err
	}
	state, err := c.ReadState(ctx)
	if err != nil {
		return err
	}
	c.InitialState = cmp.Or(c.InitialState, state)
	isQuiet := job.HasElapsed(c.Policy.Grace, state.Time.ToTime(), c.Clock.ReadTime())
	if state.Status == repostate.Frozen {
		if err := c.finishRename(ctx, state); err != nil {
			return err
		}
	}
	if err := c.deleteErasedCheckpoints(ctx, state); err != nil {
		return err
	}
	if err := c.pins.releaseExpiredDeletions(ctx, state); err != nil {
		return err
	}
	c.advanceQueues(ctx, state)
	if err := cmp.Or(c.deleteExpiredRefs(ctx, state), c.expireRecords(ctx, state), c.expireRequestKeys(ctx, state)); err != nil {
		return err
	}
	// A pack that cannot be rewritten must not keep garbage in the bucket.
	if state, err = c.LoadState(ctx); err != nil {
		return err
	}
	rewriteErr := c.rewritePacks(ctx, c.settlement.ShouldSettle(ctx, state, isQuiet))
	if rewriteErr == nil && c.Observer.OnPruned != nil {
		if state, rewriteErr = c.LoadState(ctx); rewriteErr == nil {
			c.Observer.OnPruned(state)
		}
	}
	if rewriteErr == nil && !c.Policy.IsPurge() {
		rewriteErr = treecache.MaintainTreeCache(ctx, c.Run, isQuiet || c.Policy.Exhaustive)
	}
	if rewriteErr == nil && !c.Policy.IsPurge() && !c.Policy.DryRun {
		rewriteErr = c.collector.compactor.SealRetainedPacks(ctx, c.Repository)
	}
	// A damaged repository must not keep a secret. Otherwise the exhaustive pruning must have found all that the refs need.
	c.garbage.toleratesMissingPacks = c.Policy.IsPurge() || c.Policy.IsPartOfPurge() && rewriteErr == nil
	if hasRun, err := c.garbage.collectUnlessClaimed(ctx); err != nil || !hasRun || c.Policy.DryRun {
		c.isLeftToClaimHolder = !hasRun
		return errors.Join(rewriteErr, err)
	}
	if rewriteErr == nil {
		if err := c.collector.refresher.UpdateTipHint(ctx, c.Repository); err != nil {
			return err
		}
	}
	// collectGarbage has written a marker for the work that failed, so the old ones would only accumulate.
	return errors.Join(rewriteErr, c.deleteKeys(ctx, c.DueMarkers))
}

func (c *collection) finishRename(ctx context.Context, frozen *repostate.State) error {
	if err := c.checkReportedSlots(frozen.RenameTarget); err != nil {
		return err
	}
	c.ReportProgress("finishing the rename to %s", frozen.RenameTarget)
	if c.Policy.DryRun {
		return nil
	}
	return c.Repository.FinishRename(ctx, repository.GetRename(c.Repository.Name, frozen))
}
