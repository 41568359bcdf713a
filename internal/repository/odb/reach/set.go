// Package reach computes sets of reachable objects from bitmaps, change lists and trees.
package reach

import (
	"cmp"
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Set is a set of objects of one View. It is bound to the packs that
// were live when it was created, so its methods can fail with ErrPackMissing:
// use it inside View.Retry. It must not be used concurrently with a change.
type Set struct {
	view    *odb.View
	reader  *packreader.Reader
	members *roaring.Bitmap
	// err is set once the set has been combined with one of other packs.
	err error
}

// NewSet returns an empty set.
func NewSet(objects *odb.View) *Set {
	return &Set{view: objects, reader: objects.GetReader(), members: roaring.New()}
}

// Selection is a Set and a second one, as locations of the same packs. Callers must not modify it.
type Selection struct {
	Source          odb.Source
	Reader          *packreader.Reader
	Members, Others *roaring.Bitmap
}

// GetSelection returns the locations of the members of s and of others, which may be nil.
func (s *Set) GetSelection(others *Set) (Selection, error) {
	selection := Selection{Source: s.view.NewSource(s.reader.Packs), Reader: s.reader, Members: s.members, Others: s.getMembersOf(others)}
	return selection, s.err
}

// Len returns the number of objects.
func (s *Set) Len() int { return int(s.members.GetCardinality()) }

// Clone returns an independent copy.
func (s *Set) Clone() *Set {
	clone := *s
	clone.members = s.members.Clone()
	return &clone
}

// Add adds ids, and nothing that they refer to. An absent one gives ErrNotFound.
func (s *Set) Add(ctx context.Context, ids ...object.ID) error {
	locations, err := s.reader.Locator.RequireAll(ctx, ids)
	s.members.AddMany(locations)
	return cmp.Or(s.err, err)
}

// AddPresent is Add, except that it skips absent objects.
func (s *Set) AddPresent(ctx context.Context, ids []object.ID) error {
	locations, err := s.reader.Locator.LocateAll(ctx, ids)
	s.members.AddMany(locations)
	s.members.Remove(packlist.NoLocation)
	return cmp.Or(s.err, err)
}

// AddSet adds the members of other.
func (s *Set) AddSet(other *Set) { s.members.Or(s.getMembersOf(other)) }

// Subtract removes the members of other, which may be nil.
func (s *Set) Subtract(other *Set) { s.members.AndNot(s.getMembersOf(other)) }

// getMembersOf returns the members of other as locations of s, or sets s.err.
func (s *Set) getMembersOf(other *Set) *roaring.Bitmap {
	switch {
	case other == nil:
	case other.err != nil || !other.reader.Packs.HasSamePacks(s.reader.Packs):
		s.err = errPacksReplaced
	default:
		return other.members
	}
	return roaring.New()
}

// Filter removes the members for which keep returns false.
func (s *Set) Filter(ctx context.Context, keep func(odb.Info) bool) error {
	kept := roaring.New()
	err := s.visitRows(ctx, func(at packlist.Location, row *storedpack.Row) error {
		if keep(odb.NewInfo(s.reader.Packs, at, row)) {
			kept.Add(at)
		}
		return nil
	})
	s.members = kept
	return err
}

// SumBlobSizes returns the inflated size of the members that are blobs.
func (s *Set) SumBlobSizes(ctx context.Context) (byteCount int64, err error) {
	err = s.visitRows(ctx, func(_ packlist.Location, row *storedpack.Row) error {
		if row.Type == object.TypeBlob {
			byteCount += row.Size
		}
		return nil
	})
	return byteCount, err
}

// ListIDs returns the members in stored order.
func (s *Set) ListIDs(ctx context.Context) ([]object.ID, error) {
	if s.err != nil {
		return nil, s.err
	}
	return s.reader.ListIDs(ctx, s.members)
}

// visitRows calls visit for the members in ascending order.
func (s *Set) visitRows(ctx context.Context, visit func(at packlist.Location, row *storedpack.Row) error) error {
	if s.err != nil {
		return s.err
	}
	return s.reader.VisitRows(ctx, s.members, visit)
}

// PrefetchTrees is View.Prefetch for the trees among the members. It needs no lookup.
func (s *Set) PrefetchTrees(ctx context.Context) error {
	var trees []packlist.Location
	err := s.visitRows(ctx, func(at packlist.Location, row *storedpack.Row) error {
		if row.Type == object.TypeTree && row.Length <= packreader.MaxBufferedEntryBytes {
			trees = append(trees, at)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.reader.Blocks.RunBatch(ctx, len(trees), func(access *blockcache.Access, index int) error {
		return s.reader.Contents.Load(access, trees[index])
	})
}

// errPacksReplaced reports that object sets from before and after a refresh were combined.
var errPacksReplaced = fmt.Errorf("%w: the live packs changed during the operation", odb.ErrPackMissing)
