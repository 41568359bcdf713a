package purge

import (
	"cmp"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addEarlierObjects adds ids, those of an unfinished purge, to idsByRoot. An object applies to all repositories unless origins has it, and only for roots of this plan.
func (p *purgePlan) addEarlierObjects(ids inventory.ObjectIDs, origins []repostate.ObjectOrigin) {
	if p.idsByRoot == nil {
		return
	}
	addObjects := func(root repositoryRoot, added []object.ID) {
		p.idsByRoot[root] = inventory.NewObjectIDs(slices.Concat(p.idsByRoot[root], added))
	}
	var attributedIDs []object.ID
	for _, origin := range origins {
		root := repositoryRoot{name: origin.Name, repositoryID: origin.RepositoryID}
		if _, isPlanned := p.idsByRoot[root]; !isPlanned {
			root = repositoryRoot{}
		}
		addObjects(root, slices.DeleteFunc(slices.Clone(origin.ObjectIDs), func(id object.ID) bool { return !ids.Contains(id) }))
		attributedIDs = append(attributedIDs, origin.ObjectIDs...)
	}
	addObjects(repositoryRoot{}, slices.DeleteFunc(slices.Clone(ids), inventory.NewObjectIDs(attributedIDs).Contains))
}

// listOrigins returns, sorted, the elements of ObjectIDs that only known roots have.
func (p *purgePlan) listOrigins() (origins []repostate.ObjectOrigin) {
	var unknownIDs inventory.ObjectIDs
	for root, ids := range p.idsByRoot {
		if !root.isKnown() {
			unknownIDs = inventory.NewObjectIDs(slices.Concat(unknownIDs, ids))
		}
	}
	isOmitted := func(id object.ID) bool {
		return unknownIDs.Contains(id) || !inventory.ObjectIDs(p.ObjectIDs).Contains(id)
	}
	for root, ids := range p.idsByRoot {
		if ids = slices.DeleteFunc(slices.Clone(ids), isOmitted); len(ids) > 0 {
			origins = append(origins, repostate.ObjectOrigin{Name: root.name, RepositoryID: root.repositoryID, ObjectIDs: ids})
		}
	}
	slices.SortFunc(origins, func(left, right repostate.ObjectOrigin) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.RepositoryID, right.RepositoryID))
	})
	return origins
}
