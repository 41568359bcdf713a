package maintenance

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// prunePlan replaces inputs, the packs that hold unreachable objects, with segments of keptObjects.
type prunePlan struct {
	inputs []*repostate.Pack
	// keptObjects is a set of objects.
	keptObjects       *reach.Set
	objects           *odb.Snapshot
	prunedThroughSlot uint64
	prunedObjects     []object.ID
	// unreadablePacks holds the inputs whose objects are unknown.
	unreadablePacks []*repostate.Pack
	// inheritedObjectCount counts the unreachable objects that stay in inherited packs.
	inheritedObjectCount int
}

func (c *collection) planPrune(ctx context.Context, state *repostate.State) (prunePlan, error) {
	lease, err := reserveSurveyMemory(ctx, state)
	if err != nil {
		return prunePlan{}, err
	}
	defer lease.Release()
	state, unreadablePacks := c.omitUnreadablePacks(state)
	objects := c.repository.OpenObjects(state)
	roots, prunedThroughSlot, err := c.listRoots(ctx, state, objects, len(unreadablePacks) > 0)
	if err != nil {
		return prunePlan{}, err
	}
	plan := prunePlan{objects: objects, prunedThroughSlot: prunedThroughSlot, unreadablePacks: unreadablePacks}
	err = objects.Retry(ctx, func() error {
		reachable := reach.NewSet(objects)
		err := reachable.AddHistory(ctx, roots)
		if err != nil {
			return err
		}
		survey := packSurvey{objects: objects, reachable: reachable}
		if plan.inputs, err = c.choosePruneInputs(ctx, state, survey, slices.ContainsFunc(unreadablePacks, state.IsInherited)); err != nil {
			return err
		}
		return plan.divideObjects(ctx, state, survey, c)
	})
	plan.inputs = append(plan.inputs, unreadablePacks...)
	return plan, err
}

// packSurvey compares the content of packs with the reachable objects.
type packSurvey struct {
	objects   *odb.Snapshot
	reachable *reach.Set
}

// readObjects returns the objects in packs, and the unreachable ones among them.
func (s packSurvey) readObjects(ctx context.Context, packs ...*repostate.Pack) (all, unreachable *reach.Set, err error) {
	all = reach.NewSet(s.objects)
	if err := all.AddPacks(ctx, packs...); err != nil {
		return nil, nil, err
	}
	unreachable = all.Clone()
	unreachable.Subtract(s.reachable)
	return all, unreachable, nil
}

// addClosures adds to s.reachable the objects of packs, and all that those refer to.
func (s packSurvey) addClosures(ctx context.Context, packs []*repostate.Pack) error {
	_, unreachable, err := s.readObjects(ctx, packs...)
	if err != nil {
		return err
	}
	ids, err := unreachable.ListIDs(ctx)
	if err != nil {
		return err
	}
	return s.reachable.AddHistory(ctx, ids)
}

func (c *collection) choosePruneInputs(ctx context.Context, state *repostate.State, survey packSurvey, mustDropInherited bool) ([]*repostate.Pack, error) {
	inherited, own := splitPacks(state.Packs, state.IsInherited)
	var inputs []*repostate.Pack
	if isDropped, err := c.shouldDropInherited(ctx, state, survey, inherited); err != nil {
		return nil, err
	} else if isDropped || mustDropInherited {
		inputs = inherited
	}
	for _, pack := range own {
		_, unreachable, err := survey.readObjects(ctx, pack)
		if err != nil {
			return nil, err
		}
		if unreachable.Len() > 0 {
			inputs = append(inputs, pack)
		}
	}
	return inputs, nil
}

// shouldDropInherited decides on all inherited packs at once, since one pin
// covers them. Dropping them copies their reachable objects. If some objects are
// unreachable, that is done in a purge, if none is reachable, if the repository
// stored one of them under a former name, or if no other repository uses the packs.
func (c *collection) shouldDropInherited(ctx context.Context, state *repostate.State, survey packSurvey, inherited []*repostate.Pack) (bool, error) {
	if len(inherited) == 0 {
		return false, nil
	}
	all, unreachable, err := survey.readObjects(ctx, inherited...)
	if err != nil || unreachable.Len() == 0 || unreachable.Len() == all.Len() || c.policy.IsPurge() {
		return err == nil && unreachable.Len() > 0, err
	}
	source := findSourceOfPack(state, inherited[0])
	own, err := c.listPacksOfFormerNames(ctx, state, source)
	if err != nil {
		return false, err
	}
	if _, unreachable, err = survey.readObjects(ctx, own...); err != nil || unreachable.Len() > 0 {
		return err == nil, err
	}
	return c.isSoleUser(ctx, source)
}

// A large pack is read whole, to spare a copy of the objects that it shares with the inputs, only if those are 1/minSharedDivisor of its own.
const minSharedDivisor = 2

// divideObjects keeps each reachable object of an input, unless a newer pack that stays has it and is intact.
// An older pack is typically too large to check for the few delta bases that it shares with an input.
func (p *prunePlan) divideObjects(ctx context.Context, state *repostate.State, survey packSurvey, run *collection) (err error) {
	isInput := newPackMatcher(p.inputs)
	remaining, kept, pruned := reach.NewSet(survey.objects), reach.NewSet(survey.objects), reach.NewSet(survey.objects)
	for _, pack := range slices.SortedFunc(slices.Values(state.Packs), compareAges) {
		members, unreachable, err := survey.readObjects(ctx, pack)
		if err != nil {
			return err
		}
		if isInput(pack) {
			kept.AddSet(members)
			pruned.AddSet(unreachable)
			continue
		}
		remaining.AddSet(members)
		if pack.Size <= maxSmallRepackSize || kept.Intersect(members).Len() >= members.Len()/minSharedDivisor {
			run.subtractIfIntact(ctx, state, pack, kept, members)
		}
	}
	kept.Subtract(pruned)
	remaining.Subtract(survey.reachable)
	p.inheritedObjectCount = remaining.Len()
	p.keptObjects = kept
	p.prunedObjects, err = pruned.ListIDs(ctx)
	return err
}
