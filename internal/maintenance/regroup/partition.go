package regroup

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// partitioner divides the blobs that move among new segments.
type partitioner struct {
	Plan
	repository *repository.Repository
	state      *repostate.State
	queues     *buildqueue.Queues
}

// storedBlob is one entry of a source. Its family is the whole blob from which its delta chain starts, and all other deltas of that.
type storedBlob struct {
	at          packlist.Location
	familyIndex int32
	length      int64
}

// visitSegments calls visit for consecutive ranges of sort keys. It keeps 16 bytes per blob in memory.
func (p partitioner) visitSegments(ctx context.Context, visit func([]object.ID, repack.Regrouping) error) error {
	objects := p.repository.OpenObjects(p.state)
	var blobs []storedBlob
	var sortKeys []uint64
	var selection reach.Selection
	err := objects.Retry(ctx, func() (err error) {
		if selection, err = p.selectMovableObjects(ctx, objects); err == nil {
			blobs, sortKeys, err = p.listMovedBlobs(ctx, selection)
		}
		return err
	})
	for err == nil && len(blobs) > 0 {
		count := p.countSegmentBlobs(blobs)
		segment := blobs[:count]
		slices.SortFunc(segment, func(a, b storedBlob) int { return cmp.Compare(a.at, b.at) })
		ids, err := selection.Reader.ListIDs(ctx, collectLocations(segment))
		if err != nil {
			return err
		}
		regrouping := repack.Regrouping{Role: storedpack.RoleBlobs, SortKeys: make(map[uint64]uint64, count)}
		for index, blob := range segment {
			if regrouping.SortKeys[repack.GetIDPrefix(ids[index])] = sortKeys[blob.familyIndex]; selection.Others.Contains(blob.at) {
				regrouping.CurrentBlobIDs = append(regrouping.CurrentBlobIDs, ids[index])
			}
		}
		if err := visit(ids, regrouping); err != nil {
			return err
		}
		blobs = blobs[count:]
	}
	return err
}

func collectLocations(blobs []storedBlob) *roaring.Bitmap {
	locations := roaring.New()
	for _, blob := range blobs {
		locations.Add(blob.at)
	}
	return locations
}

// countSegmentBlobs returns how many of blobs fit one segment even if no new delta is found, and at least 1.
func (p partitioner) countSegmentBlobs(blobs []storedBlob) int {
	var size buildqueue.Size
	indexBytes := storedpack.GetRowSize(p.state.Format) + storedpack.LookupBytesPerObject
	for index, blob := range blobs {
		if size.ObjectCount, size.ByteCount = index+1, size.ByteCount+blob.length+indexBytes; !size.IsWithin(p.queues.MaxSize) {
			return max(index, 1)
		}
	}
	return len(blobs)
}

// listMovedBlobs returns the blobs by sort key, and the sort key of each family.
func (p partitioner) listMovedBlobs(ctx context.Context, selection reach.Selection) ([]storedBlob, []uint64, error) {
	blobs, rootIndexes, err := scanBlobs(ctx, selection.Reader, slices.Concat(p.sources, p.replaced))
	if err != nil {
		return nil, nil, err
	}
	sortKeys, err := p.findSortKeys(ctx, rootIndexes)
	if err != nil {
		return nil, nil, err
	}
	groups := measureGroups(blobs, sortKeys)
	blobs = slices.DeleteFunc(blobs, func(blob storedBlob) bool {
		ordinal, _ := selection.Reader.Packs.SplitLocation(blob.at)
		return !selection.Members.Contains(blob.at) || !groups[sortKeys[blob.familyIndex]].shouldMove() && !odb.IsBlobSegment(selection.Reader.Packs.GetPack(ordinal))
	})
	slices.SortFunc(blobs, func(a, b storedBlob) int {
		return cmp.Or(cmp.Compare(sortKeys[a.familyIndex], sortKeys[b.familyIndex]), cmp.Compare(a.familyIndex, b.familyIndex), cmp.Compare(a.at, b.at))
	})
	return blobs, sortKeys, nil
}

// minGainPerBlob is the bytes that a path must save for each blob that moves. Each costs an external ID, and a lookup in every clone.
const minGainPerBlob = 128

// pathGroup counts the blobs with one sort key.
type pathGroup struct {
	blobCount, familyCount int32
	wholeBytes             int64
}

// measureGroups requires that each family's whole blob precedes its deltas.
func measureGroups(blobs []storedBlob, sortKeys []uint64) map[uint64]pathGroup {
	groups, isCounted := make(map[uint64]pathGroup), make([]bool, len(sortKeys))
	for _, blob := range blobs {
		group := groups[sortKeys[blob.familyIndex]]
		if group.blobCount++; !isCounted[blob.familyIndex] {
			group.familyCount, group.wholeBytes = group.familyCount+1, group.wholeBytes+blob.length
		}
		groups[sortKeys[blob.familyIndex]], isCounted[blob.familyIndex] = group, true
	}
	return groups
}

// shouldMove assumes that all whole blobs but one become deltas.
func (g pathGroup) shouldMove() bool {
	return g.wholeBytes-g.wholeBytes/int64(g.familyCount) >= minGainPerBlob*int64(g.blobCount)
}

// scanBlobs returns the blobs of segments. rootIndexes maps the repack.GetIDPrefix of each whole one to its family.
func scanBlobs(ctx context.Context, reader *packreader.Reader, segments []*repostate.Pack) (blobs []storedBlob, rootIndexes map[uint64]int32, _ error) {
	rootIndexes, isScanned := make(map[uint64]int32), job.NewPackMatcher(segments)
	for ordinal, listed := range reader.Packs.All() {
		if !isScanned(listed) {
			continue
		}
		if err := reader.Packs.CheckLocated(ordinal); err != nil {
			return nil, nil, err
		}
		locations, start, familyIndexes := roaring.New(), reader.Packs.GetStart(ordinal), make([]int32, listed.ObjectCount)
		locations.AddRange(uint64(start), uint64(start+listed.ObjectCount))
		err := reader.VisitRows(ctx, locations, func(at packlist.Location, row *storedpack.Row) error {
			if row.Type != object.TypeBlob {
				return nil
			}
			if row.Base != storedpack.NoBase { // In a segment, a base precedes its deltas.
				familyIndexes[at-start] = familyIndexes[row.Base]
			} else if index, isDuplicate := rootIndexes[repack.GetIDPrefix(row.GetID())]; isDuplicate {
				familyIndexes[at-start] = index
			} else {
				familyIndexes[at-start] = int32(len(rootIndexes))
				rootIndexes[repack.GetIDPrefix(row.GetID())] = familyIndexes[at-start]
			}
			blobs = append(blobs, storedBlob{at: at, familyIndex: familyIndexes[at-start], length: row.Length})
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return blobs, rootIndexes, nil
}

// findSortKeys reads the trees of every segment, because a blob segment holds no paths.
func (p partitioner) findSortKeys(ctx context.Context, rootIndexes map[uint64]int32) ([]uint64, error) {
	sortKeys, queue := make([]uint64, len(rootIndexes)), p.queues.LargeRepacks
	segments, _ := job.SplitPacks(job.ListMergeablePacks(p.state), hasHistory)
	for _, segment := range segments {
		err := queue.RunJob(ctx, buildqueue.Size{}.AddPack(segment), func() error {
			return repack.FindSortKeys(ctx, p.repository.OpenObjects(p.state), segment, rootIndexes, sortKeys, queue.GetRepackOptions(p.state.Format))
		})
		if err != nil {
			return nil, err
		}
	}
	return sortKeys, nil
}
