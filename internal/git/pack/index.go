package pack

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// DefaultMemoryLimit is the default of IndexOptions.MemoryLimit.
	DefaultMemoryLimit = 256 << 20
	// bytesPerWorker is the least inflated data that justifies another goroutine.
	bytesPerWorker = 256 << 10
)

// Entry describes one entry of a self-contained pack.
type Entry struct {
	ID object.ID
	// Type is the type of the object, also if the entry is a delta.
	Type object.Type
	// IsPointer means that the entry does not hold the blob that ID and Size describe, but its location. Index never sets it.
	IsPointer bool
	// Size is the inflated size of the object, also if the entry is a delta.
	Size int64
	// Offset and Length locate the entry, with its header, in the pack.
	Offset, Length int64
	// BaseOffset is the Offset of the delta base, or 0 for a whole object.
	BaseOffset int64
}

// BaseReader calls yield, from one goroutine at a time, for each of ids that
// the repository has, and returns yield's first error. Some of ids may name
// objects of the pack itself, so an absent one is no error. It must not modify
// content before Index returns.
type BaseReader func(ctx context.Context, ids []object.ID, yield func(id object.ID, objectType object.Type, content []byte) error) error

// ParsedObject is a commit, tree or tag of a pack. Its byte slices are valid
// only during the call that receives it.
type ParsedObject struct {
	ID      object.ID
	Type    object.Type
	Content []byte
	// BaseContent is the content of the delta base, if there is one. That base
	// has been visited before, or comes from the BaseReader.
	BaseContent []byte
	BaseID      object.ID
}

// ObjectVisitor inspects an object. An error stops Index, which returns it.
type ObjectVisitor func(ParsedObject) error

// IndexOptions configures Index.
type IndexOptions struct {
	Format object.Format
	Limits Limits
	// SkipCollisionDetection saves about a third of the hashing, and is only for objects
	// that passed the detection when they were pushed; see journal/pack-indexing.md.
	SkipCollisionDetection bool
	// DefersBlobSizeCheck accepts whole blobs of up to maxNamedBlobSize, so that the caller can apply MaxObjectSize and name their paths.
	DefersBlobSizeCheck bool
	// SpoolDirectory holds the temporary file of a large pack.
	SpoolDirectory string
	// Concurrency limits the goroutines that resolve deltas; 0 selects GOMAXPROCS.
	Concurrency int
	// MemoryLimit bounds the memory for inflated content; 0 selects 256 MiB.
	// One tree and its base may exceed it, and each entry costs 120 bytes more.
	MemoryLimit int64
	// ReservesDisk charges the temporary files to the admission.Budget of the context.
	ReservesDisk bool
	// ReadBases supplies the bases that a thin pack omits. It is called at most
	// once. If it is nil, the pack must be self-contained.
	ReadBases BaseReader
	// OpenLargeBase, if not nil, is called for each base that ReadBases has left
	// out. It returns the content of a blob, or nil if there is none.
	OpenLargeBase func(ctx context.Context, id object.ID) (size int64, content io.ReadCloser, err error)
	// NewVisitor, if not nil, is called once for each goroutine, never
	// concurrently. Every commit, tree and tag that was received goes to one of
	// the visitors, which therefore need no lock for their own state.
	NewVisitor func() ObjectVisitor
}

// IndexedPack is a self-contained pack that holds each object once.
type IndexedPack struct {
	// Spool holds the pack, with its checksum. The caller must close it.
	Spool *Spool
	// Entries is in offset order, and includes the bases from the BaseReader.
	Entries []Entry
}

// record holds what the indexer needs to know about an entry besides its Entry.
type record struct {
	// payload is the inflated stream, if it was retained after the scan.
	payload []byte
	// firstChild and nextSibling link the deltas of one base, as entry indexes.
	firstChild, nextSibling int32
	// depth is the length of the delta chain, once the entry is resolved.
	depth                    int32
	isDelta, hasLargePayload bool
}

// noEntry ends a list of entry indexes.
const noEntry = -1

// indexer holds the state of one call of Index. The scan fills it from one
// goroutine; afterwards, each entry is written by the worker that resolves it.
type indexer struct {
	IndexOptions
	spool   *Spool
	entries []Entry
	records []record
	// refDeltas holds the unresolved deltas that name their base by ID.
	refDeltas    refDeltaTable
	inflatedSize atomic.Int64
}

// Index reads a pack from source and names each of its objects. It never reads
// from source after it has the pack's last byte, so source need not end there,
// but it may discard bytes that arrive together with that byte.
//
// The sender is at fault for an error that wraps ErrCorrupt or
// object.ErrCollision, and for a *LimitError or *MissingBaseError.
func Index(ctx context.Context, source io.Reader, options IndexOptions) (*IndexedPack, error) {
	options.Limits.applyDefaults()
	options.Concurrency = cmp.Or(options.Concurrency, runtime.GOMAXPROCS(0))
	options.MemoryLimit = cmp.Or(options.MemoryLimit, DefaultMemoryLimit)
	ix := &indexer{IndexOptions: options}
	ix.spool = ix.newSpool(ctx)
	if err := ix.indexPack(ctx, source); err != nil {
		_ = ix.spool.Close() // The first error is the cause.
		return nil, err
	}
	return &IndexedPack{Spool: ix.spool, Entries: ix.entries}, nil
}

func (ix *indexer) indexPack(ctx context.Context, source io.Reader) error {
	checksum, err := ix.scanPack(ctx, source)
	if err != nil {
		return err
	}
	resolver := newResolver(ix)
	if err := resolver.resolveReceivedObjects(ctx, func() error { return ix.verifyChecksum(ctx, checksum) }); err != nil {
		return err
	}
	if ix.refDeltas.hasDeltas() {
		if checksum, err = resolver.completeThinPack(ctx); err != nil {
			return err
		}
	}
	if hasDuplicateIDs(ix.entries) {
		return ix.removeDuplicates(ctx)
	}
	_, err = ix.spool.Write(checksum)
	return err
}

func (ix *indexer) verifyChecksum(ctx context.Context, expected []byte) error {
	actual, err := ix.computeChecksum(ctx)
	if err == nil && !bytes.Equal(actual, expected) {
		return newCorruptError("checksum is %x, but the content hashes to %x", expected, actual)
	}
	return err
}

func (ix *indexer) computeChecksum(ctx context.Context) ([]byte, error) {
	hash := ix.Format.NewHash()
	err := ix.spool.copyTo(ctx, hash)
	return hash.Sum(nil), err
}

func (ix *indexer) newHasher() *object.Hasher {
	if ix.SkipCollisionDetection {
		return object.NewHasher(ix.Format)
	}
	return object.NewDetectingHasher(ix.Format)
}

// addInflatedSize counts size bytes of work against the limits.
func (ix *indexer) addInflatedSize(size int64) error {
	if err := checkLimit(LimitObjectSize, size, ix.Limits.MaxObjectSize); err != nil {
		return fmt.Errorf("%w: an object has %d bytes", err, size)
	}
	return checkLimit(LimitInflatedSize, ix.inflatedSize.Add(size), ix.Limits.MaxInflatedSize)
}

func (ix *indexer) checkParsedObjectSize(objectType object.Type, size int64) error {
	if objectType == object.TypeBlob {
		return nil
	}
	return checkLimit(LimitParsedObjectSize, size, ix.Limits.MaxParsedObjectSize)
}

func (ix *indexer) checkDeltaBaseSize(size int64) error {
	return checkLimit(LimitDeltaBaseSize, size, max(ix.Limits.MaxDeltaBaseSize, lfsObjectSize))
}

func (ix *indexer) newSpool(ctx context.Context) *Spool {
	spool := NewSpool(ix.SpoolDirectory)
	if ix.ReservesDisk {
		spool.disk = admission.NewDiskMeter(ctx)
	}
	return spool
}

func (ix *indexer) appendEntry(entry Entry, payload []byte, header *EntryHeader) int32 {
	ix.entries = append(ix.entries, entry)
	ix.records = append(ix.records, record{payload: payload, firstChild: noEntry, nextSibling: noEntry, isDelta: header.IsDelta(), hasLargePayload: header.Size > lfsObjectSize})
	return int32(len(ix.entries) - 1)
}
