package repack

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const (
	// objectsPerStepCommit divides SegmentLimit.ObjectCount to give the number of commits that join a segment together.
	objectsPerStepCommit = 256
	// commitsPerRead bounds the parsed commits that are in memory at once.
	commitsPerRead = 1 << 16
)

// SegmentLimit bounds the objects of one segment, and the estimated bytes of their entries.
type SegmentLimit struct {
	ObjectCount int
	ByteCount   int64
}

// SplitObjects divides members, a set of objects, into segments, and calls yield with each, the oldest history first.
// An object belongs to the segment of the first commit that has it; those of no commit are last. An object that
// exceeds limit.ByteCount does not count towards it. Besides one segment, it keeps 4 bytes per object and 16 per commit in memory.
func SplitObjects(ctx context.Context, objects *odb.View, members *reach.Set, limit SegmentLimit, yield func(segment *reach.Set, isLast bool) error) error {
	selection, err := members.GetSelection(nil)
	if err != nil {
		return err
	}
	reader := selection.Reader
	commits, roots, err := scanRows(ctx, reader, selection.Members)
	if err == nil {
		err = sortByGeneration(ctx, reader, commits)
	}
	if err != nil {
		return err
	}
	s := splitter{reader: reader, roots: roots, remaining: selection.Members.Clone(), segment: newSegmentEstimate(limit)}
	s.yield = func(locations *roaring.Bitmap) error { return yield(members.Select(locations), false) }
	for step := range slices.Chunk(commits, max(limit.ObjectCount/objectsPerStepCommit, 1)) {
		changes, err := listChanges(ctx, objects, step)
		if err == nil {
			err = s.addObjects(ctx, changes)
		}
		if err != nil {
			return err
		}
	}
	if err := s.addObjects(ctx, s.remaining); err != nil {
		return err
	}
	return yield(members.Select(s.segment.members), true)
}

// scanRows returns the commits among members, and the delta families of members by location.
func scanRows(ctx context.Context, reader *packreader.Reader, members *roaring.Bitmap) (commits []packlist.Location, roots rootFinder, _ error) {
	roots = slices.Repeat(rootFinder{noNode}, int(reader.Packs.GetStart(reader.Packs.CountPacks())))
	err := reader.VisitRows(ctx, members, func(at packlist.Location, row *storedpack.Row) error {
		if row.Type == object.TypeCommit {
			commits = append(commits, at)
		}
		if row.Base != storedpack.NoBase {
			_, position := reader.Packs.SplitLocation(at)
			if root := roots.findRoot(int32(at - position + row.Base)); root != int32(at) {
				roots[at] = root
			}
		}
		return nil
	})
	return commits, roots, err
}

// sortByGeneration sorts the commits at locations. Those without a generation number are last, by time.
func sortByGeneration(ctx context.Context, reader *packreader.Reader, locations []packlist.Location) error {
	type sortKey struct {
		generation uint32
		at         packlist.Location
		time       int64
	}
	keys := make([]sortKey, 0, len(locations))
	for batch := range slices.Chunk(locations, commitsPerRead) {
		commits, err := reader.Commits.ReadAll(ctx, batch, 0)
		if err != nil {
			return err
		}
		for index, commit := range commits {
			keys = append(keys, sortKey{cmp.Or(commit.Generation, math.MaxUint32), batch[index], commit.Time})
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { // Packs list children before their parents.
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.time, b.time), cmp.Compare(b.at, a.at))
	})
	for index, key := range keys {
		locations[index] = key.at
	}
	return nil
}

// listChanges returns the locations of commits and of their change lists.
func listChanges(ctx context.Context, objects *odb.View, commits []packlist.Location) (*roaring.Bitmap, error) {
	changes := reach.NewSet(objects)
	ids, err := objects.GetReader().ListIDs(ctx, packlist.NewBitmap(commits))
	if err == nil {
		err = changes.AddChanges(ctx, ids)
	}
	selection, selectionErr := changes.GetSelection(nil)
	return selection.Members, cmp.Or(err, selectionErr)
}

// splitter fills one segment after the other.
type splitter struct {
	reader *packreader.Reader
	roots  rootFinder
	// remaining holds the objects that are in no segment yet.
	remaining *roaring.Bitmap
	segment   *segmentEstimate
	yield     func(*roaring.Bitmap) error
}

// addObjects adds those of candidates that are in no segment yet. They stay in one segment if they fit one.
func (s *splitter) addObjects(ctx context.Context, candidates *roaring.Bitmap) error {
	added := roaring.And(candidates, s.remaining)
	s.remaining.AndNot(added)
	previous, fits := s.segment.members.Clone(), true
	err := s.visitEntries(ctx, added, func(entry entryEstimate) error {
		fits = fits && s.segment.tryAddEntry(entry)
		return nil
	})
	if err != nil || fits {
		return err
	}
	s.segment.members = previous
	if err := s.startSegment(); err != nil {
		return err
	}
	return s.visitEntries(ctx, added, func(entry entryEstimate) (err error) {
		for err == nil && !s.segment.tryAddEntry(entry) {
			err = s.startSegment()
		}
		return err
	})
}

func (s *splitter) startSegment() error {
	finished := s.segment.members
	if s.segment = newSegmentEstimate(s.segment.limit); finished.IsEmpty() {
		return nil
	}
	return s.yield(finished)
}

func (s *splitter) visitEntries(ctx context.Context, locations *roaring.Bitmap, visit func(entryEstimate) error) error {
	return s.reader.VisitRows(ctx, locations, func(at packlist.Location, row *storedpack.Row) error {
		return visit(entryEstimate{at: at, root: packlist.Location(s.roots.findRoot(int32(at))), length: row.EstimateLength(), size: row.Size})
	})
}
