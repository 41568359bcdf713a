package maintenance

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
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
	return nil
}

func (c *collection) mergeGroups(ctx context.Context, packs []*repostate.Pack) error {
	for _, pack := range packs {
		if isUnsettled(pack) && pack.Size > c.getMaxJobSize().byteCount {
			c.options.Logger.WarnContext(ctx, "a pack is too large to repack within --spool-size; run 'packlog gc' on the repository", "repository", c.repository.Name, "pack_bytes", pack.Size)
		}
	}
	for _, group := range planSettlement(packs, c.policy.Exhaustive, c.getMaxJobSize()) {
		c.reportProgress("merging %d packs with %d objects", len(group.packs), sumObjectCounts(group.packs))
		if !c.policy.DryRun {
			if err := c.mergePacks(ctx, c.repository, group); err != nil {
				return err
			}
		}
		c.report.MergedPackCount += len(group.packs)
	}
	return nil
}

// RequestFirstRepack makes the next sweep optimize a repository that has no optimized pack, even if it is not quiet.
func (m *Maintainer) RequestFirstRepack(ctx context.Context, name reponame.Name) error {
	return m.putDueMarker(ctx, m.options.OpenRepository(name), m.readTime())
}

func (c *collection) isFirstRepackRequested() bool {
	return len(c.dueMarkers) > 0 && !slices.ContainsFunc(c.getState().Packs, odb.IsOptimized)
}
