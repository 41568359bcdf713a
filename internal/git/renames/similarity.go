package renames

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// These four equal git's parameters, so that its hash collisions count as shared bytes here too.
	maxScore          = 60000
	maxSpanLength     = 64
	spanHashModulus   = 107927
	binaryProbeLength = 8000
	// maxIndexedSpanCount is the size from which a spanIndex takes no further source. It then needs at most 4 MiB.
	maxIndexedSpanCount = 128 << 10
	// prefetchBatchSize is the number of blobs that load in parallel.
	prefetchBatchSize = 64
)

// computeScore returns the share of the larger content that is in both, in units of 1/maxScore.
func computeScore(sourceSize, destinationSize, sharedBytes int64) int {
	maxSize := max(sourceSize, destinationSize)
	if sharedBytes == 0 || 2*min(sourceSize, destinationSize) < maxSize {
		return 0
	}
	return int(sharedBytes * maxScore / maxSize)
}

// similarityScorer measures similarity as git does. Its memory does not depend on the sizes of the files.
type similarityScorer struct {
	objects Objects
	// classifyText is that of the Changes.
	classifyText func(context.Context, *File, bool) (bool, error)
	hasher       spanHasher
	// reader is nil until the first file is read.
	reader *bufio.Reader
}

// visitFingerprints calls visit for each of files, in order.
func (s *similarityScorer) visitFingerprints(
	ctx context.Context, files []*File, visit func(index int, content fingerprint) error,
) error {
	ids := make([]object.ID, 0, prefetchBatchSize)
	for index, file := range files {
		if index%prefetchBatchSize == 0 {
			ids = ids[:0]
			for _, next := range files[index:min(index+prefetchBatchSize, len(files))] {
				ids = append(ids, next.ID)
			}
			if err := s.objects.PrefetchObjects(ctx, slices.DeleteFunc(ids, object.ID.IsZero)); err != nil {
				return err
			}
		}
		content, err := s.readFingerprint(ctx, file)
		if err != nil {
			return err
		}
		if err := visit(index, content); err != nil {
			return err
		}
	}
	return nil
}

// readFingerprint returns the zero value for a symbolic link or a submodule, which is similar to nothing.
func (s *similarityScorer) readFingerprint(ctx context.Context, file *File) (fingerprint, error) {
	if err := ctx.Err(); err != nil || !file.Mode.IsRegularFile() {
		return fingerprint{}, err
	}
	stream, err := s.objects.OpenBlob(ctx, file.ID)
	if err != nil {
		return fingerprint{}, err
	}
	defer stream.Close()
	if s.reader == nil {
		s.reader = bufio.NewReaderSize(nil, binaryProbeLength)
	}
	s.reader.Reset(admission.NewYieldingReader(ctx, stream))
	defer s.reader.Reset(nil)
	prefix, err := s.reader.Peek(binaryProbeLength)
	if err != nil && !errors.Is(err, io.EOF) {
		return fingerprint{}, err
	}
	isText := bytes.IndexByte(prefix, 0) < 0
	if s.classifyText != nil {
		if isText, err = s.classifyText(ctx, file, isText); err != nil {
			return fingerprint{}, err
		}
	}
	return s.hasher.computeFingerprint(s.reader, isText)
}

// scorePairs returns the score of each of pairs.
func (s *similarityScorer) scorePairs(ctx context.Context, pairs []Rename) (scores []int, err error) {
	var files []*File
	for _, pair := range pairs {
		files = append(files, pair.Source, pair.Destination)
	}
	var source fingerprint
	err = s.visitFingerprints(ctx, files, func(index int, content fingerprint) error {
		if index%2 == 0 {
			source = content
			return nil
		}
		scores = append(scores, computeScore(source.size, content.size, s.hasher.countSharedBytes(source, content)))
		return nil
	})
	return scores, err
}

// scoreAllPairs calls visit for each source and destination. For one destination, it visits the sources in order.
// It reads the destinations once for each spanIndex that the sources fill.
func (s *similarityScorer) scoreAllPairs(
	ctx context.Context, sources, destinations []*File, visit func(source *File, destinationIndex, score int),
) error {
	var ids []object.ID
	for _, file := range slices.Concat(sources, destinations) {
		if file.Mode.IsRegularFile() {
			ids = append(ids, file.ID)
		}
	}
	sizes, err := s.objects.ReadSizes(ctx, ids)
	if err != nil {
		return err
	}
	spans := &spanIndex{}
	return s.visitFingerprints(ctx, maskUnmatchedSizes(sources, destinations, sizes), func(sourceIndex int, source fingerprint) error {
		if spans.addSource(source); len(spans.entries) < maxIndexedSpanCount && sourceIndex < len(sources)-1 {
			return nil
		}
		spans.sortEntries()
		defer spans.removeSources()
		indexedSources := sources[sourceIndex+1-len(spans.sizes):]
		return s.visitFingerprints(ctx, maskUnmatchedSizes(destinations, indexedSources, sizes), func(destinationIndex int, destination fingerprint) error {
			for index, sharedBytes := range spans.countSharedBytes(destination) {
				visit(indexedSources[index], destinationIndex, computeScore(spans.sizes[index], destination.size, sharedBytes))
			}
			return nil
		})
	})
}

// maskUnmatchedSizes returns files with an absent file, which is not read, in place of each whose size
// is not within a factor of two of any of others. All scores of such a file are zero.
func maskUnmatchedSizes(files, others []*File, sizes map[object.ID]int64) []*File {
	otherSizes := make([]int64, len(others))
	for index, other := range others {
		otherSizes[index] = sizes[other.ID]
	}
	slices.Sort(otherSizes)
	masked, absentFile := slices.Clone(files), &File{}
	for index, file := range files {
		size := sizes[file.ID]
		if first, _ := slices.BinarySearch(otherSizes, (size+1)/2); first == len(otherSizes) || otherSizes[first] > 2*size {
			masked[index] = absentFile
		}
	}
	return masked
}

// spanIndex is an inverted index of the fingerprints of several sources.
type spanIndex struct {
	sizes   []int64
	entries []spanEntry
	// offsets has, after sortEntries, the number of entries whose hash is below each value.
	offsets []int32
}

type spanEntry struct {
	spanGroup
	sourceIndex int32
}

func (x *spanIndex) addSource(source fingerprint) {
	for _, span := range source.spans {
		x.entries = append(x.entries, spanEntry{span, int32(len(x.sizes))})
	}
	x.sizes = append(x.sizes, source.size)
}

func (x *spanIndex) sortEntries() {
	slices.SortFunc(x.entries, func(a, b spanEntry) int { return cmp.Compare(a.hash, b.hash) })
	x.offsets = make([]int32, spanHashModulus+1)
	for _, entry := range x.entries {
		x.offsets[entry.hash+1]++
	}
	for hash := range spanHashModulus {
		x.offsets[hash+1] += x.offsets[hash]
	}
}

func (x *spanIndex) removeSources() { x.sizes, x.entries = x.sizes[:0], x.entries[:0] }

// countSharedBytes returns one count for each source.
func (x *spanIndex) countSharedBytes(destination fingerprint) []int64 {
	sharedBytes := make([]int64, len(x.sizes))
	for _, span := range destination.spans {
		for _, entry := range x.entries[x.offsets[span.hash]:x.offsets[span.hash+1]] {
			sharedBytes[entry.sourceIndex] += int64(min(span.length, entry.length))
		}
	}
	return sharedBytes
}
