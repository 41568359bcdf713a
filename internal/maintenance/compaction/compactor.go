// Package compaction merges and repacks the live packs of a repository. It keeps every object.
package compaction

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/maintenance/snapshot"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Compactor runs the merges and repacks of one process. It is safe for concurrent use.
type Compactor struct {
	*job.Environment
	queues    *buildqueue.Queues
	refresher *snapshot.Refresher
	// mutex guards backlogs, the unoptimized bytes of each repository whose repack the process waits for.
	mutex    sync.Mutex
	backlogs map[reponame.Name]int64
}

// NewCompactor returns a Compactor that updates the tip hint through refresher.
func NewCompactor(env *job.Environment, refresher *snapshot.Refresher) *Compactor {
	return &Compactor{Environment: env, queues: buildqueue.New(env), refresher: refresher, backlogs: make(map[reponame.Name]int64)}
}

// GetSegmentLimit returns the size at which history is cut.
func (c *Compactor) GetSegmentLimit() repack.SegmentLimit { return c.queues.GetSegmentLimit() }

// ObserveResult takes the result of an operation that this instance submitted,
// and starts the merges that fall to it in the background. It does no I/O.
func (c *Compactor) ObserveResult(name reponame.Name, result repolog.Result) {
	packs := result.State.Packs
	if result.Pack != nil && result.Verdict.IsAccepted() && len(packs) > 0 && packs[len(packs)-1].Key == result.Pack.Key {
		c.scheduleOwnedMerges(name, result.State, lastSubmitter)
	}
}

// ObserveWonSlot is ObserveResult for the state after a slot that this instance wrote.
func (c *Compactor) ObserveWonSlot(name reponame.Name, state *repostate.State) {
	c.scheduleOwnedMerges(name, state, slotWinner)
}

func (c *Compactor) scheduleOwnedMerges(name reponame.Name, state *repostate.State, role owner) {
	groups := c.planMerges(state)
	if group, isDue := findRepack(groups); isDue {
		c.watchRepack(name, state, group)
	}
	for _, group := range selectOwnedMerges(groups, state.Slot, role) {
		c.scheduleMerge(name, group)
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

// Compact runs the merges of every complete group in the repository, whoever owns it.
func (c *Compactor) Compact(ctx context.Context, name reponame.Name) error {
	repo := c.OpenRepository(name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	for _, group := range c.planMerges(state) {
		if err := job.IgnoreSuperseded(c.runMerge(ctx, repo, group)); err != nil {
			return err
		}
	}
	return nil
}
