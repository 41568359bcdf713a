package reach

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

var errNoNearBitmap = errors.New("no bitmap within the limit of the walk")

// TryAddHistory is AddHistory for commits whose history, except for at most maxObjectCount objects in the
// stored change lists of the first pack, is covered by its bitmaps. Otherwise it adds nothing and returns false.
func (s *Set) TryAddHistory(ctx context.Context, commits []object.ID, maxObjectCount int) (isAdded bool, _ error) {
	locations, err := s.reader.Commits.RequireAll(ctx, commits)
	// Each member of a later pack's bitmap would be searched in the packs before it.
	if err != nil || slices.ContainsFunc(locations, func(at packlist.Location) bool { return at >= s.reader.Packs.GetStart(1) }) {
		return false, err
	}
	history := s.Clone()
	walk := history.newWalk(nil)
	err = walk.walkLevels(ctx, objectList{locations: locations}, func(access *blockcache.Access, at packlist.Location) error {
		if isFound, err := walk.addBitmap(access, at); isFound || err != nil {
			return err
		}
		if err := walk.visitCommit(access, at, &walk.next); err != nil {
			return err
		}
		if maxObjectCount -= 1 + len(walk.record.Changes); maxObjectCount < 0 || len(walk.next.ids) > 0 || !walk.record.HasChanges {
			return errNoNearBitmap
		}
		return nil
	})
	if errors.Is(err, errNoNearBitmap) || err == nil && len(walk.uncompared) > 0 {
		return false, nil
	}
	err = walk.finish(ctx, err)
	s.members = history.members
	return true, err
}

// NewKeyFilter returns a test that does no I/O. It is true for every member, and for the few other IDs that start like one.
func (s *Set) NewKeyFilter(ctx context.Context) (func(object.ID) bool, error) {
	keys := make([]uint32, 0, s.Len())
	err := s.visitRows(ctx, func(_ packlist.Location, row *storedpack.Row) error {
		id := row.GetID()
		keys = append(keys, storedpack.GetKey(&id))
		return nil
	})
	slices.Sort(keys)
	return func(id object.ID) bool {
		_, isFound := slices.BinarySearch(keys, storedpack.GetKey(&id))
		return isFound
	}, err
}
