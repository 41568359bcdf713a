// Package compaction merges and repacks the live packs of a repository. It keeps every object.
package compaction

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/maintenance/treecache"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Compactor runs the merges and repacks of one process. It is safe for concurrent use.
type Compactor struct {
	*job.Environment
	queues         *buildqueue.Queues
	refresher      *treecache.Refresher
	holderChecker  holderChecker
	lastAssignment assignmentCache
	// mutex guards pendingBytes, which has the bytes that await a repack or promotion in each repository with a watcher.
	mutex        sync.Mutex
	pendingBytes map[reponame.Name]int64
}

// NewCompactor returns a Compactor that updates the tip hint through refresher.
func NewCompactor(env *job.Environment, refresher *treecache.Refresher) *Compactor {
	return &Compactor{
		Environment: env, queues: buildqueue.New(env), refresher: refresher,
		holderChecker: holderChecker{checkTimes: make(map[string]time.Time)}, pendingBytes: make(map[reponame.Name]int64),
	}
}

// GetSegmentLimit returns the size at which history is cut.
func (c *Compactor) GetSegmentLimit() repack.SegmentLimit { return c.queues.GetSegmentLimit() }

// ObserveResult takes the result of an operation that this instance submitted,
// and starts the merges that fall to it in the background. It does no I/O.
func (c *Compactor) ObserveResult(name reponame.Name, result repolog.Result) {
	state := result.State
	if result.Pack == nil || !result.Verdict.IsAccepted() || len(state.Packs) == 0 {
		return
	}
	if len(state.Retained) > len(result.Previous.Retained) && result.Record.Decisions[result.DecisionIndex].Operation.Push == nil {
		c.scheduleRetainedSeal(name, state)
	}
	if state.Packs[len(state.Packs)-1].Key == result.Pack.Key {
		c.startWatcher(name, state, c.planCompaction(state))
	}
	for _, group := range c.getAssignment(result.Record, state)[result.Pack.Key] {
		c.scheduleMerge(name, group)
	}
}

// ObserveWonSlot is ObserveResult for the state after a slot that this instance wrote.
func (c *Compactor) ObserveWonSlot(name reponame.Name, state *repostate.State) {
	plan := c.planCompaction(state)
	c.startWatcher(name, state, plan)
	for _, group := range plan.groups {
		if group.isTakenOverIn(state.Slot) {
			c.scheduleMerge(name, group)
		}
	}
}

func (c *Compactor) scheduleMerge(name reponame.Name, group mergeGroup) {
	c.StartBackgroundJob(group.packs[0].Key, "compaction failed", name, len(group.packs), func(ctx context.Context) error {
		return c.runMerge(ctx, c.OpenRepository(name), group)
	})
}

func (c *Compactor) runMerge(ctx context.Context, repo *repository.Repository, group mergeGroup) error {
	run := c.NewSettlement(&job.Run{Environment: c.Environment, Repository: repo, Policy: rewritePolicy})
	if err := run.replaceGroup(ctx, group); err != nil || !group.optimize {
		return err
	}
	return c.refresher.UpdateTipHint(ctx, repo)
}

// Compact runs every job that is due in the repository, whoever owns it.
func (c *Compactor) Compact(ctx context.Context, name reponame.Name) error {
	repo := c.OpenRepository(name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	plan := c.planCompaction(state)
	if plan.hasBacklog {
		isBusy, err := c.isBusy(ctx, repo, state)
		if err == nil && isBusy && isPromotionDue(state) {
			err = job.IgnoreSuperseded(c.promoteDefaultBranch(ctx, repo, state))
		}
		if plan.groups = append(plan.groups, planSharedGroups(job.ListMergeablePacks(state), isBusy, c.queues.MaxSize)...); err != nil {
			return err
		}
	}
	for _, group := range plan.groups {
		if err := job.IgnoreSuperseded(c.runMerge(ctx, repo, group)); err != nil {
			return err
		}
	}
	return nil
}
