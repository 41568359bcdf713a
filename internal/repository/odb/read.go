package odb

import (
	"context"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Info is what the indexes know about an object.
type Info struct {
	// Size is the inflated size in bytes.
	Size int64
	// Type is 0 if no live pack has the object.
	Type object.Type
	// Condemned reports that only condemned packs have the object.
	Condemned bool
}

// IsAbsent reports whether no live pack has the object.
func (i Info) IsAbsent() bool { return i.Type == 0 }

// Lookup returns one Info for each of ids. The whole batch costs the round
// trips of a single lookup.
func (s *View) Lookup(ctx context.Context, ids []object.ID) ([]Info, error) {
	return s.lookUpInfos(ctx, ids, false)
}

// LookupForReading is Lookup that may load the objects' entries in the same round trip.
func (s *View) LookupForReading(ctx context.Context, ids []object.ID) ([]Info, error) {
	return s.lookUpInfos(ctx, ids, true)
}

func (s *View) lookUpInfos(ctx context.Context, ids []object.ID, isForReading bool) ([]Info, error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) ([]Info, error) {
		infos := make([]Info, len(ids))
		visitLocations := reader.Locator.VisitAnyCopies
		if isForReading {
			visitLocations = reader.Locator.VisitForReading
		}
		return infos, visitLocations(ctx, ids, func(_ *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
			infos[index] = NewInfo(reader.Packs, at, row)
			return nil
		})
	})
}

// NewInfo describes the object whose lowest location in packs is at, and whose row there is row.
func NewInfo(packs *packlist.List, at packlist.Location, row *storedpack.Row) Info {
	return Info{Size: row.Size, Type: row.Type, Condemned: packs.IsCondemned(at)}
}

// ReadObject returns an object's content, which callers must not modify, or ErrNotFound.
func (s *View) ReadObject(ctx context.Context, id object.ID) (objectType object.Type, content []byte, err error) {
	err = s.runOne(ctx, func(reader *packreader.Reader, access *blockcache.Access) error {
		objectType, content, err = reader.ReadObject(access, id)
		return err
	})
	return objectType, content, err
}

// Prefetch loads the entries of ids and of their delta bases in parallel, so
// that reading them next waits for nothing. It skips absent and huge objects.
func (s *View) Prefetch(ctx context.Context, ids []object.ID) error {
	return s.retry(ctx, func(reader *packreader.Reader) error { return reader.Prefetch(ctx, ids) })
}

// Commit is what a history walk needs of a commit.
type Commit = packreader.Commit

// ReadCommits is packreader.CommitReader.ReadChains. It costs the round trips of one commit.
func (s *View) ReadCommits(ctx context.Context, ids []object.ID, ancestorCount int) ([][]Commit, error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) ([][]Commit, error) {
		return reader.Commits.ReadChains(ctx, ids, packreader.ChainLimits{MaxAncestorCount: ancestorCount, Excluded: roaring.New()})
	})
}

// ReadTypedObject is ReadObject for an object that must have expectedType.
func (s *View) ReadTypedObject(ctx context.Context, id object.ID, expectedType object.Type) ([]byte, error) {
	objectType, content, err := s.ReadObject(ctx, id)
	if err == nil && objectType != expectedType {
		return nil, fmt.Errorf("object %s is a %s, expected a %s", id, objectType, expectedType)
	}
	return content, err
}

// minSharedDirectoryBytes is the size, about 1,000 entries, from which a directory spans several pages of a listing.
const minSharedDirectoryBytes = 32 << 10

// directoryVariant keys the result of ReadDirectory.
type directoryVariant struct{}

// ReadDirectory returns the tree id as object.NormalizeTree does. The zero ID stands for the empty tree.
func (s *View) ReadDirectory(ctx context.Context, id object.ID) (content []byte, err error) {
	if id.IsZero() {
		return nil, nil
	}
	err = s.runOne(ctx, func(reader *packreader.Reader, access *blockcache.Access) error {
		content, err = readDirectory(reader, access, id)
		return err
	})
	return content, err
}

func readDirectory(reader *packreader.Reader, access *blockcache.Access, id object.ID) ([]byte, error) {
	var row storedpack.Row
	at, err := reader.LocatePrefetched(access, id, &row)
	if err != nil {
		return nil, err
	}
	var shared *packreader.DerivedCache
	if row.Size >= minSharedDirectoryBytes {
		shared = reader.Derived
	}
	key := packreader.NewDerivedKey(reader.Packs, at, directoryVariant{})
	if content, isFound := packreader.GetDerived[[]byte](shared, key); isFound {
		return content, nil
	}
	content, err := reader.Contents.ReadTyped(access, at, object.TypeTree)
	if err == nil {
		content, err = object.NormalizeTree(reader.Packs.Format, content)
	}
	if err == nil {
		shared.Set(key, content, cap(content))
	}
	return content, err
}

// VisitObjects calls visit, in no fixed order, with the index and content of each of ids, which must
// have expectedType. It costs the round trips of one object. It may visit an index again.
func (s *View) VisitObjects(ctx context.Context, ids []object.ID, expectedType object.Type, visit func(index int, content []byte) error) error {
	return s.visitByLocation(ctx, ids, visit, func(reader *packreader.Reader, access *blockcache.Access, at packlist.Location) ([]byte, error) {
		return reader.Contents.ReadTyped(access, at, expectedType)
	})
}

// VisitWholeEntries is VisitObjects with each object as a pack entry that is no delta.
func (s *View) VisitWholeEntries(ctx context.Context, ids []object.ID, visit func(index int, entry []byte) error) error {
	return s.visitByLocation(ctx, ids, visit, readWholeEntry)
}

func readWholeEntry(reader *packreader.Reader, access *blockcache.Access, at packlist.Location) ([]byte, error) {
	var row storedpack.Row
	stored, position, err := reader.OpenLocation(at)
	if err == nil {
		err = stored.ReadRow(access, position, &row)
	}
	if err != nil {
		return nil, err
	}
	if entry, err := reader.FindEntrySpan(access, stored, &row); err != nil {
		return nil, err
	} else if row.Base == storedpack.NoBase && entry.Length <= packreader.MaxBufferedEntryBytes {
		return access.Read(entry)
	}
	content, err := reader.Contents.Read(access, at)
	if err != nil {
		return nil, err
	}
	return pack.Deflate(pack.AppendEntryHeader(nil, pack.EntryHeader{Type: row.Type, Size: row.Size}), content), nil
}

func (s *View) visitByLocation(
	ctx context.Context, ids []object.ID, visit func(int, []byte) error, read func(*packreader.Reader, *blockcache.Access, packlist.Location) ([]byte, error),
) error {
	return s.retry(ctx, func(reader *packreader.Reader) error {
		locations, err := reader.Locator.RequireAnyCopies(ctx, ids)
		if err != nil {
			return err
		}
		order := packreader.RankLocations(locations)
		return reader.Blocks.RunBatch(ctx, len(order), func(access *blockcache.Access, item int) error {
			data, err := read(reader, access, order[item].GetRank())
			if err != nil {
				return err
			}
			return visit(order[item].GetIndex(), data)
		})
	})
}

// VisitInOrder is VisitObjects that visits each index once, in order. visit must not retain
// content. All objects load before the first visit, so together they should fit the cache.
func (s *View) VisitInOrder(ctx context.Context, ids []object.ID, expectedType object.Type, visit func(index int, content []byte) error) error {
	nextIndex := 0
	return s.retry(ctx, func(reader *packreader.Reader) error {
		locations, err := reader.LoadAll(ctx, ids[nextIndex:], expectedType)
		if err != nil {
			return err
		}
		access := reader.Blocks.NewAccess(ctx)
		for _, at := range locations {
			if err := reader.Contents.Visit(access, at, func(content []byte) error { return visit(nextIndex, content) }); err != nil {
				return err
			}
			nextIndex++
		}
		return nil
	})
}
