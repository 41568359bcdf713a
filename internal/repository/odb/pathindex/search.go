package pathindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// Search holds what the indexes of a reader's packs say about one path. Its methods do no I/O.
type Search struct {
	packs *packlist.List
	// results is keyed by ordinal.
	results map[int]packResult
}

type packResult struct {
	runs     []commitRun
	postings []posting
}

// runsVariant keys the runs of a pack.
type runsVariant struct{}

// SearchPath reads all indexes together, in two round trips, except those of covered and detached packs, which may be thousands.
// path has no leading, trailing or repeated slash.
func SearchPath(ctx context.Context, reader *packreader.Reader, path string) (*Search, error) {
	search, key := &Search{packs: reader.Packs, results: map[int]packResult{}}, hashPath(path)
	return search, reader.Blocks.RunBatch(ctx, reader.Packs.CountReadablePacks(), func(access *blockcache.Access, ordinal int) (err error) {
		if packs := reader.Packs; !packs.IsCovered(ordinal) && storedpack.HasPathIndex(packs.GetPack(ordinal).Summary) && packs.CheckLocated(ordinal) == nil {
			search.results[ordinal], err = searchPack(reader, access, ordinal, key)
		}
		return err
	})
}

func searchPack(reader *packreader.Reader, access *blockcache.Access, ordinal int, key pathKey) (result packResult, _ error) {
	stored, err := reader.OpenPack(ordinal)
	if err != nil {
		return result, err
	}
	readRange := func(start, end uint32) []byte {
		data, readErr := access.Read(stored.GetPathIndexSpan().Slice(int64(start), int64(end-start)))
		err = cmp.Or(err, readErr)
		return data
	}
	readOffset := func(index uint32) uint32 {
		if data := readRange(offsetSize*index, offsetSize*(index+1)); len(data) == offsetSize {
			return binary.BigEndian.Uint32(data)
		}
		return 0
	}
	bucketCount := readOffset(0)
	runsEnd, bucketStart, bucketEnd := readOffset(1), readOffset(1+key.getBucket(bucketCount)), readOffset(2+key.getBucket(bucketCount))
	if err != nil {
		return result, err
	}
	runsKey := packreader.NewDerivedKey(reader.Packs, reader.Packs.GetStart(ordinal), runsVariant{})
	runs, hasRuns := packreader.GetDerived[[]commitRun](reader.Derived, runsKey)
	if !hasRuns {
		if runs, hasRuns = decodeRuns(readRange(offsetSize*(bucketCount+2), runsEnd)); hasRuns && err == nil {
			reader.Derived.Set(runsKey, runs, len(runs)*int(unsafe.Sizeof(commitRun{})))
		}
	}
	postings, hasPostings := findPostings(readRange(bucketStart, bucketEnd), key)
	if err == nil && (!hasRuns || !hasPostings || len(runs) == 0) {
		err = stored.NewDamageError("malformed changed-path index")
	}
	return packResult{runs, postings}, err
}

func (r *packResult) findRun(position uint32) (commitRun, bool) {
	index, _ := slices.BinarySearchFunc(r.runs, position+1, func(run commitRun, end uint32) int { return cmp.Compare(run.end, end) })
	if index == len(r.runs) {
		return commitRun{}, false
	}
	return r.runs[index], r.runs[index].first <= position && position < r.runs[index].end
}

// listPostings returns the postings of the positions [first, end).
func (r *packResult) listPostings(first, end uint32) []posting {
	firstIndex, _ := slices.BinarySearch(r.postings, 2*first)
	count, _ := slices.BinarySearch(r.postings[firstIndex:], 2*end)
	return r.postings[firstIndex : firstIndex+count]
}

// FindEqualParent returns the index of the first parent in which the path is the same as in the commit at a location, or -1.
func (s *Search) FindEqualParent(at packlist.Location) (parentIndex int, isIndexed bool) {
	ordinal, position := s.packs.SplitLocation(at)
	result := s.results[ordinal]
	_, isIndexed = result.findRun(position)
	switch postings := result.listPostings(position, position+1); {
	case len(postings) == 0:
		return 0, isIndexed
	case postings[0]%2 == 1:
		return 1, isIndexed
	}
	return -1, isIndexed
}

// ListStops follows first parents from the commit at a location, for as long as the index of its pack covers them. It returns the
// first maxCount of those that a walk must visit: each in which the path differs from the first parent's, and the last.
func (s *Search) ListStops(at packlist.Location, maxCount int) (stops []packlist.Location) {
	ordinal, position := s.packs.SplitLocation(at)
	result, start := s.results[ordinal], at-position
	run, isIndexed := result.findRun(position)
	for runCount := 0; isIndexed && len(stops) < maxCount && runCount < len(result.runs); runCount++ {
		postings := result.listPostings(position, run.end)
		for _, changed := range postings[:min(len(postings), maxCount)] {
			stops = append(stops, start+changed/2)
		}
		last := start + run.end - 1
		position = run.parentEnd - 1
		if run, isIndexed = result.findRun(position); !isIndexed {
			stops = append(stops, last)
		}
	}
	return slices.Compact(stops[:min(len(stops), maxCount)])
}

// ListLikelyStops returns the stops that a walk of the whole history probably reaches: in each pack, both
// ends of the histories of its first and its longest run and, while there are at most maxCount of them, all that change the path.
func (s *Search) ListLikelyStops(maxCount int) (stops []packlist.Location) {
	var changes []packlist.Location
	for ordinal, result := range s.results {
		start := s.packs.GetStart(ordinal)
		longest := slices.MaxFunc(result.runs, func(a, b commitRun) int { return cmp.Compare(a.end-a.first, b.end-b.first) })
		unchanged := Search{packs: s.packs, results: map[int]packResult{ordinal: {runs: result.runs}}}
		for _, entry := range []packlist.Location{start + result.runs[0].first, start + longest.first} {
			stops = append(append(stops, entry), unchanged.ListStops(entry, 1)...)
		}
		for _, changed := range result.postings[:min(len(result.postings), maxCount+1)] {
			changes = append(changes, start+changed/2)
		}
	}
	if len(changes) > maxCount {
		return stops
	}
	return append(stops, changes...)
}
