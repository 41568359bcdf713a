package pruning

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// uncheckedObjects names the objects of condemned packs for which no intact copy in another pack is known.
type uncheckedObjects struct {
	ids   []object.ID
	packs []*repostate.Pack
	// isPlanned means that this run has planned the Condemn, so ids holds all objects of readable packs that it has left without a copy.
	isPlanned bool
	// isPartial is that of the scope in which they are checked.
	isPartial bool
}

// selectReachable returns the reachable ones among the objects. A pack with an unreadable index contributes none.
func (u uncheckedObjects) selectReachable(ctx context.Context, survey inventory.Survey) (*reach.Set, error) {
	selected := reach.NewSet(survey.Objects)
	if err := selected.AddPresent(ctx, u.ids); err != nil {
		return nil, err
	}
	for _, pack := range u.packs {
		err := selected.AddPacks(ctx, pack)
		if key, _ := odb.FindUnreadablePack(err); key == pack.Key {
			continue
		}
		if err != nil {
			return nil, err
		}
	}
	return selected.Intersect(survey.Reachable), nil
}

// findObjectsWithoutIntactCopy returns the objects of unchecked that refValues reach and that no intact, uncondemned pack of state holds.
func (p *Pruner) findObjectsWithoutIntactCopy(
	ctx context.Context, state *repostate.State, survey inventory.Survey, unchecked uncheckedObjects, refValues []object.ID,
) (*reach.Set, error) {
	remaining, err := p.subtractIntactCopies(ctx, state, survey, unchecked)
	if err != nil || remaining.Len() == 0 {
		return remaining, err
	}
	// If every copy of an object is damaged, the deletion of its refs must let the pruning end.
	history := reach.NewSet(survey.Objects)
	err = history.AddHistory(ctx, refValues)
	return remaining.Intersect(history), err
}

// subtractIntactCopies returns the reachable objects of unchecked that no intact, uncondemned pack of state holds.
func (p *Pruner) subtractIntactCopies(ctx context.Context, state *repostate.State, survey inventory.Survey, unchecked uncheckedObjects) (*reach.Set, error) {
	remaining, err := unchecked.selectReachable(ctx, survey)
	if err != nil {
		return nil, err
	}
	_, uncondemned := job.SplitPacks(state.Packs, job.IsCondemned)
	if unchecked.isPartial {
		return remaining, p.subtractIntactEntries(ctx, withPacks(state, uncondemned), survey.Objects, remaining)
	}
	// The newest packs hold what the pruning has copied, so a large old pack is rarely read.
	for _, pack := range slices.Backward(slices.SortedFunc(slices.Values(uncondemned), job.CompareAges)) {
		if remaining.Len() == 0 {
			break
		}
		members, _, err := survey.ReadObjects(ctx, pack)
		if err != nil {
			return nil, err
		}
		p.subtractIfIntact(ctx, state, pack, remaining, members)
	}
	return remaining, nil
}

// subtractIfIntact removes members, the objects of pack, from needed, unless the stored pack cannot be read whole.
func (p *Pruner) subtractIfIntact(ctx context.Context, state *repostate.State, pack *repostate.Pack, needed, members *reach.Set) {
	if needed.Intersect(members).Len() > 0 && p.checkStoredPack(ctx, state, pack) == nil {
		needed.Subtract(members)
	}
}

// subtractIntactEntries removes from needed, a set of objects, the members whose entries it can read from the packs of holders.
// Unlike subtractIfIntact it reads no pack whole: the thin bases of a busy repository lie in nearly every segment.
func (p *Pruner) subtractIntactEntries(ctx context.Context, holders *repostate.State, objects *odb.View, needed *reach.Set) error {
	ids, err := needed.ListIDs(ctx)
	if err != nil || len(ids) == 0 {
		return err
	}
	for {
		copiedIDs, err := p.verifyStoredEntries(ctx, holders, ids)
		if err == nil {
			copied := reach.NewSet(objects)
			err = copied.Add(ctx, copiedIDs...)
			needed.Subtract(copied)
			return err
		}
		key, _ := odb.FindUnreadablePack(err)
		unreadable, others := job.SplitPacks(holders.Packs, func(pack *repostate.Pack) bool { return pack.Key == key })
		if len(unreadable) == 0 {
			return err
		}
		if !errors.Is(err, odb.ErrPackMissing) {
			p.Logger.WarnContext(ctx, "a pruning keeps the objects of a damaged pack", "repository", p.Repository.Name, "error", err)
		}
		holders = withPacks(holders, others)
	}
}

// verifyStoredEntries returns those of ids that the packs of holders have, after it has read their entries from the store.
func (p *Pruner) verifyStoredEntries(ctx context.Context, holders *repostate.State, ids []object.ID) (copiedIDs []object.ID, _ error) {
	cache, err := odb.NewCache(p.Store, odb.CacheOptions{MemoryBytes: repository.MaxReadMemory / 2}) // The shared one may hold an intact copy of a damaged pack.
	if err != nil {
		return nil, err
	}
	defer cache.Close()
	_, copiedIDs, err = packgen.VerifyCopies(ctx, cache.OpenView(holders, nil), ids)
	return copiedIDs, err
}

// hasCopiesOfAllCondemnedObjects reports whether nothing needs a rescue, as after a split. It needs no walk of the
// history, which may not have a commit graph yet. After a read error it returns false, so that the walk decides.
func (p *Pruner) hasCopiesOfAllCondemnedObjects(ctx context.Context, state *repostate.State, unchecked uncheckedObjects) bool {
	condemned, _ := job.SplitPacks(state.Packs, job.IsCondemned)
	objects := p.Repository.OpenObjects(state)
	members := reach.NewSet(objects)
	if len(unchecked.ids) > 0 || members.AddPacks(ctx, condemned...) != nil || members.SelectCondemned().Len() > 0 {
		return false
	}
	withoutIntactCopy, err := p.subtractIntactCopies(ctx, state, inventory.Survey{Objects: objects, Reachable: members}, unchecked)
	return err == nil && withoutIntactCopy.Len() == 0
}
