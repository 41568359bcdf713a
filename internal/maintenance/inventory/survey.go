package inventory

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Survey compares the content of packs with the reachable objects.
type Survey struct {
	Objects   *odb.View
	Reachable *reach.Set
	// members has, by key, the objects of the packs that LoadPacks has read.
	members map[string]*reach.Set
}

// LoadPacks reads the indexes of packs in one pass, after which ReadObjects needs no lookup for any of them.
// A lookup for each pack would search every earlier one.
func (s *Survey) LoadPacks(ctx context.Context, packs []*repostate.Pack) error {
	sets, err := reach.NewPackSets(ctx, s.Objects, packs)
	if err != nil {
		return err
	}
	s.members = make(map[string]*reach.Set, len(packs))
	for index, pack := range packs {
		s.members[pack.Key] = sets[index]
	}
	return nil
}

// ReadObjects returns the objects in packs, and the unreachable ones among them.
func (s Survey) ReadObjects(ctx context.Context, packs ...*repostate.Pack) (all, unreachable *reach.Set, err error) {
	all = reach.NewSet(s.Objects)
	var unloaded []*repostate.Pack
	for _, pack := range packs {
		if members := s.members[pack.Key]; members != nil {
			all.AddSet(members)
		} else {
			unloaded = append(unloaded, pack)
		}
	}
	if err := all.AddPacks(ctx, unloaded...); err != nil {
		return nil, nil, err
	}
	unreachable = all.Clone()
	unreachable.Subtract(s.Reachable)
	return all, unreachable, nil
}

// selectReachable returns those of ids that are in s.Reachable, or that name one of lfsObjects to which a member points.
func (s Survey) selectReachable(ctx context.Context, ids ObjectIDs, lfsObjects []repostate.LFSObject) (ObjectIDs, error) {
	gitIDs, err := selectMembers(ctx, s.Objects, s.Reachable, ids)
	if err != nil {
		return nil, err
	}
	lfsObjects = slices.DeleteFunc(slices.Clone(lfsObjects), func(lfsObject repostate.LFSObject) bool { return !ids.Contains(ParseLFSObjectID(lfsObject.OID)) })
	lfsIDs, err := findReferencedLFSObjects(ctx, s.Objects, s.Reachable, lfsObjects)
	return NewObjectIDs(append(gitIDs, lfsIDs...)), err
}

// selectMembers returns those of ids that are in set, which is of objects.
func selectMembers(ctx context.Context, objects *odb.View, set *reach.Set, ids []object.ID) ([]object.ID, error) {
	present := reach.NewSet(objects)
	if err := present.AddPresent(ctx, ids); err != nil {
		return nil, err
	}
	return present.Intersect(set).ListIDs(ctx)
}

// addStoredHistory adds to s.Reachable the history of each of values that no pruning has dropped.
func (s Survey) addStoredHistory(ctx context.Context, values []object.ID) error {
	stored := reach.NewSet(s.Objects)
	if err := stored.AddPresent(ctx, values); err != nil || stored.Len() == 0 {
		return err
	}
	ids, err := stored.ListIDs(ctx)
	if err != nil {
		return err
	}
	return s.Reachable.AddHistory(ctx, ids)
}

// AddRoots adds to s.Reachable all that roots reach. Bitmaps and change lists cover most trees, so it walks only those that no commit or tag of roots reaches.
func (s Survey) AddRoots(ctx context.Context, roots []object.ID) error {
	remaining := reach.NewSet(s.Objects)
	if err := remaining.Add(ctx, roots...); err != nil {
		return err
	}
	return s.addClosure(ctx, remaining)
}

// addClosure modifies roots.
func (s Survey) addClosure(ctx context.Context, roots *reach.Set) error {
	tips := roots.Clone()
	if err := tips.Filter(ctx, func(info odb.Info) bool { return info.Type == object.TypeCommit || info.Type == object.TypeTag }); err != nil {
		return err
	}
	for _, added := range []*reach.Set{tips, roots} {
		added.Subtract(s.Reachable)
		ids, err := added.ListIDs(ctx)
		if err == nil {
			err = s.Reachable.AddHistory(ctx, ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AddClosures adds to s.Reachable the objects of packs, and all that those refer to.
func (s Survey) AddClosures(ctx context.Context, packs []*repostate.Pack) error {
	_, unreachable, err := s.ReadObjects(ctx, packs...)
	if err != nil {
		return err
	}
	return s.addClosure(ctx, unreachable)
}
