package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// DefaultShardSize is the number of entries of a new shard. One that has doubled is split.
	DefaultShardSize = 4096
	// segmentSizeRatio is the smallest ratio of the entry counts of a segment and its successor.
	segmentSizeRatio = 4
	// MaxConcurrentShards bounds the shards that a command holds in memory.
	MaxConcurrentShards = 32
)

// Index is the content of a snapshot.
type Index struct {
	// Shards divides all names into consecutive ranges.
	Shards []Shard `cbor:"1,keyasint"`
	// Revocations is the source's list of revoked credentials, if it has one.
	Revocations BlobRef `cbor:"2,keyasint"`
	// EmptyKeys names the empty objects of the source that belong to no repository.
	EmptyKeys []string `cbor:"3,keyasint,omitempty"`
	// HasHeadMarkers means that every collector of the source stores head markers from this snapshot on.
	HasHeadMarkers bool `cbor:"4,keyasint,omitempty"`
	// RevocationsProblem, unless empty, is the damage of the source because of which Revocations is that of an earlier snapshot, or lacks settings.
	RevocationsProblem string `cbor:"5,keyasint,omitempty"`
}

// Shard holds the entries of a range of names, as a log-structured merge tree.
type Shard struct {
	Range NameRange `cbor:"1,keyasint"`
	// Segments is ordered oldest first. An entry replaces that of the same name in earlier segments.
	Segments []Segment `cbor:"2,keyasint,omitempty"`
	Totals   Totals    `cbor:"3,keyasint"`
	// ScanCursor is the key under keys.LogRoot after which the next snapshot lists a page of the source, or "" for the first page.
	ScanCursor string `cbor:"4,keyasint,omitempty"`
}

// Segment is a blob of entries.
type Segment struct {
	_          struct{} `cbor:",toarray"`
	Blob       BlobRef
	EntryCount int
}

// Entry describes the log of one name in a snapshot.
type Entry struct {
	Name reponame.Name `cbor:"1,keyasint"`
	// Manifest is zero if the log could never be read.
	Manifest BlobRef          `cbor:"2,keyasint"`
	Slot     uint64           `cbor:"3,keyasint,omitempty"`
	Status   repostate.Status `cbor:"4,keyasint,omitempty"`
	// BlobCount and ByteCount describe the manifest and the distinct blobs that it refers to.
	BlobCount int   `cbor:"5,keyasint,omitempty"`
	ByteCount int64 `cbor:"6,keyasint,omitempty"`
	// MarkerDigest identifies the repository's uploads and head markers in a listing that preceded the read of its log.
	MarkerDigest uint64 `cbor:"7,keyasint,omitempty"`
	// HasPendingUpload means that a slot after Slot may accept one of those uploads.
	HasPendingUpload bool `cbor:"8,keyasint,omitempty"`
	// Problem, unless empty, is the damage of the source because of which Manifest is outdated or lacks a file.
	Problem string `cbor:"9,keyasint,omitempty"`
	// ForcedCapture is work that the next snapshot must do, whatever the markers show.
	ForcedCapture ForcedCapture `cbor:"10,keyasint,omitempty"`
	// IsImporting means that the first import of the repository is unfinished. Release 0.4.0 does not store it.
	IsImporting bool `cbor:"11,keyasint,omitempty"`
}

// ForcedCapture is a capture that an operator has asked for. Each value includes the work of the lower ones.
type ForcedCapture uint8

// The values are stored in the backup.
const (
	NoForcedCapture ForcedCapture = iota
	// CaptureHead compares the log with the source.
	CaptureHead
	// CaptureAgain copies the log from its first slot, and each file whose blob is damaged.
	CaptureAgain
)

// OutdatedProblem begins the Problem of an entry whose log could not be read to its end.
const OutdatedProblem = "the backup lacks its newest changes: "

// IsOutdated reports whether Problem describes the log, and not only lost files.
func (e Entry) IsOutdated() bool { return strings.HasPrefix(e.Problem, OutdatedProblem) }

// DescribeSourceDamage returns Problem as a reader of the snapshot reports it.
func (e Entry) DescribeSourceDamage() string {
	if e.Problem == "" {
		return ""
	}
	return "it was damaged when the snapshot was taken: " + e.Problem
}

// Entries holds entries by name.
type Entries map[reponame.Name]Entry

// ListSorted returns the entries in the order of their keys in a bucket.
func (e Entries) ListSorted() []Entry {
	return slices.SortedFunc(maps.Values(e), func(left, right Entry) int { return compareNames(left.Name, right.Name) })
}

// FindShard returns the index in i.Shards of the shard whose range has name.
func (i *Index) FindShard(name reponame.Name) int {
	return sort.Search(len(i.Shards)-1, func(index int) bool { return compareNames(name, i.Shards[index].Range.Last) <= 0 })
}

// ListShardIndexes returns the indexes of i.Shards.
func (i *Index) ListShardIndexes() []int {
	indexes := make([]int, len(i.Shards))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// SumTotals returns the totals of all shards.
func (i *Index) SumTotals() (totals Totals) {
	for _, shard := range i.Shards {
		totals.add(shard.Totals)
	}
	return totals
}

// ReadIndex returns the index of snapshot.
func (a Archive) ReadIndex(ctx context.Context, snapshot Snapshot) (*Index, error) {
	index := new(Index)
	return index, a.ExplainLoss(ctx, snapshot.Number, a.OpenIndex().readValue(ctx, snapshot.Index, indexMagic, index))
}

// WriteIndex stores index.
func (w Writer) WriteIndex(ctx context.Context, index *Index) (BlobRef, error) {
	return w.WriteBlob(ctx, encodeFrame(indexMagic, index))
}

// CheckPutIfAbsent returns objstore.ErrUnsuitable unless the store refuses to create index again, which WriteIndex has stored.
// Unlike objstore.Probe it adds no key, so it needs no permission to delete.
func (w Writer) CheckPutIfAbsent(ctx context.Context, index *Index) error {
	data := encodeFrame(indexMagic, index)
	key := w.GetKey(BlobRef{Generation: w.generation, Hash: sha256.Sum256(data)})
	switch err := w.store.Create(ctx, key, data); {
	case err == nil:
		return fmt.Errorf("the backup is in an %w: PUT with If-None-Match overwrote %s; if the bucket is versioned, suspend that", objstore.ErrUnsuitable, key)
	case errors.Is(err, objstore.ErrExists):
		return nil
	default:
		return err
	}
}

// ReadSegment returns the entries of one segment.
func (a Archive) ReadSegment(ctx context.Context, segment Segment) (entries []Entry, err error) {
	err = a.OpenIndex().readValue(ctx, segment.Blob, segmentMagic, &entries)
	return entries, err
}

// ReadShard returns the entries of shard.
func (a Archive) ReadShard(ctx context.Context, shard Shard) (Entries, error) {
	segments, err := parallel.Map(ctx, parallel.NewPool(len(shard.Segments)), shard.Segments, a.ReadSegment)
	entries := make(Entries, shard.Totals.RepositoryCount)
	for _, segment := range segments {
		for _, entry := range segment {
			entries[entry.Name] = entry
		}
	}
	return entries, err
}

// UpdateShard returns the shards that replace shard, whose entries were previous and are now current.
// Usually that is the same shard with one more segment, which holds only the entries that differ.
func (w Writer) UpdateShard(ctx context.Context, shard Shard, previous, current Entries, shardSize int) ([]Shard, error) {
	changed, keptCount := Entries{}, 0
	for name, entry := range current {
		old, isKept := previous[name]
		if isKept {
			keptCount++
		}
		if entry != old {
			changed[name] = entry
		}
	}
	if keptCount < len(previous) || len(current) >= 2*shardSize {
		return w.rewriteShard(ctx, shard, current.ListSorted(), shardSize)
	}
	if len(changed) == 0 {
		return []Shard{shard}, nil
	}
	// Merging the small segments at the end keeps their count, and the rewrites of an entry, logarithmic.
	first, entryCount := len(shard.Segments), len(changed)
	for ; first > 0 && shard.Segments[first-1].EntryCount < segmentSizeRatio*entryCount; first-- {
		entryCount += shard.Segments[first-1].EntryCount
	}
	merged, err := Archive{w.store}.ReadShard(ctx, Shard{Segments: shard.Segments[first:]})
	if err != nil {
		return nil, err
	}
	maps.Copy(merged, changed)
	segment, err := w.writeSegment(ctx, merged.ListSorted())
	shard.Segments = append(slices.Clip(shard.Segments[:first]), segment)
	shard.Totals = sumEntries(slices.Collect(maps.Values(current)))
	return []Shard{shard}, err
}

// rewriteShard divides the range of former among shards of one segment each. The last one takes the remainder of sorted.
func (w Writer) rewriteShard(ctx context.Context, former Shard, sorted []Entry, shardSize int) ([]Shard, error) {
	names, shards := former.Range, make([]Shard, max(len(sorted)/shardSize, 1))
	for index := range shards {
		shard, entries := Shard{Range: names, ScanCursor: former.ScanCursor}, sorted[index*shardSize:]
		if index < len(shards)-1 {
			entries = entries[:shardSize]
			shard.Range.Last = entries[shardSize-1].Name
		}
		segment, err := w.writeSegment(ctx, entries)
		if err != nil {
			return nil, err
		}
		shard.Segments, shard.Totals = []Segment{segment}, sumEntries(entries)
		shards[index], names.After = shard, shard.Range.Last
	}
	return shards, nil
}

func (w Writer) writeSegment(ctx context.Context, entries []Entry) (Segment, error) {
	ref, err := w.WriteBlob(ctx, encodeFrame(segmentMagic, entries))
	return Segment{Blob: ref, EntryCount: len(entries)}, err
}

func sumEntries(entries []Entry) (totals Totals) {
	for _, entry := range entries {
		totals.add(Totals{RepositoryCount: 1, SlotCount: int64(entry.Slot), ByteCount: entry.ByteCount})
		if entry.Problem != "" {
			totals.DamagedCount++
		}
	}
	return totals
}
