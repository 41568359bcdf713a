package odb

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// ObjectSet is a set of objects of one Snapshot. It is bound to the packs that
// were live when it was created, so its methods can fail with ErrPackMissing:
// use it inside Snapshot.Retry. It must not be used concurrently with a change.
type ObjectSet struct {
	snapshot *Snapshot
	view     *view
	members  *roaring.Bitmap
	// err is set once the set has been combined with one of other packs.
	err error
}

// NewSet returns an empty set.
func (s *Snapshot) NewSet() *ObjectSet {
	return &ObjectSet{snapshot: s, view: s.current.Load(), members: roaring.New()}
}

// Len returns the number of objects.
func (s *ObjectSet) Len() int { return int(s.members.GetCardinality()) }

// Clone returns an independent copy.
func (s *ObjectSet) Clone() *ObjectSet {
	clone := *s
	clone.members = s.members.Clone()
	return &clone
}

// Add adds ids, and nothing that they refer to. An absent one gives ErrNotFound.
func (s *ObjectSet) Add(ctx context.Context, ids ...object.ID) error {
	locations, err := s.view.requireAll(ctx, ids)
	s.members.AddMany(locations)
	return cmp.Or(s.err, err)
}

// ContainsEach reports which of ids are members, in the round trips of one ID. It
// reads only the members' rows, and only the lookup tables of their packs.
func (s *ObjectSet) ContainsEach(ctx context.Context, ids []object.ID) ([]bool, error) {
	isMember, order := make([]bool, len(ids)), rankKeys(ids)
	return isMember, cmp.Or(s.err, s.view.reader.RunBatch(ctx, len(ids), func(access *blockcache.Access, item int) (err error) {
		index := order[item].getIndex()
		isMember[index], err = s.findMember(access, ids[index])
		return err
	}))
}

func (s *ObjectSet) findMember(access *blockcache.Access, id object.ID) (isMember bool, resultErr error) {
	var row storedpack.Row
	starts := s.view.packs.starts
	s.view.packs.visitCandidates(storedpack.GetKey(&id), func(ordinal int, _ bool) bool {
		if !s.members.IntersectsWithInterval(uint64(starts[ordinal]), uint64(starts[ordinal+1])) {
			return true
		}
		stored, err := s.view.openPack(ordinal)
		if err == nil {
			end := min(s.members.Maximum()+1, starts[ordinal+1]) - starts[ordinal]
			_, isMember, err = stored.FindPosition(access, storedpack.GetKey(&id), end, func(position uint32) (bool, error) {
				if !s.members.Contains(starts[ordinal] + position) {
					return false, nil
				}
				return stored.HasIDAt(access, position, &id, &row)
			})
		}
		// The later tables load in the same round.
		resultErr = cmp.Or(resultErr, err)
		return !isMember && (err == nil || errors.Is(err, blockcache.ErrDeferred))
	})
	if isMember {
		return true, nil
	}
	return false, resultErr
}

// Subtract removes the members of other, which may be nil.
func (s *ObjectSet) Subtract(other *ObjectSet) { s.members.AndNot(s.getMembersOf(other)) }

// getMembersOf returns the members of other as locations of s, or sets s.err.
func (s *ObjectSet) getMembersOf(other *ObjectSet) *roaring.Bitmap {
	switch {
	case other == nil:
	case other.err != nil || other.view != s.view && !slices.Equal(other.view.packs.ordered, s.view.packs.ordered):
		s.err = errViewReplaced
	default:
		return other.members
	}
	return roaring.New()
}

// Filter removes the members for which keep returns false.
func (s *ObjectSet) Filter(ctx context.Context, keep func(Info) bool) error {
	var kept denseBitmap
	err := s.visitRows(ctx, func(at location, row *storedpack.Row) error {
		if keep(s.view.newInfo(at, row)) {
			kept.add(at)
		}
		return nil
	})
	s.members = roaring.FromDense(kept, true)
	return err
}

// denseBitmap collects many locations faster than a roaring.Bitmap.
type denseBitmap []uint64

func (b *denseBitmap) add(at location) {
	if missingCount := int(at/64) + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make([]uint64, missingCount)...)
	}
	(*b)[at/64] |= 1 << (at % 64)
}

// ListIDs returns the members in stored order.
func (s *ObjectSet) ListIDs(ctx context.Context) ([]object.ID, error) {
	if s.err != nil {
		return nil, s.err
	}
	return s.view.listIDs(ctx, s.members)
}

// visitRows calls visit for the members in ascending order.
func (s *ObjectSet) visitRows(ctx context.Context, visit func(at location, row *storedpack.Row) error) error {
	if s.err != nil {
		return s.err
	}
	return s.view.visitRows(ctx, s.members, visit)
}
