package pruning

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// referrerSearch finds the unreachable commits and tags that reach a member of purged.
type referrerSearch struct {
	objects *odb.View
	purged  *reach.Set
	// isReferrer has the result for each object that was tested.
	isReferrer map[object.ID]bool
	// children holds for each object the tested commits and tags of which it is a parent or the target.
	children map[object.ID][]object.ID
}

// listRootsOfObjectPurge returns every unreachable commit, tag and retained value that does not reach
// one of Policy.PurgedIDs. So the history that a fork has inherited stays too, of which its log has no record.
// newTips holds those of them that lose a child, through which a former ref value may have retained them.
func (p *Pruner) listRootsOfObjectPurge(ctx context.Context, state *repostate.State, survey inventory.Survey, retained []object.ID) (roots, newTips []object.ID, _ error) {
	search := referrerSearch{objects: survey.Objects, purged: reach.NewSet(survey.Objects), isReferrer: map[object.ID]bool{}, children: map[object.ID][]object.ID{}}
	_, unreachable, err := survey.ReadObjects(ctx, state.Packs...)
	if err != nil {
		return nil, nil, err
	}
	commits, commitErr := listMembersOfType(ctx, unreachable, object.TypeCommit)
	tags, tagErr := listMembersOfType(ctx, unreachable, object.TypeTag)
	if err := cmp.Or(commitErr, tagErr, search.purged.AddPresent(ctx, p.Policy.PurgedIDs)); err != nil {
		return nil, nil, err
	}
	if err := search.markCommits(ctx, commits); err != nil {
		return nil, nil, err
	}
	for _, id := range slices.Concat(commits, tags, retained) {
		if isReferrer, err := search.testObject(ctx, id); err != nil {
			return nil, nil, err
		} else if !isReferrer {
			roots = append(roots, id)
		}
	}
	isReferrer := func(id object.ID) bool { return search.isReferrer[id] }
	return roots, slices.DeleteFunc(slices.Concat(commits, tags), func(id object.ID) bool {
		return isReferrer(id) || !slices.ContainsFunc(search.children[id], isReferrer)
	}), nil
}

func listMembersOfType(ctx context.Context, set *reach.Set, objectType object.Type) ([]object.ID, error) {
	set = set.Clone()
	if err := set.Filter(ctx, func(info odb.Info) bool { return info.Type == objectType }); err != nil {
		return nil, err
	}
	return set.ListIDs(ctx)
}

// markCommits requires that no other commit is a referrer. If a commit reaches an object, it or an ancestor has added that.
func (s referrerSearch) markCommits(ctx context.Context, commits []object.ID) error {
	const commitsPerRead = 1 << 16
	var pending []object.ID
	for batch := range slices.Chunk(commits, commitsPerRead) {
		adding, addingErr := s.listAddingCommits(ctx, batch)
		chains, err := s.objects.ReadCommits(ctx, batch, 0)
		if err := cmp.Or(addingErr, err); err != nil {
			return err
		}
		pending = append(pending, adding...)
		for index, id := range batch {
			s.isReferrer[id] = false
			for _, parent := range chains[index][0].Parents {
				s.children[parent] = append(s.children[parent], id)
			}
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; !s.isReferrer[id] {
			s.isReferrer[id], pending = true, append(pending, s.children[id]...)
		}
	}
	return nil
}

// listAddingCommits returns, by bisection, those of commits that are purged or whose changes have a purged object.
func (s referrerSearch) listAddingCommits(ctx context.Context, commits []object.ID) ([]object.ID, error) {
	changes := reach.NewSet(s.objects)
	if err := changes.AddChanges(ctx, commits); err != nil || changes.Intersect(s.purged).Len() == 0 {
		return nil, err
	}
	if len(commits) == 1 {
		return commits, nil
	}
	first, firstErr := s.listAddingCommits(ctx, commits[:len(commits)/2])
	second, secondErr := s.listAddingCommits(ctx, commits[len(commits)/2:])
	return slices.Concat(first, second), cmp.Or(firstErr, secondErr)
}

// testObject reports whether id, which may be of any type, is a referrer. It requires markCommits.
func (s referrerSearch) testObject(ctx context.Context, id object.ID) (bool, error) {
	if isReferrer, isTested := s.isReferrer[id]; isTested {
		return isReferrer, nil
	}
	infos, err := s.objects.Lookup(ctx, []object.ID{id})
	switch {
	case err != nil || infos[0].Type == object.TypeCommit:
		return false, err
	case infos[0].Type == object.TypeTag:
		content, readErr := s.objects.ReadTypedObject(ctx, id, object.TypeTag)
		tag, err := object.ParseTag(s.objects.GetFormat(), content)
		if err := cmp.Or(readErr, err); err != nil {
			return false, err
		}
		isPurged, purgedErr := s.purged.ContainsEach(ctx, []object.ID{id})
		reachesPurged, err := s.testObject(ctx, tag.Target)
		s.isReferrer[id], s.children[tag.Target] = reachesPurged || slices.Contains(isPurged, true), append(s.children[tag.Target], id)
		return s.isReferrer[id], cmp.Or(purgedErr, err)
	default:
		closure := reach.NewSet(s.objects)
		err = closure.AddHistory(ctx, []object.ID{id})
		return closure.Intersect(s.purged).Len() > 0, err
	}
}
