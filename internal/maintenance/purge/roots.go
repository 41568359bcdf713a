package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// repositoryRoot identifies the earliest repository from which one descends by forks and renames.
// Repositories with different roots are unrelated, even under one name. Without a name it is unknown, and the zero value is related to all.
type repositoryRoot struct {
	name         reponame.Name
	repositoryID uint64
	// descendants, for an unknown root, holds the names and sequence numbers at which the logs show a descendant of it, or itself.
	descendants *[]repostate.Source
}

func (r repositoryRoot) isKnown() bool { return r.name != "" }

// precedesRoot reports whether r is unknown, and other was created after a descendant of r in the same log.
func (r repositoryRoot) precedesRoot(other repositoryRoot) bool {
	return r.descendants != nil && slices.ContainsFunc(*r.descendants, func(descendant repostate.Source) bool {
		return descendant.Name == other.name && descendant.PinID < other.repositoryID
	})
}

func (r repositoryRoot) differsFromRoot(other repositoryRoot) bool {
	return r.isKnown() && other.isKnown() && r != other || r.precedesRoot(other) || other.precedesRoot(r)
}

// newUnknownRoot takes a repository and its ancestors, nearest first. It uses those up to the first that is only inferred.
func newUnknownRoot(ancestors []lineage.LogSegment) repositoryRoot {
	var descendants []repostate.Source
	for _, ancestor := range ancestors {
		if ancestor.IsInferred || ancestor.Incarnation.CreatedSlot == 0 {
			break
		}
		descendants = append(descendants, repostate.Source{Name: ancestor.Name, PinID: ancestor.Incarnation.RepositoryID})
		if source := ancestor.Incarnation.Source; source.Name != "" {
			descendants = append(descendants, source)
		}
	}
	return repositoryRoot{descendants: &descendants}
}

// packRoots maps a name and a pack key to the root of the repository that has the pack there.
type packRoots map[reponame.Name]map[string]repositoryRoot

// findRoot returns the root of segment, given the results of lineage.LoadAncestry. It is unknown if an erasure or repair has removed a creation.
func findRoot(segment lineage.LogSegment, formerNames, sources []lineage.LogSegment) repositoryRoot {
	ancestors := slices.Concat([]lineage.LogSegment{segment}, formerNames, sources)
	root := ancestors[len(ancestors)-1]
	lacksCreation := func(source repostate.Source) bool {
		return !slices.ContainsFunc(root.Incarnations, func(incarnation repository.Incarnation) bool { return incarnation.Source.Name == source.Name })
	}
	isInferred := slices.ContainsFunc(ancestors, func(ancestor lineage.LogSegment) bool { return ancestor.IsInferred })
	if isInferred || root.Incarnation.CreatedSlot == 0 || root.Incarnation.Source.Name != "" || slices.ContainsFunc(root.State.Sources, lacksCreation) {
		return newUnknownRoot(ancestors)
	}
	return repositoryRoot{name: root.Name, repositoryID: root.Incarnation.RepositoryID}
}

// isUnrelated reports whether root is known to differ from that of each purged repository that has id.
func (s searchScope) isUnrelated(root repositoryRoot, id object.ID) bool {
	return len(s.roots) > 0 && !slices.ContainsFunc(s.roots, func(purged repositoryRoot) bool {
		ids, isLimited := s.idsByRoot[purged]
		return !root.differsFromRoot(purged) && (!isLimited || ids.Contains(id) || s.idsByRoot[repositoryRoot{}].Contains(id))
	})
}

// isProven reports whether the objects of the scope in a repository with root are known to be the purged ones, and not only equal to them.
func (s searchScope) isProven(root repositoryRoot) bool {
	return !s.isUnproven && (len(s.roots) == 0 || root.isKnown() && slices.Contains(s.roots, root))
}

// isPinOfSibling reports whether a namespace purge ignores the holder of pin, as another tenant's fork of a repository
// that exists in another namespace and descends from nothing. If that name also has a fork of the tenant, another pin leads to it.
func (p *purgeRun) isPinOfSibling(owner lineage.SyncedRepository, pin repostate.Pin) bool {
	state, purgedName := owner.State, p.targets[0].initial.Name
	isOriginal := state.Status == repostate.Active && state.ForkedFrom == "" && state.RenamedFrom == "" && len(state.Sources) == 0
	return p.request.IgnoresOtherNamespaces && isOriginal && pin.Slot > state.CreatedSlot &&
		!isInSameNamespace(owner.Name, purgedName) && !isInSameNamespace(pin.Holder, purgedName)
}

// loadPackRoots returns the roots of the packs of network that have an object in matches, and of the prefixes of lfsMatches.
// With Request.IgnoresOtherNamespaces, a repository that provably descends from no name of the tenant is its own root.
func (p *purgeRun) loadPackRoots(ctx context.Context, network []lineage.SyncedRepository, matches packMatches, lfsMatches []lfsMatch) (packRoots, error) {
	isPurgedName, isMatchedPrefix := make(map[reponame.Name]bool), make(map[string]bool)
	for _, match := range lfsMatches {
		isMatchedPrefix[match.getPrefix()] = len(match.Users) > 0
	}
	for _, target := range p.targets {
		for _, name := range target.plan.purgedNames {
			isPurgedName[name] = true
		}
	}
	isOfTenant := func(segment lineage.LogSegment) bool {
		return isPurgedName[segment.Name] || isInSameNamespace(segment.Name, p.targets[0].initial.Name)
	}
	loaded, err := parallel.Map(ctx, p.pool, network, func(ctx context.Context, member lineage.SyncedRepository) (map[string]repositoryRoot, error) {
		rootsByKey, rootsByID := make(map[string]repositoryRoot), make(map[uint64]repositoryRoot)
		for _, pack := range member.State.ListLiveAndPinnedPacks() {
			if len(matches[pack.Key]) == 0 && !isMatchedPrefix[pack.Key] {
				continue
			}
			incarnations, err := member.NameHistory.LoadRepositoryIDs(ctx, member.State)
			if errors.Is(err, repostate.ErrDamaged) { // Without a root, its packs are related to all.
				break
			} else if err != nil {
				return nil, err
			}
			incarnation, _ := incarnations.FindBySequence(pack.AddedAt)
			root, isLoaded := rootsByID[incarnation.RepositoryID]
			if !isLoaded {
				formerNames, sources, err := lineage.LoadAncestry(ctx, p.Environment, incarnation)
				if err != nil {
					return nil, err
				}
				segment := lineage.LogSegment{SyncedRepository: member, Incarnation: incarnation, Incarnations: incarnations}
				root = findRoot(segment, formerNames, sources)
				if p.request.IgnoresOtherNamespaces && root.isKnown() && !isOfTenant(segment) && !slices.ContainsFunc(slices.Concat(formerNames, sources), isOfTenant) {
					root = repositoryRoot{name: member.Name, repositoryID: incarnation.RepositoryID}
				}
				rootsByID[incarnation.RepositoryID] = root
			}
			rootsByKey[pack.Key] = root
		}
		return rootsByKey, nil
	})
	if err != nil {
		return nil, err
	}
	roots := make(packRoots)
	for index, member := range network {
		roots[member.Name] = loaded[index]
	}
	return roots, nil
}

// listUnrelatedCopies returns the objects of scope that an unrelated repository stores.
func (m packMatches) listUnrelatedCopies(scope searchScope) (ids inventory.ObjectIDs) {
	for _, rootsByKey := range scope.packRoots {
		for key, root := range rootsByKey {
			for _, id := range m[key] {
				if scope.isUnrelated(root, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	return inventory.NewObjectIDs(slices.DeleteFunc(ids, func(id object.ID) bool { return !scope.ids.Contains(id) }))
}
