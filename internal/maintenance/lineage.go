package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// syncedRepository is a repository name and a fresh state of it.
type syncedRepository struct {
	*repository.Repository
	state *repostate.State
}

func (m *Maintainer) syncRepository(ctx context.Context, name reponame.Name) (syncedRepository, error) {
	repo := m.options.OpenRepository(name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	return syncedRepository{repo, state}, err
}

// findSourceAt returns the source of the repository that held the name at sequence, such as the ID of a pin.
func (r syncedRepository) findSourceAt(ctx context.Context, sequence uint64) (repostate.Source, bool, error) {
	if !slices.ContainsFunc(r.state.Sources, func(source repostate.Source) bool { return source.AddedAt <= sequence }) {
		return repostate.Source{}, false, nil
	}
	incarnations, err := r.LoadRepositoryIDs(ctx, r.state)
	incarnation, _ := incarnations.FindBySequence(sequence)
	for _, source := range r.state.Sources {
		if source.AddedAt == incarnation.RepositoryID {
			return source, true, nil
		}
	}
	return repostate.Source{}, false, err
}

// findCurrentSource is findSourceAt for the existing repository. It reads the log only if its settings leave a choice.
func (r syncedRepository) findCurrentSource(ctx context.Context) (repostate.Source, bool, error) {
	candidates := slices.DeleteFunc(slices.Clone(r.state.Sources), func(source repostate.Source) bool {
		return source.Name != cmp.Or(r.state.RenamedFrom, r.state.ForkedFrom)
	})
	switch len(candidates) {
	case 0:
		return repostate.Source{}, false, nil
	case 1:
		return candidates[0], true, nil
	default:
		return r.findSourceAt(ctx, r.state.Sequence)
	}
}

// findSourceOfPin returns the source of the repository that pin protects.
func (r syncedRepository) findSourceOfPin(ctx context.Context, pin repostate.Pin) (repostate.Source, bool, error) {
	if r.state.Exists() && pin.Slot > r.state.FirstSlot {
		return r.findCurrentSource(ctx)
	}
	return r.findSourceAt(ctx, pin.ID)
}

// mayHoldCopies reports whether the repository that came from source exists, can be restored, or has forks.
// Its pin then stays even if it covers nothing, so that a purge finds the objects that it has copied.
func (r syncedRepository) mayHoldCopies(ctx context.Context, source repostate.Source) (bool, error) {
	found, _, err := r.findCurrentSource(ctx)
	for index := 0; err == nil && found != source && index < len(r.state.Pins); index++ {
		found, _, err = r.findSourceOfPin(ctx, r.state.Pins[index])
	}
	return found == source, err
}

// ancestor is a name from which a repository descends by forks and renames.
type ancestor struct {
	syncedRepository
	// pin is that of the next descendant, or zero if the log lacks it.
	pin repostate.Pin
}

func (a ancestor) hasPin() bool { return a.pin.ID != 0 }

// exists reports whether the name still holds the repository that was pinned.
func (a ancestor) exists() bool {
	return a.hasPin() && a.state.Exists() && a.state.CreatedSlot <= a.pin.Slot
}

// loadAncestor returns the ancestor in which holder holds the pin of source.
func (m *Maintainer) loadAncestor(ctx context.Context, cache stateCache, holder syncedRepository, source repostate.Source) (ancestor, error) {
	synced, err := m.syncRepositoryOnce(ctx, cache, source.Name)
	if err != nil {
		return ancestor{}, err
	}
	pins := repository.ListPinsOfSource(synced.state, holder.Name, holder.state, source)
	if len(pins) == 0 {
		return ancestor{syncedRepository: synced}, nil
	}
	return ancestor{synced, pins[0]}, nil
}

// listAncestors returns source of the collected repository, the source of that, and so on. Only the last may have lost its pin.
func (c *collection) listAncestors(ctx context.Context, cache stateCache, source repostate.Source) ([]ancestor, error) {
	var ancestors []ancestor
	for holder, found := (syncedRepository{c.repository, c.getState()}), true; found; {
		next, err := c.loadAncestor(ctx, cache, holder, source)
		if err != nil {
			return nil, err
		}
		if ancestors, holder = append(ancestors, next), next.syncedRepository; !next.hasPin() || next.pin.Kind == repostate.ReplacementPin {
			break
		}
		if source, found, err = next.findSourceOfPin(ctx, next.pin); err != nil {
			return nil, err
		}
	}
	return ancestors, nil
}

// loadForkNetwork returns the given names, and every name that redirects, links, or pins in either direction, connect to them.
func (m *Maintainer) loadForkNetwork(ctx context.Context, names []reponame.Name) ([]syncedRepository, error) {
	links, err := repository.ListLinks(ctx, m.options.Store)
	if err != nil {
		return nil, err
	}
	members := make(map[reponame.Name]syncedRepository)
	for len(names) > 0 {
		level, err := mapConcurrently(ctx, m.options.CollectionConcurrency, slices.Compact(slices.Sorted(slices.Values(names))), m.syncRepository)
		if err != nil {
			return nil, err
		}
		names = nil
		for _, member := range level {
			members[member.Name] = member
			linked, err := m.listNamesOfLinks(ctx, links[member.Name])
			if err != nil {
				return nil, err
			}
			names = append(append(names, linked...), listLinkedNames(member.state)...)
		}
		names = slices.DeleteFunc(names, func(name reponame.Name) bool { return members[name].state != nil })
	}
	return slices.SortedFunc(maps.Values(members), func(left, right syncedRepository) int { return cmp.Compare(left.Name, right.Name) }), nil
}

func listLinkedNames(state *repostate.State) (names []reponame.Name) {
	if state.Status == repostate.Redirected {
		names = append(names, state.RenameTarget)
	}
	for _, source := range state.Sources {
		names = append(names, source.Name)
	}
	for _, pin := range state.Pins {
		if pin.Holder != "" {
			names = append(names, pin.Holder)
		}
	}
	return names
}

// mapConcurrently returns the results of convert in the order of inputs, or its first error.
func mapConcurrently[I, O any](ctx context.Context, concurrency int, inputs []I, convert func(context.Context, I) (O, error)) ([]O, error) {
	outputs := make([]O, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, input := range inputs {
		group.Go(panicguard.Wrap(func() (err error) {
			outputs[index], err = convert(ctx, input)
			return err
		}))
	}
	return outputs, group.Wait()
}
