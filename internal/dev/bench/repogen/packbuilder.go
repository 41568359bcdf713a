package repogen

import (
	"bytes"
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// maxChainLength keeps delta chains, with a branch's versions on top, within git's default depth of 50.
const maxChainLength = 50 - maxBranchCommits

// packEntry is one object of the pack that is being built.
type packEntry struct {
	objectType object.Type
	base       *packEntry
	dependents []*packEntry
	// chainLength counts the older versions that are deltas against this one, transitively.
	chainLength int
	// depth counts the older versions that this one is a delta against, transitively.
	depth int
	// isScheduled is set once the entry has been passed to encode.
	isScheduled bool
	size        int
	compressed  []byte
	offset      int64
}

// packBuilder compresses objects in parallel while a history is generated, and then orders them.
type packBuilder struct {
	entries     []*packEntry
	entriesByID map[object.ID]*packEntry
	counts      ObjectCounts
	// pending holds the compression jobs that wait to be started as one batch.
	pending []func()
	workers errgroup.Group
}

const compressionBatchSize = 256

func newPackBuilder() *packBuilder {
	builder := &packBuilder{entriesByID: map[object.ID]*packEntry{}}
	builder.workers.SetLimit(runtime.GOMAXPROCS(0))
	return builder
}

func (b *packBuilder) getObjectCount() int { return len(b.entries) }

func (b *packBuilder) addEntry(objectType object.Type) *packEntry {
	entry := &packEntry{objectType: objectType}
	b.entries = append(b.entries, entry)
	b.counts.Full++
	if objectType != object.TypeBlob {
		b.counts.Blobless++
	}
	return entry
}

// addObject adds a commit or tag.
func (b *packBuilder) addObject(objectType object.Type, content []byte) {
	b.encode(b.addEntry(objectType), nil, content)
}

// addNewestVersion adds current, and stores previous as a delta against it.
// If current is nil or already in the pack, as after a rename, previous is stored whole.
func (b *packBuilder) addNewestVersion(previous, current *node) {
	if current == nil || b.entriesByID[current.id] != nil {
		if previous != nil {
			b.encode(b.entriesByID[previous.id], nil, previous.content)
		}
		return
	}
	entry := b.addEntry(current.mode.GetType())
	b.entriesByID[current.id] = entry
	if previous == nil {
		return
	}
	previousEntry := b.entriesByID[previous.id]
	if previousEntry.chainLength == maxChainLength {
		b.encode(previousEntry, nil, previous.content)
		return
	}
	entry.chainLength = previousEntry.chainLength + 1
	b.encode(previousEntry, current, previous.content)
}

// addBranchVersion adds current as a delta against previous.
func (b *packBuilder) addBranchVersion(previous, current *node) {
	entry := b.addEntry(current.mode.GetType())
	b.entriesByID[current.id] = entry
	entry.depth = b.entriesByID[previous.id].depth + 1
	if entry.depth > maxChainLength {
		entry.depth, previous = 0, nil
	}
	b.encode(entry, previous, current.content)
}

// addMergedVersion adds current, which replaces previous on the default branch, unless a branch has added it.
func (b *packBuilder) addMergedVersion(previous, current *node) {
	b.encode(b.entriesByID[previous.id], nil, previous.content)
	if b.entriesByID[current.id] == nil {
		b.addBranchVersion(previous, current)
	}
}

// encode schedules the compression of content, as a delta if base is not nil. Only the first call for an entry counts.
func (b *packBuilder) encode(entry *packEntry, base *node, content []byte) {
	if entry.isScheduled {
		return
	}
	entry.isScheduled = true
	if base != nil {
		entry.base = b.entriesByID[base.id]
		entry.base.dependents = append(entry.base.dependents, entry)
	}
	b.pending = append(b.pending, func() {
		if base != nil {
			content = pack.CreateDelta(nil, base.content, content, math.MaxInt32)
		}
		entry.size, entry.compressed = len(content), pack.Deflate(nil, content)
	})
	if len(b.pending) == compressionBatchSize {
		b.startPending()
	}
}

func (b *packBuilder) startPending() {
	jobs := b.pending
	b.pending = nil
	b.workers.Go(func() error {
		for _, job := range jobs {
			job()
		}
		return nil
	})
}

// build stores the versions in root whole, and returns the pack: commits, tags,
// trees and blobs, each newest first, with the deltas of one base together.
func (b *packBuilder) build(root *node) ([]byte, error) {
	b.encode(b.entriesByID[root.id], nil, root.content)
	for _, file := range root.walk() {
		b.encode(b.entriesByID[file.id], nil, file.content)
	}
	b.startPending()
	if err := b.workers.Wait(); err != nil {
		return nil, err
	}
	bases := slices.DeleteFunc(slices.Clone(b.entries), func(entry *packEntry) bool { return entry.base != nil })
	slices.Reverse(bases)
	typeOrder := [...]int{object.TypeCommit: 0, object.TypeTag: 1, object.TypeTree: 2, object.TypeBlob: 3}
	slices.SortStableFunc(bases, func(a, b *packEntry) int {
		return cmp.Compare(typeOrder[a.objectType], typeOrder[b.objectType])
	})
	return writePack(len(b.entries), func(writer *pack.Writer) error { return writeFamilies(writer, bases) })
}

// writeFamilies writes each of entries, followed by the deltas that depend on it.
func writeFamilies(writer *pack.Writer, entries []*packEntry) error {
	for _, entry := range entries {
		entry.offset = writer.GetOffset()
		header := pack.EntryHeader{Type: entry.objectType, Size: int64(entry.size)}
		if entry.base != nil {
			header.Type, header.BaseDistance = pack.TypeOffsetDelta, entry.offset-entry.base.offset
		}
		if err := writer.WriteEntry(header, entry.compressed); err != nil {
			return err
		}
		if err := writeFamilies(writer, entry.dependents); err != nil {
			return err
		}
	}
	return nil
}

// writePack returns the pack whose objectCount entries writeEntries writes.
func writePack(objectCount int, writeEntries func(*pack.Writer) error) ([]byte, error) {
	var output bytes.Buffer
	writer, err := pack.NewWriter(&output, object.SHA1, uint32(objectCount))
	if err != nil {
		return nil, err
	}
	if err := writeEntries(writer); err != nil {
		return nil, err
	}
	_, err = writer.WriteTrailer()
	return output.Bytes(), err
}
