// Package lineage follows forks, renames and links from one log to the related ones. It writes nothing.
package lineage

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// SyncedRepository is a repository name and a fresh state of it, whose cohorts are expanded.
type SyncedRepository struct {
	*repository.Repository
	State *repostate.State
}

// SyncRepository reads a fresh state of name, with its cohorts expanded.
func SyncRepository(ctx context.Context, env *job.Environment, name reponame.Name) (SyncedRepository, error) {
	repo := env.OpenRepository(name)
	state, err := repo.ReadExpandedState(ctx)
	return SyncedRepository{Repository: repo, State: state}, err
}

// SyncRepositories is SyncRepository for each distinct one of names, in sorted order.
func SyncRepositories(ctx context.Context, env *job.Environment, names []reponame.Name) ([]SyncedRepository, error) {
	return job.MapConcurrently(ctx, env.CollectionConcurrency, slices.Compact(slices.Sorted(slices.Values(names))),
		func(ctx context.Context, name reponame.Name) (SyncedRepository, error) {
			return SyncRepository(ctx, env, name)
		})
}

// LocateRepository is Repository.LocateRepository with the cohorts of every state in the result expanded.
func (r SyncedRepository) LocateRepository(ctx context.Context, createdSlot uint64) (repository.Successor, error) {
	successor, err := r.Repository.LocateRepository(ctx, r.State, createdSlot)
	if err == nil && successor.Repository != nil {
		successor.State, err = successor.Repository.ExpandCohorts(ctx, successor.State)
	}
	for index := 0; err == nil && index < len(successor.Targets); index++ {
		target := &successor.Targets[index]
		target.State, err = target.Repository.ExpandCohorts(ctx, target.State)
	}
	return successor, err
}

// findSourceAt returns the source of the repository that held the name at sequence, such as the ID of a pin.
func (r SyncedRepository) findSourceAt(ctx context.Context, sequence uint64) (repostate.Source, bool, error) {
	if !slices.ContainsFunc(r.State.Sources, func(source repostate.Source) bool { return source.AddedAt <= sequence }) {
		return repostate.Source{}, false, nil
	}
	incarnations, err := r.NameHistory.LoadRepositoryIDs(ctx, r.State)
	incarnation, _ := incarnations.FindBySequence(sequence)
	for _, source := range r.State.Sources {
		if source.AddedAt == incarnation.RepositoryID {
			return source, true, nil
		}
	}
	return repostate.Source{}, false, err
}

// findCurrentSource is findSourceAt for the existing repository. It reads the log only if its settings leave a choice.
func (r SyncedRepository) findCurrentSource(ctx context.Context) (repostate.Source, bool, error) {
	candidates := slices.DeleteFunc(slices.Clone(r.State.Sources), func(source repostate.Source) bool {
		return source.Name != cmp.Or(r.State.RenamedFrom, r.State.ForkedFrom)
	})
	switch len(candidates) {
	case 0:
		return repostate.Source{}, false, nil
	case 1:
		return candidates[0], true, nil
	default:
		return r.findSourceAt(ctx, r.State.Sequence)
	}
}

// findSourceOfPin returns the source of the repository that pin protects.
func (r SyncedRepository) findSourceOfPin(ctx context.Context, pin repostate.Pin) (repostate.Source, bool, error) {
	if r.State.Exists() && pin.Slot > r.State.FirstSlot {
		return r.findCurrentSource(ctx)
	}
	return r.findSourceAt(ctx, pin.ID)
}

// mayHoldCopies reports whether the repository that came from source exists, can be restored, or has forks.
// Its pin then stays even if it covers nothing, so that a purge finds the objects that it has copied.
func (r SyncedRepository) mayHoldCopies(ctx context.Context, source repostate.Source) (bool, error) {
	found, _, err := r.findCurrentSource(ctx)
	for index := 0; err == nil && found != source && index < len(r.State.Pins); index++ {
		found, _, err = r.findSourceOfPin(ctx, r.State.Pins[index])
	}
	return found == source, err
}

// Ancestor is a name from which a repository descends by forks and renames.
type Ancestor struct {
	SyncedRepository
	// Pin is that of the next descendant, or zero if the log lacks it.
	Pin repostate.Pin
}

func (a Ancestor) HasPin() bool { return a.Pin.ID != 0 }

// Exists reports whether the name still holds the repository that was pinned.
func (a Ancestor) Exists() bool {
	return a.HasPin() && a.State.Exists() && a.State.CreatedSlot <= a.Pin.Slot
}

// LoadAncestor returns the ancestor in which holder holds the pin of source.
func LoadAncestor(ctx context.Context, env *job.Environment, cache StateCache, holder SyncedRepository, source repostate.Source) (Ancestor, error) {
	synced, err := SyncRepositoryOnce(ctx, env, cache, source.Name)
	if err != nil {
		return Ancestor{}, err
	}
	pins := repository.ListPinsOfSource(synced.State, holder.Name, holder.State, source)
	if len(pins) == 0 {
		return Ancestor{SyncedRepository: synced}, nil
	}
	return Ancestor{synced, pins[0]}, nil
}

// ListAncestors returns source of holder, the source of that, and so on. Only the last may have lost its pin.
func ListAncestors(ctx context.Context, env *job.Environment, cache StateCache, holder SyncedRepository, source repostate.Source) ([]Ancestor, error) {
	var ancestors []Ancestor
	for found := true; found; {
		next, err := LoadAncestor(ctx, env, cache, holder, source)
		if err != nil {
			return nil, err
		}
		if ancestors, holder = append(ancestors, next), next.SyncedRepository; !next.HasPin() || next.Pin.Kind == repostate.ReplacementPin {
			break
		}
		if source, found, err = next.findSourceOfPin(ctx, next.Pin); err != nil {
			return nil, err
		}
	}
	return ancestors, nil
}

// LoadForkNetwork returns the given names, and every name that redirects, links, or pins in either direction, connect to them.
// It does not follow a pin to its holder if isIgnored returns true for it.
func LoadForkNetwork(ctx context.Context, env *job.Environment, names []reponame.Name, isIgnored func(owner SyncedRepository, pin repostate.Pin) bool) ([]SyncedRepository, error) {
	links, err := repository.ListLinks(ctx, env.Store)
	if err != nil {
		return nil, err
	}
	members := make(map[reponame.Name]SyncedRepository)
	for len(names) > 0 {
		level, err := SyncRepositories(ctx, env, names)
		if err != nil {
			return nil, err
		}
		names = nil
		for _, member := range level {
			members[member.Name] = member
			linked, err := listNamesOfLinks(ctx, env, links[member.Name])
			if err != nil {
				return nil, err
			}
			names = append(append(names, linked...), listLinkedNames(member, isIgnored)...)
		}
		names = slices.DeleteFunc(names, func(name reponame.Name) bool { return members[name].State != nil })
	}
	return slices.SortedFunc(maps.Values(members), func(left, right SyncedRepository) int { return cmp.Compare(left.Name, right.Name) }), nil
}

func listLinkedNames(member SyncedRepository, isIgnored func(SyncedRepository, repostate.Pin) bool) (names []reponame.Name) {
	state := member.State
	if state.Status == repostate.Redirected {
		names = append(names, state.RenameTarget)
	}
	for _, source := range state.Sources {
		names = append(names, source.Name)
	}
	for _, pin := range state.Pins {
		if pin.Holder != "" && !isIgnored(member, pin) {
			names = append(names, pin.Holder)
		}
	}
	return names
}
