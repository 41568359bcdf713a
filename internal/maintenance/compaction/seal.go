package compaction

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// planCohort returns the packs to seal, or nil. Those are the longest range among the old packs, once all of them would fill a cohort.
func planCohort(state *repostate.State, policy job.CohortPolicy) (members []*repostate.Pack) {
	if len(state.Packs) < policy.UnsealedPackCount+policy.PackCount {
		return nil
	}
	ranges := omitRecentlyUnsealed(state.ListSealableRanges(), state.Slot, policy.ResealDelay)
	sealable := slices.SortedFunc(slices.Values(slices.Concat(ranges...)), job.CompareAges)
	if len(sealable) < policy.UnsealedPackCount+policy.PackCount {
		return nil
	}
	newest := sealable[len(sealable)-policy.UnsealedPackCount-1]
	for _, packs := range ranges {
		old, _ := job.SplitPacks(packs, func(pack *repostate.Pack) bool { return pack.AddedAt <= newest.AddedAt })
		if old = old[:min(len(old), policy.PackCount)]; len(old) > len(members) {
			members = old
		}
	}
	return members
}

// omitRecentlyUnsealed splits ranges at the packs that were unsealed fewer than delay slots before currentSlot.
func omitRecentlyUnsealed(ranges [][]*repostate.Pack, currentSlot, delay uint64) (remaining [][]*repostate.Pack) {
	for _, packs := range ranges {
		start := 0
		for index, pack := range packs {
			if pack.UnsealedSlot > 0 && currentSlot < pack.UnsealedSlot+delay {
				remaining, start = append(remaining, packs[start:index]), index+1
			}
		}
		remaining = append(remaining, packs[start:])
	}
	return remaining
}

// listUncoveredCohorts returns the placeholders whose routing run has been dropped. Every search must expand those.
func listUncoveredCohorts(state *repostate.State) []*repostate.Pack {
	placeholders, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool {
		return pack.IsCohort() && state.RoutingRuns.FindRun(pack.Route.RunID) < 0
	})
	return placeholders
}

// updateCohorts dissolves the uncovered cohorts, so that their packs are covered again, and seals those that are due.
func (j *routingJob) updateCohorts(ctx context.Context) error {
	ctx = trace.WithCause(ctx, trace.CauseRouting)
	if uncovered := listUncoveredCohorts(j.state); len(uncovered) > 0 {
		if err := job.UnsealCohorts(ctx, j.repo, j.state.Slot, uncovered); err != nil {
			return err
		}
		j.state = j.repo.Log.NewCursor().State
	}
	for members := planCohort(j.state, j.Cohorts); members != nil; members = planCohort(j.state, j.Cohorts) {
		seal := &repostate.Seal{Repository: j.repo.Name, Packs: members}
		for _, member := range members {
			seal.StoredSize += attachment.GetStoredSize(member)
		}
		if err := j.SubmitSeal(ctx, j.repo, repostate.Operation{ValidatedAt: j.state.Slot, Seal: seal}); err != nil {
			return err
		}
		j.state = j.repo.Log.NewCursor().State
	}
	return nil
}
