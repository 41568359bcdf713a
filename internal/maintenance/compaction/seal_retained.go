package compaction

import (
	"context"
	"math"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// retainedCohortFanIn small cohorts of retained packs are merged into one, so that a collection reads few slots. See journal/cheap-forks.md.
const retainedCohortFanIn = 8

// getSealedRetainedSequence returns the last State.Sequence whose removed packs are in cohorts.
func getSealedRetainedSequence(state *repostate.State) uint64 {
	if count := len(state.RetainedCohorts); count > 0 {
		return state.RetainedCohorts[count-1].Retained.LastRemovedAt
	}
	return 0
}

func (c *Compactor) needsRetainedSeal(state *repostate.State) bool {
	return state.Status == repostate.Active && len(state.Retained) >= c.Forks.RetainedCohortSize &&
		len(state.ListSealableRetained(getSealedRetainedSequence(state)+1, math.MaxUint64)) >= c.Forks.RetainedCohortSize
}

// scheduleRetainedSeal takes the packs that forks keep out of the checkpoints, once state has enough of them.
func (c *Compactor) scheduleRetainedSeal(name reponame.Name, state *repostate.State) {
	if c.needsRetainedSeal(state) {
		c.StartBackgroundJob(string(name)+"/retained", "sealing the packs of forks failed", name, 0, func(ctx context.Context) error {
			return c.SealRetainedPacks(ctx, c.OpenRepository(name))
		})
	}
}

// SealRetainedPacks writes the SealRetained operations that the cached state of repo needs.
func (c *Compactor) SealRetainedPacks(ctx context.Context, repo *repository.Repository) error {
	for state := repo.Log.NewCursor().State; c.needsRetainedSeal(state); state = repo.Log.NewCursor().State {
		seal := &repostate.SealRetained{Repository: repo.Name, FirstRemovedAt: getSealedRetainedSequence(state) + 1}
		if merged := c.listMergedCohorts(state); merged != nil {
			seal.FirstRemovedAt = merged[0].Retained.FirstRemovedAt
			var err error
			if state, err = repo.ExpandCohorts(ctx, state); err != nil {
				return err
			}
		}
		seal.Packs = cutAfterRemoval(state.ListSealableRetained(seal.FirstRemovedAt, math.MaxUint64), getSealedRetainedSequence(state), retainedCohortFanIn*c.Forks.RetainedCohortSize)
		if err := c.SubmitSeal(ctx, repo, repostate.Operation{ValidatedAt: state.Slot, SealRetained: seal}); err != nil {
			return job.IgnoreSuperseded(err)
		}
	}
	return nil
}

// listMergedCohorts returns the newest cohorts if those are small, and enough to fill a large one with the next.
func (c *Compactor) listMergedCohorts(state *repostate.State) []*repostate.Cohort {
	cohorts := state.RetainedCohorts[max(len(state.RetainedCohorts)-(retainedCohortFanIn-1), 0):]
	for _, cohort := range cohorts {
		if cohort.Slot < state.CreatedSlot || int(cohort.PackCount) >= retainedCohortFanIn*c.Forks.RetainedCohortSize {
			return nil
		}
	}
	if len(cohorts) < retainedCohortFanIn-1 {
		return nil
	}
	return cohorts
}

// cutAfterRemoval returns the packs through sealedSequence, and about maxCount later ones. It does not split those of one operation.
func cutAfterRemoval(packs []*repostate.Pack, sealedSequence uint64, maxCount int) []*repostate.Pack {
	for index, pack := range packs {
		if pack.RemovedAt <= sealedSequence {
			continue
		} else if maxCount--; maxCount < 0 && pack.RemovedAt != packs[index-1].RemovedAt {
			return packs[:index]
		}
	}
	return packs
}
