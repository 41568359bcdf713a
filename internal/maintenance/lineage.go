package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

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

// isCurrentSource reports whether the repository that holds the name now was forked or renamed from source.
func isCurrentSource(state *repostate.State, source repostate.Source) bool {
	isNewer := func(other repostate.Source) bool { return other.Name == source.Name && other.AddedAt > source.AddedAt }
	return source.Name == cmp.Or(state.RenamedFrom, state.ForkedFrom) && !slices.ContainsFunc(state.Sources, isNewer)
}

// findSourceOfPin returns the latest source that precedes the pin with the given ID.
func findSourceOfPin(state *repostate.State, pinID uint64) (repostate.Source, bool) {
	for _, source := range slices.Backward(state.Sources) {
		if source.AddedAt <= pinID {
			return source, true
		}
	}
	return repostate.Source{}, false
}

// mayHoldCopies reports whether the repository that came from source exists, can be restored, or has forks.
// Its pin then stays even if it covers nothing, so that a purge finds the objects that it has copied.
func mayHoldCopies(state *repostate.State, source repostate.Source) bool {
	return isCurrentSource(state, source) || slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool {
		pinSource, _ := findSourceOfPin(state, pin.ID)
		return pinSource == source && (!state.Exists() || pin.Slot <= state.CreatedSlot)
	})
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

// loadAncestor returns the ancestor in which the name holder holds the pin of source.
func (m *Maintainer) loadAncestor(ctx context.Context, holder reponame.Name, source repostate.Source) (ancestor, error) {
	synced, err := m.syncRepository(ctx, source.Name)
	if err != nil {
		return ancestor{}, err
	}
	pin, _ := synced.state.GetPin(source.PinID)
	if pin.Holder != holder { // A log that was restored from a backup assigns the ID of a lost pin again.
		pin = repostate.Pin{}
	}
	return ancestor{synced, pin}, nil
}

// listAncestors returns source of the name holder, the source of that, and so on. Only the last may lack its pin.
func (m *Maintainer) listAncestors(ctx context.Context, holder reponame.Name, source repostate.Source) ([]ancestor, error) {
	var ancestors []ancestor
	for found := true; found; {
		next, err := m.loadAncestor(ctx, holder, source)
		if err != nil {
			return nil, err
		}
		ancestors, holder = append(ancestors, next), next.Name
		source, found = findSourceOfPin(next.state, next.pin.ID)
	}
	return ancestors, nil
}

// listRenames returns name, followed by the names to which its redirects lead.
func (m *Maintainer) listRenames(ctx context.Context, name reponame.Name) ([]syncedRepository, error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	renames := []syncedRepository{repo}
	for isVisited := make(map[reponame.Name]bool); repo.state.Status == repostate.Redirected && !isVisited[repo.Name]; {
		isVisited[repo.Name] = true
		if repo, err = m.syncRepository(ctx, repo.state.RenameTarget); err != nil {
			return nil, err
		}
		renames = append(renames, repo)
	}
	return renames, nil
}

// loadForkNetwork returns the given names, and every name that redirects, or pins in either direction, connect to them.
func (m *Maintainer) loadForkNetwork(ctx context.Context, names []reponame.Name) ([]syncedRepository, error) {
	members := make(map[reponame.Name]syncedRepository)
	for len(names) > 0 {
		level, err := mapConcurrently(ctx, m.options.CollectionConcurrency, slices.Compact(slices.Sorted(slices.Values(names))), m.syncRepository)
		if err != nil {
			return nil, err
		}
		names = nil
		for _, member := range level {
			members[member.Name] = member
			names = append(names, listLinkedNames(member.state)...)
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
		group.Go(func() (err error) {
			outputs[index], err = convert(ctx, input)
			return err
		})
	}
	return outputs, group.Wait()
}
