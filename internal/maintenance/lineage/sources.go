package lineage

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LocateLastRepository returns the repository that name holds or held last, under its current name, or the zero value.
func LocateLastRepository(ctx context.Context, env *job.Environment, name reponame.Name) (SyncedRepository, error) {
	repo, err := SyncRepository(ctx, env, name)
	if err != nil {
		return SyncedRepository{}, err
	}
	successor, err := repo.LocateRepository(ctx, repo.State.FirstSlot)
	return SyncedRepository{Repository: successor.Repository, State: successor.State}, err
}

// ListUnusedSources returns a release for each source whose pin can be removed, or narrowed to the Git LFS objects.
func (r SyncedRepository) ListUnusedSources(ctx context.Context) (releases []repostate.ReleaseSource, _ error) {
	for _, source := range r.State.Sources {
		if !r.State.CanReleaseSource(source) {
			continue
		}
		mayHoldCopies, err := r.mayHoldCopies(ctx, source)
		if err != nil {
			return nil, err
		}
		if !source.IsLFSOnly || !mayHoldCopies {
			releases = append(releases, repostate.ReleaseSource{Source: source, KeepsLFSPrefixes: mayHoldCopies || r.State.NeedsSource(source)})
		}
	}
	return releases, nil
}

// ListPacksOfFormerNames returns the live packs that the repository stored itself, before it was renamed from source.
func ListPacksOfFormerNames(ctx context.Context, env *job.Environment, state *repostate.State, source repostate.Source) ([]*repostate.Pack, error) {
	if state.RenamedFrom == "" {
		return nil, nil
	}
	formerNames, _, err := LoadAncestry(ctx, env, repository.Incarnation{Source: source, IsRenameTarget: true, CreatedAt: state.CreatedAt})
	isOwn := make(map[string]bool)
	for _, former := range formerNames {
		for _, pack := range former.ListProtectedPacks() {
			isOwn[pack.Key] = isOwn[pack.Key] || !former.State.IsInherited(pack)
		}
	}
	packs, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool { return state.IsInherited(pack) && isOwn[pack.Key] })
	return packs, err
}

// FindSourceOfPack returns the source from which state has the pack inherited.
func FindSourceOfPack(state *repostate.State, inherited *repostate.Pack) repostate.Source {
	return state.Sources[slices.IndexFunc(state.Sources, func(source repostate.Source) bool { return source.AddedAt == inherited.AddedAt })]
}

// listNamesOfLinks returns both names of each link whose holder still has that source.
func listNamesOfLinks(ctx context.Context, env *job.Environment, links []keys.Link) (names []reponame.Name, _ error) {
	for _, link := range links {
		if link.IsUnchecked {
			continue
		}
		holder, err := SyncRepository(ctx, env, link.Holder)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(holder.State.Sources, func(source repostate.Source) bool { return source.AddedAt == link.AddedAt }) {
			names = append(names, link.Owner, link.Holder)
		}
	}
	return names, nil
}

// IsRepositoryKept reports whether the repository of slot exists under some name, or can be restored under this one.
func (r SyncedRepository) IsRepositoryKept(ctx context.Context, slot uint64) (bool, error) {
	return r.hasRepository(ctx, slot, true)
}

// IsRepositoryLive reports whether the repository of slot exists under some name.
func (r SyncedRepository) IsRepositoryLive(ctx context.Context, slot uint64) (bool, error) {
	return r.hasRepository(ctx, slot, false)
}

func (r SyncedRepository) hasRepository(ctx context.Context, slot uint64, includesRestorable bool) (bool, error) {
	incarnations, err := r.NameHistory.LoadIncarnations(ctx, r.State)
	if err != nil {
		return false, err
	}
	incarnation, isFound := incarnations.FindBySlot(slot)
	if !isFound {
		return false, nil
	}
	if _, isRestorable := r.State.GetPin(incarnation.DeletedSequence); isRestorable && includesRestorable {
		return true, nil
	}
	successor, err := r.LocateRepository(ctx, incarnation.CreatedSlot)
	return successor.Repository != nil, err
}
