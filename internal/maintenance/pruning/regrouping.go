package pruning

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// AddSegment commits a segment with copies of ids, which state has. The job has added stagedCount segments since state.
// It returns job.ErrSuperseded if another job has added one too.
func (p *Pruner) AddSegment(ctx context.Context, state *repostate.State, stagedCount int, ids []object.ID, regrouping repack.Regrouping) (*repostate.Pack, error) {
	condemn := &repostate.Condemn{SegmentNumber: state.StagedSegmentCount + uint64(stagedCount) + 1}
	result, err := p.submitObjects(ctx, state, repostate.Operation{Condemn: condemn}, segmentContent{ids: ids, regrouping: regrouping})
	return result.Pack, err
}

// RemoveCopies replaces input, which fits one segment, with one that lacks the objects of the intact, live ones
// among blobSegments. Like a split, it is a pruning that drops no object from the repository.
// It keeps a segment without a role if that would lose nothing.
func (p *Pruner) RemoveCopies(ctx context.Context, input *repostate.Pack, blobSegments []*repostate.Pack) (isKept bool, _ error) {
	state, err := p.LoadState(ctx)
	if err != nil {
		return false, err
	}
	inputs := []*repostate.Pack{input}
	if !job.AreLive(slices.Concat(inputs, blobSegments), job.ListMergeablePacks(state)) {
		return false, job.ErrSuperseded
	}
	mayBeKept := storedpack.GetRole(input.Summary) == storedpack.RoleNone
	if mayBeKept && len(blobSegments) == 0 {
		return true, nil
	}
	release, err := p.acquirePruningMemory(ctx, state)
	if err != nil {
		return false, err
	}
	defer release()
	view := *state
	view.Packs = slices.Concat(inputs, blobSegments)
	survey := inventory.Survey{Objects: p.Repository.OpenObjects(&view)}
	plan := prunePlan{
		inputs: inputs, objects: survey.Objects, prunedThroughSlot: state.PrunedThroughSlot,
		role: cmp.Or(storedpack.GetRole(input.Summary), storedpack.RoleHistory),
	}
	err = survey.Objects.RetryOnSamePacks(ctx, func() (err error) {
		plan.keptObjects, _, err = survey.ReadObjects(ctx, input)
		for index := 0; err == nil && index < len(blobSegments); index++ {
			var members *reach.Set
			if members, _, err = survey.ReadObjects(ctx, blobSegments[index]); err == nil {
				p.subtractIfIntact(ctx, state, blobSegments[index], plan.keptObjects, members)
			}
		}
		return err
	})
	if err != nil {
		return false, job.ClassifyReadError(ctx, p.Repository, state, view.Packs, err)
	}
	if mayBeKept && plan.keptObjects.Len() == int(input.ObjectCount) {
		return true, nil
	}
	return false, p.executePrune(ctx, state, plan)
}
