package compaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/maintenance/pruning"
	"github.com/veltrane/packlog/internal/maintenance/regroup"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// rewritePolicy makes a repack that finishes the pruning of another job rescue every value that may be retained.
var rewritePolicy = job.Policy{Retention: math.MaxInt64}

// Settlement repacks the repository of one run.
type Settlement struct {
	*job.Run
	// Pruner rewrites the packs that exceed a segment.
	Pruner       *pruning.Pruner
	compactor    *Compactor
	pruningClaim *pruningClaim
}

// NewSettlement does no I/O.
func (c *Compactor) NewSettlement(run *job.Run) *Settlement {
	claim := c.newPruningClaim(run)
	return &Settlement{Run: run, Pruner: pruning.NewPruner(run, c.queues, claim), compactor: c, pruningClaim: claim}
}

// IsSettled reports whether a Settlement would leave the packs of state as they are.
func (c *Compactor) IsSettled(state *repostate.State) bool {
	packs := job.ListMergeablePacks(state)
	_, needsRegrouping := regroup.NewPlan(packs, state.RegroupedSequence, c.queues.MaxSize)
	return !needsRegrouping && len(planSettlement(packs, false, c.queues.MaxSize)) == 0
}

// SettlePacks moves the repository's packs out of uploads/ and optimizes them.
func (s *Settlement) SettlePacks(ctx context.Context) error {
	state, err := s.LoadState(ctx)
	if err != nil {
		return err
	}
	if err := job.IgnoreSuperseded(s.repackRenamed(ctx, state)); err != nil {
		return err
	}
	if err := s.repackLivePacks(ctx); err != nil {
		return err
	}
	if err := s.mergeSmallSegments(ctx); err != nil {
		return err
	}
	return job.IgnoreSuperseded(s.regroupBlobs(ctx))
}

// regroupBlobs then merges the segments of history that have become small.
func (s *Settlement) regroupBlobs(ctx context.Context) error {
	if s.Policy.DryRun || s.Policy.IsPurge() {
		return nil
	}
	if err := s.Pruner.ResumePruning(ctx, s.GetCollapsedState()); err != nil { // A repack may have shared its slot with the Condemn of a crashed instance.
		return err
	}
	state, err := s.LoadState(ctx)
	if err != nil {
		return err
	}
	plan, isDue := regroup.NewPlan(job.ListMergeablePacks(state), state.RegroupedSequence, s.compactor.queues.MaxSize)
	if !isDue || state.HasCondemnedPacks() {
		return nil
	}
	if err := s.executeRegrouping(ctx, plan, state); err != nil {
		return err
	}
	if err := s.repackLivePacks(ctx); err != nil {
		return err
	}
	return s.mergeSmallSegments(ctx)
}

func (s *Settlement) executeRegrouping(ctx context.Context, plan regroup.Plan, state *repostate.State) error {
	yield := func() error { return cmp.Or(s.yieldToBacklog(ctx), s.yieldToPruning(ctx)) }
	if err := yield(); err != nil {
		return err
	}
	defer s.compactor.getRepackClaim(s.Repository.Name).startRenewal(ctx)()
	return plan.Execute(ctx, s.Pruner, s.compactor.queues, state, yield)
}

// yieldToBacklog returns ErrSuperseded if the repository has a backlog. Each step of a regrouping would reject the promotion in progress.
func (s *Settlement) yieldToBacklog(ctx context.Context) error {
	state, err := s.LoadState(ctx)
	if err == nil && s.compactor.planCompaction(state).hasBacklog {
		return job.ErrSuperseded
	}
	return err
}

// mergeSmallSegments repeats the merges of the segments that are not full, until those fit one segment. Each merge lowers their number.
func (s *Settlement) mergeSmallSegments(ctx context.Context) error {
	for maxSize := s.compactor.queues.MaxSize; !s.Policy.DryRun; {
		state, err := s.LoadState(ctx)
		if err != nil {
			return err
		}
		_, segments := job.SplitPacks(job.ListMergeablePacks(state), func(pack *repostate.Pack) bool { return isUnsettled(pack) || maxSize.IsFull(pack) })
		if buildqueue.MeasurePacks(segments).IsWithin(maxSize) || len(planSettlement(segments, false, maxSize)) == 0 {
			break
		}
		if err := s.mergeGroups(ctx, segments); err != nil {
			return job.IgnoreSuperseded(err)
		}
	}
	return nil
}

// repackLivePacks may lose small inputs to background merges, so a repeated attempt takes only those that are still live.
func (s *Settlement) repackLivePacks(ctx context.Context) error {
	initial, err := s.LoadState(ctx)
	if err != nil {
		return err
	}
	wasLive := job.NewPackMatcher(initial.Packs)
	for range job.MaxStepAttempts {
		state, err := s.LoadState(ctx)
		if err != nil {
			return err
		}
		packs, _ := job.SplitPacks(job.ListMergeablePacks(state), wasLive)
		if err := s.mergeGroups(ctx, packs); !errors.Is(err, job.ErrSuperseded) {
			return err
		}
		if s.GetCollapsedState().StagedSegmentCount > state.StagedSegmentCount { // Another split may be ahead, and would win each segment.
			if err := s.compactor.getRepackClaim(s.Repository.Name).waitUntilAcquired(ctx); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the repack was %w in each of %d attempts; run it again", job.ErrSuperseded, job.MaxStepAttempts)
}

func (s *Settlement) mergeGroups(ctx context.Context, packs []*repostate.Pack) error {
	for groups := planSettlement(packs, s.Policy.Exhaustive, s.compactor.queues.MaxSize); len(groups) > 0; {
		index, err := s.chooseNextGroup(ctx, groups)
		if err != nil {
			return err
		}
		group := groups[index]
		groups = slices.Delete(groups, index, index+1)
		s.ReportProgress("merging %d packs with %d objects", len(group.packs), job.SumObjectCounts(group.packs))
		if !s.Policy.DryRun {
			err = s.replaceGroup(ctx, group)
		}
		state, loadErr := s.LoadState(ctx)
		if loadErr != nil {
			return cmp.Or(err, loadErr)
		}
		isFinished := newFinishedGroupMatcher(state)
		if err == nil {
			s.Report.MergedPackCount += len(group.packs)
		} else if !errors.Is(err, job.ErrSuperseded) || !isFinished(group) {
			return err
		}
		groups = slices.DeleteFunc(groups, isFinished)
	}
	return nil
}

// chooseNextGroup returns the index of the first of groups, unless that is shared and a later shared one is unclaimed.
// A settlement never waits for the claim of a group, whose owner may have crashed.
func (s *Settlement) chooseNextGroup(ctx context.Context, groups []mergeGroup) (int, error) {
	sharedCount := 0
	for !s.Policy.DryRun && sharedCount < len(groups) && groups[sharedCount].isShared {
		sharedCount++
	}
	index, err := s.compactor.claimFirstGroup(ctx, s.Repository.Name, groups[:sharedCount])
	return max(index, 0), err
}

// newFinishedGroupMatcher returns a predicate that is true of a shared group whose packs have all been replaced.
func newFinishedGroupMatcher(state *repostate.State) func(mergeGroup) bool {
	isLive := job.NewPackMatcher(state.Packs)
	return func(group mergeGroup) bool { return group.isShared && !slices.ContainsFunc(group.packs, isLive) }
}

// replaceGroup returns ErrSuperseded if a pack of group stops being live first.
func (s *Settlement) replaceGroup(ctx context.Context, group mergeGroup) error {
	ctx = trace.WithCause(ctx, group.getCause())
	if group.isSplit || s.compactor.queues.ChooseQueue(buildqueue.MeasurePacks(group.packs), group.optimize) == s.compactor.queues.LargeRepacks {
		defer s.compactor.getGroupClaim(s.Repository.Name, group).startRenewal(ctx)()
	}
	if err := job.UnsealPacks(ctx, s.Repository, job.ListKeys(group.packs)); err != nil {
		return err
	}
	if !group.isSplit {
		return s.compactor.mergePacks(ctx, s.Repository, group)
	}
	state, err := s.ReadState(ctx)
	if err != nil {
		return err
	}
	if s.InitialState = cmp.Or(s.InitialState, state); state.HasCondemnedPacks() {
		return cmp.Or(s.Pruner.ResumePruning(ctx, state), job.ErrSuperseded)
	}
	if !job.AreLive(group.packs, job.ListMergeablePacks(state)) {
		return job.ErrSuperseded
	}
	return s.Pruner.RewriteAsSegments(ctx, state, group.packs)
}

// Optimize rewrites as segments all packs that the repository has stored before the call. It prunes and deletes nothing.
func (c *Compactor) Optimize(ctx context.Context, name reponame.Name, observer job.Observer) error {
	repo, err := lineage.SyncRepository(ctx, c.Environment, name)
	if err != nil {
		return err
	}
	run := c.NewSettlement(&job.Run{Environment: c.Environment, Repository: repo.Repository, Policy: rewritePolicy, Observer: observer, InitialState: repo.State})
	if err := job.IgnoreSuperseded(run.Pruner.ResumePruning(ctx, repo.State)); err != nil {
		return err
	}
	if err := run.SettlePacks(ctx); err != nil {
		return err
	}
	return c.refresher.UpdateTipHint(ctx, repo.Repository)
}

// RequestFirstRepack makes the next sweep optimize a repository that has no optimized pack, even if it is not quiet.
func (c *Compactor) RequestFirstRepack(ctx context.Context, name reponame.Name) error {
	return c.PutDueMarker(ctx, c.OpenRepository(name), c.Clock.ReadTime())
}

// ShouldSettle reports whether the run repacks. A sweep leaves a large repack to the instance that has claimed it, and the backlog of a busy repository as it is.
func (s *Settlement) ShouldSettle(ctx context.Context, state *repostate.State, isQuiet bool) bool {
	if s.Observer.OnBacklog != nil && !s.Policy.DryRun && len(planBacklogRepacks(job.ListMergeablePacks(state), s.compactor.queues.MaxSize)) > 1 {
		s.Observer.OnBacklog(s.Repository.Name)
	}
	plan, repackClaim := s.compactor.planCompaction(state), s.compactor.getRepackClaim(s.Repository.Name)
	if plan.hasBacklog && !s.Policy.Exhaustive && !s.Policy.DryRun && !isQuiet {
		s.compactor.startWatcher(s.Repository.Name, state, plan)
		return false
	}
	group, isDue := plan.findRepack()
	if _, needsRegrouping := regroup.NewPlan(job.ListMergeablePacks(state), state.RegroupedSequence, s.compactor.queues.MaxSize); needsRegrouping && !s.Policy.Exhaustive && !s.Policy.DryRun {
		isClaimed, err := repackClaim.tryAcquire(ctx) // A monorepo is never quiet.
		return isClaimed || err != nil
	}
	if s.Policy.Exhaustive || s.Policy.DryRun || !isDue || buildqueue.MeasurePacks(group.packs).IsWithin(s.compactor.queues.MaxSize.GetRepackThreshold()) {
		return s.Policy.Exhaustive || isQuiet || len(s.DueMarkers) > 0 && !slices.ContainsFunc(state.Packs, odb.IsOptimized)
	}
	if !isQuiet && len(s.DueMarkers) == 0 {
		return false
	}
	isClaimed, err := repackClaim.tryAcquire(ctx)
	s.compactor.startWatcher(s.Repository.Name, state, plan)
	return isClaimed || err != nil
}

// repackRenamed optimizes the packs that the repository stored under former names, if too many of their
// bytes are unoptimized. One pin covers them, so it replaces all or none, as a pruning that keeps every object.
func (s *Settlement) repackRenamed(ctx context.Context, state *repostate.State) error {
	inherited, _ := job.SplitPacks(state.Packs, state.IsInherited)
	optimized, unoptimized := job.SplitPacks(inherited, odb.IsOptimized)
	if state.RenamedFrom == "" || settledSizeRatio*job.SumSizes(unoptimized) <= job.SumSizes(optimized) {
		return nil
	}
	own, err := lineage.ListPacksOfFormerNames(ctx, s.Environment, state, lineage.FindSourceOfPack(state, inherited[0]))
	if err != nil || len(own) < len(inherited) { // A renamed fork must not store its source again.
		return err
	}
	s.ReportProgress("repacking %d packs of former names", len(own))
	s.Report.MergedPackCount += len(own)
	if s.Policy.DryRun {
		return nil
	}
	return s.Pruner.RewriteAsSegments(ctx, state, own)
}
