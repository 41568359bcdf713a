package compaction

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// watcher checks one repository in every TakeoverPeriod, while that has a due repack, a backlog or its small outputs. It runs the jobs that no instance has claimed.
type watcher struct {
	*Compactor
	name reponame.Name
	// repackKey is the key of the first input of the repack that was due at the last check, or empty.
	repackKey string
}

// SumPendingBytes returns job.Stats.UnoptimizedBytes.
func (c *Compactor) SumPendingBytes() (total int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, byteCount := range c.pendingBytes {
		total += byteCount
	}
	return total
}

// reportPendingBytes has no effect unless the repository has a watcher.
func (c *Compactor) reportPendingBytes(name reponame.Name, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isWatched := c.pendingBytes[name]; isWatched {
		c.pendingBytes[name] = byteCount
	}
}

// ShareBacklog makes the process take part in the repacks of the repository, if that has a backlog.
func (c *Compactor) ShareBacklog(ctx context.Context, name reponame.Name) error {
	state, err := c.OpenRepository(name).Log.ReadState(ctx, repolog.Fresh)
	if err == nil {
		c.startWatcher(name, state, c.planCompaction(state))
	}
	return err
}

// startWatcher does nothing if the repository has a watcher, or needs none. plan is that of state.
func (c *Compactor) startWatcher(name reponame.Name, state *repostate.State, plan compactionPlan) {
	if !c.needsWatcher(plan) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isWatched := c.pendingBytes[name]; isWatched || len(c.pendingBytes) >= job.MaxBackgroundJobs {
		return
	}
	w := &watcher{Compactor: c, name: name}
	c.pendingBytes[name] = 0
	if group, isDue := plan.findRepack(); isDue {
		c.pendingBytes[name], w.repackKey = odb.SumUnoptimizedSizes(state), group.packs[0].Key
	}
	c.StartGoroutine(func(ctx context.Context) {
		c.LogFailure(ctx, "claimed repack failed", name, panicguard.Wrap(func() error { return w.watchRepository(ctx) })())
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.pendingBytes, name)
	})
}

// watchRepository returns when the repository needs no watcher, or when it has taken over a repack.
// A check sends no request if the cached state shows the former.
func (w *watcher) watchRepository(ctx context.Context) error {
	for hasRunJob := false; hasRunJob || ctxtime.Sleep(ctx, TakeoverPeriod); {
		repo := w.OpenRepository(w.name)
		if cached := repo.Log.NewCursor().State; cached.Slot > 0 && !w.needsWatcher(w.planCompaction(cached)) {
			return nil
		}
		if leavesJobsToOthers(repo) {
			hasRunJob = false
			continue
		}
		state, err := repo.Log.ReadState(ctx, repolog.Fresh)
		if err != nil {
			return err
		}
		plan, isFinished := w.planCompaction(state), true
		if group, isDue := plan.findRepack(); isDue {
			hasRunJob = false
			isFinished, err = w.takeOverRepack(ctx, state, group)
		} else if plan.hasBacklog {
			isFinished, w.repackKey = false, ""
			hasRunJob, err = w.runBacklogJob(ctx, repo, state)
		} else if groups := planOutputMerges(plan.segments, w.queues.MaxSize); len(groups) > 0 {
			isFinished, w.repackKey = false, ""
			w.reportPendingBytes(w.name, 0)
			hasRunJob, err = w.runUnclaimedGroup(ctx, repo, groups)
		}
		if err = job.IgnoreSuperseded(err); isFinished || err != nil {
			return err
		}
	}
	return nil
}

// takeOverRepack schedules the repack of group if that was already due at the last check, and is unclaimed.
func (w *watcher) takeOverRepack(ctx context.Context, state *repostate.State, group mergeGroup) (isScheduled bool, _ error) {
	w.reportPendingBytes(w.name, odb.SumUnoptimizedSizes(state))
	if group.packs[0].Key != w.repackKey {
		w.repackKey = group.packs[0].Key
		return false, nil
	}
	isAcquired, err := w.getRepackClaim(w.name).tryAcquire(ctx)
	if isAcquired {
		w.scheduleMerge(w.name, group)
	}
	return isAcquired, err
}

// runBacklogJob runs the promotion or a routing job of a busy repository, or else a shared group, if one is unclaimed.
func (w *watcher) runBacklogJob(ctx context.Context, repo *repository.Repository, state *repostate.State) (hasRun bool, _ error) {
	isBusy, err := w.isBusy(ctx, repo, state)
	if err != nil {
		return false, err
	}
	isPromoting, promotionClaim := isBusy, w.getPromotionClaim(w.name)
	if isBusy {
		w.reportPendingBytes(w.name, 0) // Only a promotion finds out what the default branch has gained.
	} else {
		w.reportPendingBytes(w.name, odb.SumUnoptimizedSizes(state))
		if isPromoting, err = promotionClaim.isHeld(ctx); err != nil {
			return false, err
		}
	}
	if isBusy && isPromotionDue(state) {
		if isAcquired, err := promotionClaim.tryAcquire(ctx); err != nil {
			return false, err
		} else if isAcquired {
			return true, w.promoteDefaultBranch(ctx, repo, state)
		}
	}
	if isBusy {
		if hasRun, err := w.runRoutingJob(ctx, repo, state); hasRun || err != nil {
			return hasRun, err
		}
	}
	if !isPromoting { // The backlog starts with the sealed packs.
		if state, err = repo.ExpandCohorts(ctx, state); err != nil {
			return false, err
		}
	}
	return w.runUnclaimedGroup(ctx, repo, planSharedGroups(job.ListMergeablePacks(state), isPromoting, w.queues.MaxSize))
}

// runUnclaimedGroup runs the first of groups that no instance has claimed, if there is one.
func (w *watcher) runUnclaimedGroup(ctx context.Context, repo *repository.Repository, groups []mergeGroup) (hasRun bool, _ error) {
	index, err := w.claimFirstGroup(ctx, w.name, groups)
	if index < 0 || err != nil {
		return false, err
	}
	return true, w.runMerge(ctx, repo, groups[index])
}
