package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxStepAttempts bounds how often a collection repeats a superseded step.
const maxStepAttempts = 8

// settlePacks moves the repository's packs out of uploads/ and optimizes them.
// Background merges may replace small inputs meanwhile, so a repeated attempt
// takes only the inputs that are still live.
func (c *collection) settlePacks(ctx context.Context) error {
	if err := ignoreSuperseded(c.repackRenamed(ctx, c.getState())); err != nil {
		return err
	}
	wasLive := newPackMatcher(c.getState().Packs)
	for range maxStepAttempts {
		packs, _ := splitPacks(listMergeablePacks(c.getState()), wasLive)
		if err := c.mergeGroups(ctx, packs); !errors.Is(err, errSuperseded) {
			return err
		}
	}
	return fmt.Errorf("the repack was %w in each of %d attempts; run it again", errSuperseded, maxStepAttempts)
}

func (c *collection) mergeGroups(ctx context.Context, packs []*repostate.Pack) error {
	for _, group := range planSettlement(packs, c.policy.Exhaustive, c.getMaxJobSize()) {
		c.reportProgress("merging %d packs with %d objects", len(group.packs), sumObjectCounts(group.packs))
		if !c.policy.DryRun {
			if err := c.replaceGroup(ctx, group); err != nil {
				return err
			}
		}
		c.report.MergedPackCount += len(group.packs)
	}
	return nil
}

// replaceGroup returns errSuperseded if a pack of group stops being live first.
func (c *collection) replaceGroup(ctx context.Context, group mergeGroup) error {
	if group.isSplit || c.queues.chooseQueue(group) == c.queues.largeRepacks {
		defer c.startRenewingClaim(ctx, c.repository.Name)()
	}
	if !group.isSplit {
		return c.mergePacks(ctx, c.repository, group)
	}
	state, err := c.repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	if !areLive(group.packs, listMergeablePacks(state)) {
		return errSuperseded
	}
	return c.rewriteAsSegments(ctx, state, group.packs)
}

// Optimize rewrites as segments all packs that the repository has stored before the call. It prunes and deletes nothing.
func (m *Maintainer) Optimize(ctx context.Context, name reponame.Name, observer Observer) error {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return err
	}
	run := &collection{Maintainer: m, repository: repo.Repository, observer: observer, report: &Report{}, initialState: repo.state}
	if err := ignoreSuperseded(run.resumePruning(ctx, repo.state)); err != nil {
		return err
	}
	if err := run.settlePacks(ctx); err != nil {
		return err
	}
	return m.updateTipHint(ctx, repo.Repository)
}

// RequestFirstRepack makes the next sweep optimize a repository that has no optimized pack, even if it is not quiet.
func (m *Maintainer) RequestFirstRepack(ctx context.Context, name reponame.Name) error {
	return m.putDueMarker(ctx, m.options.OpenRepository(name), m.readTime())
}

// shouldSettle reports whether the run repacks. A sweep leaves a large backlog to the instance that has claimed it.
func (c *collection) shouldSettle(ctx context.Context, isQuiet bool) bool {
	state := c.getState()
	group, isDue := findRepack(c.planMerges(state))
	if c.policy.Exhaustive || c.policy.DryRun || !isDue || measureJob(group.packs).isWithin(c.getMaxJobSize().getMaxBacklog()) {
		return c.policy.Exhaustive || isQuiet || len(c.dueMarkers) > 0 && !slices.ContainsFunc(state.Packs, odb.IsOptimized)
	}
	if !isQuiet && len(c.dueMarkers) == 0 {
		return false
	}
	isClaimed, err := c.tryClaimRepack(ctx, c.repository.Name)
	c.watchRepack(c.repository.Name, state, group)
	return isClaimed || err != nil
}
