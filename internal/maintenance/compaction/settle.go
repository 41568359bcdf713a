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
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// rewritePolicy makes a repack that finishes the pruning of another job rescue every value that may be retained.
var rewritePolicy = job.Policy{Retention: math.MaxInt64}

// Settlement repacks the repository of one run.
type Settlement struct {
	*job.Run
	// Pruner rewrites the packs that exceed a segment.
	Pruner    *pruning.Pruner
	compactor *Compactor
}

// NewSettlement does no I/O.
func (c *Compactor) NewSettlement(run *job.Run) *Settlement {
	return &Settlement{Run: run, Pruner: pruning.NewPruner(run, c.queues), compactor: c}
}

// IsSettled reports whether a Settlement would leave the packs of state as they are.
func (c *Compactor) IsSettled(state *repostate.State) bool {
	packs := job.ListMergeablePacks(state)
	_, needsRegrouping := regroup.NewPlan(packs, c.queues.MaxSize)
	return !needsRegrouping && len(planSettlement(packs, false, c.queues.MaxSize)) == 0
}

// SettlePacks moves the repository's packs out of uploads/ and optimizes them.
func (s *Settlement) SettlePacks(ctx context.Context) error {
	if err := job.IgnoreSuperseded(s.repackRenamed(ctx, s.GetState())); err != nil {
		return err
	}
	if err := s.repackLivePacks(ctx); err != nil {
		return err
	}
	return job.IgnoreSuperseded(s.regroupBlobs(ctx))
}

// regroupBlobs then merges the segments of history that have become small.
func (s *Settlement) regroupBlobs(ctx context.Context) error {
	if s.Policy.DryRun || s.Policy.IsPurge() {
		return nil
	}
	if err := s.Pruner.ResumePruning(ctx, s.GetState()); err != nil { // A repack may have shared its slot with the Condemn of a crashed instance.
		return err
	}
	state := s.GetState()
	plan, isDue := regroup.NewPlan(job.ListMergeablePacks(state), s.compactor.queues.MaxSize)
	if !isDue || state.HasCondemnedPacks() {
		return nil
	}
	if err := s.executeRegrouping(ctx, plan, state); err != nil {
		return err
	}
	return s.repackLivePacks(ctx)
}

func (s *Settlement) executeRegrouping(ctx context.Context, plan regroup.Plan, state *repostate.State) error {
	defer s.compactor.startRenewingClaim(ctx, s.Repository.Name)()
	return plan.Execute(ctx, s.Pruner, s.compactor.queues, state)
}

// repackLivePacks may lose small inputs to background merges, so a repeated attempt takes only those that are still live.
func (s *Settlement) repackLivePacks(ctx context.Context) error {
	wasLive := job.NewPackMatcher(s.GetState().Packs)
	for range job.MaxStepAttempts {
		state := s.GetState()
		packs, _ := job.SplitPacks(job.ListMergeablePacks(state), wasLive)
		if err := s.mergeGroups(ctx, packs); !errors.Is(err, job.ErrSuperseded) {
			return err
		}
		if s.GetState().StagedSegmentCount > state.StagedSegmentCount { // Another split may be ahead, and would win each segment.
			if err := s.compactor.waitForClaim(ctx, s.Repository.Name); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("the repack was %w in each of %d attempts; run it again", job.ErrSuperseded, job.MaxStepAttempts)
}

func (s *Settlement) mergeGroups(ctx context.Context, packs []*repostate.Pack) error {
	for _, group := range planSettlement(packs, s.Policy.Exhaustive, s.compactor.queues.MaxSize) {
		s.ReportProgress("merging %d packs with %d objects", len(group.packs), job.SumObjectCounts(group.packs))
		if !s.Policy.DryRun {
			if err := s.replaceGroup(ctx, group); err != nil {
				return err
			}
		}
		s.Report.MergedPackCount += len(group.packs)
	}
	return nil
}

// replaceGroup returns ErrSuperseded if a pack of group stops being live first.
func (s *Settlement) replaceGroup(ctx context.Context, group mergeGroup) error {
	if group.isSplit || s.compactor.queues.ChooseQueue(buildqueue.MeasurePacks(group.packs), group.optimize) == s.compactor.queues.LargeRepacks {
		defer s.compactor.startRenewingClaim(ctx, s.Repository.Name)()
	}
	if !group.isSplit {
		return s.compactor.mergePacks(ctx, s.Repository, group)
	}
	state, err := s.Repository.Log.ReadState(ctx, repolog.Fresh)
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

// ShouldSettle reports whether the run repacks. A sweep leaves a large backlog to the instance that has claimed it.
func (s *Settlement) ShouldSettle(ctx context.Context, isQuiet bool) bool {
	state := s.GetState()
	group, isDue := findRepack(s.compactor.planMerges(state))
	if _, needsRegrouping := regroup.NewPlan(job.ListMergeablePacks(state), s.compactor.queues.MaxSize); needsRegrouping && !s.Policy.Exhaustive && !s.Policy.DryRun {
		isClaimed, err := s.compactor.tryClaimRepack(ctx, s.Repository.Name) // A monorepo is never quiet.
		return isClaimed || err != nil
	}
	if s.Policy.Exhaustive || s.Policy.DryRun || !isDue || buildqueue.MeasurePacks(group.packs).IsWithin(s.compactor.queues.MaxSize.GetMaxBacklog()) {
		return s.Policy.Exhaustive || isQuiet || len(s.DueMarkers) > 0 && !slices.ContainsFunc(state.Packs, odb.IsOptimized)
	}
	if !isQuiet && len(s.DueMarkers) == 0 {
		return false
	}
	isClaimed, err := s.compactor.tryClaimRepack(ctx, s.Repository.Name)
	s.compactor.watchRepack(s.Repository.Name, state, group)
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
