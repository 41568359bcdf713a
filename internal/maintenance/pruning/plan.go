package pruning

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// prunePlan replaces inputs, the packs that hold unreachable objects, with segments of keptObjects.
type prunePlan struct {
	inputs []*repostate.Pack
	// keptObjects is a set of objects.
	keptObjects *reach.Set
	objects     *odb.View
	// hasFurtherBatch means that inputs omits packs only to bound the memory.
	hasFurtherBatch bool
	basis           batchBasis
	// isPartial is that of the Condemn. searchedPacks then holds the packs of objects.
	isPartial         bool
	searchedPacks     []*repostate.Pack
	prunedThroughSlot uint64
	prunedObjects     inventory.ObjectIDs
	// retainedIDs is that of the Condemn.
	retainedIDs []object.ID
	// role is that of the output of a regrouping.
	role storedpack.Role
	// unreadablePacks holds the inputs whose objects are unknown.
	unreadablePacks []*repostate.Pack
	// inheritedObjectCount counts the unreachable objects that stay in inherited packs.
	inheritedObjectCount int
}

func (p *Pruner) planPrune(ctx context.Context, state *repostate.State) (prunePlan, error) {
	if s, err := p.chooseScope(ctx, state); err != nil {
		return prunePlan{}, err
	} else if s.isPartial {
		if plan, err := p.planPartialPrune(ctx, s); !errors.Is(err, errUnreadableRecentCopy) {
			return plan, err
		}
	}
	lease, err := reserveSurveyMemory(ctx, state)
	if err != nil {
		return prunePlan{}, err
	}
	defer lease.Release()
	state, unreadablePacks := p.omitUnreadablePacks(state)
	objects := p.Repository.OpenObjects(state)
	roots, err := p.loadRoots(ctx, newWholeScope(state), len(unreadablePacks) > 0)
	if err != nil {
		return prunePlan{}, err
	}
	plan := prunePlan{objects: objects, prunedThroughSlot: roots.prunedThroughSlot, unreadablePacks: unreadablePacks}
	if len(p.Policy.PurgedIDs) > 0 { // Expired values stay too, so their pruning must remain due.
		plan.prunedThroughSlot = state.PrunedThroughSlot
	}
	err = objects.Retry(ctx, func() (err error) {
		survey := inventory.Survey{Objects: objects, Reachable: reach.NewSet(objects)}
		if plan.retainedIDs, err = p.addKeptObjects(ctx, state, survey, roots); err != nil {
			return err
		}
		reachable := survey.Reachable.Clone() // The choice adds what the remaining inherited packs refer to.
		if plan.inputs, err = p.choosePruneInputs(ctx, state, survey, unreadablePacks); err != nil {
			return err
		}
		if err := plan.divideObjects(ctx, state, survey, p); err != nil {
			return err
		}
		return cmp.Or(p.subtractInheritedCopies(ctx, state, &plan), plan.countInheritedGarbage(ctx, state, reachable))
	})
	plan.inputs = append(plan.inputs, unreadablePacks...)
	return plan, err
}

func (p *Pruner) choosePruneInputs(ctx context.Context, state *repostate.State, survey inventory.Survey, unreadablePacks []*repostate.Pack) ([]*repostate.Pack, error) {
	inherited, own := job.SplitPacks(state.Packs, state.IsInherited)
	inputs := inherited
	mustDropInherited, err := areInheritedPacksIncomplete(ctx, state, survey, inherited, unreadablePacks)
	if err == nil && !mustDropInherited {
		inputs, err = p.chooseInheritedInputs(ctx, state, survey, inherited, own)
	}
	if err != nil {
		return nil, err
	}
	withGarbage, err := listPacksWithGarbage(ctx, survey, own)
	return append(inputs, withGarbage...), err
}

func listPacksWithGarbage(ctx context.Context, survey inventory.Survey, packs []*repostate.Pack) (found []*repostate.Pack, _ error) {
	for _, pack := range packs {
		_, unreachable, err := survey.ReadObjects(ctx, pack)
		if err != nil {
			return nil, err
		}
		if unreachable.Len() > 0 {
			found = append(found, pack)
		}
	}
	return found, nil
}

// A large pack is read whole, to spare a copy of the objects that it shares with the inputs, only if those are 1/minSharedDivisor of its own.
const minSharedDivisor = 2

// divideObjects keeps each reachable object of an input, unless a newer pack that stays has it and is intact.
// An older pack is typically too large to check for the few delta bases that it shares with an input.
func (p *prunePlan) divideObjects(ctx context.Context, state *repostate.State, survey inventory.Survey, run *Pruner) (err error) {
	isInput := job.NewPackMatcher(p.inputs)
	kept, pruned := reach.NewSet(survey.Objects), reach.NewSet(survey.Objects)
	for _, pack := range slices.SortedFunc(slices.Values(state.Packs), job.CompareAges) {
		members, unreachable, err := survey.ReadObjects(ctx, pack)
		if err != nil {
			return err
		}
		if isInput(pack) {
			kept.AddSet(members)
			pruned.AddSet(unreachable)
			continue
		}
		if attachment.GetContentSize(pack) <= buildqueue.MaxSmallRepackSize || kept.Intersect(members).Len() >= members.Len()/minSharedDivisor {
			run.subtractIfIntact(ctx, state, pack, kept, members)
		}
	}
	kept.Subtract(pruned)
	p.keptObjects = kept
	p.prunedObjects, err = listSortedIDs(ctx, pruned)
	return err
}

func listSortedIDs(ctx context.Context, objects *reach.Set) (inventory.ObjectIDs, error) {
	ids, err := objects.ListIDs(ctx)
	return object.SortIDs(ids), err
}
