package pack

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/git/object"
)

// uncompressedBaseBudget is how many bytes of bases are appended without
// compression. They duplicate objects of older packs, whose copies fetches and
// compaction prefer, and compressing them would be most of a small push's CPU time.
const uncompressedBaseBudget = 128 << 10

// thinBase is an object from the BaseReader and the deltas against it.
type thinBase struct {
	index    int32
	content  []byte
	children []int32
}

// completeThinPack resolves the remaining deltas against objects of the
// repository, appends those to the pack, and returns its new checksum.
func (r *resolver) completeThinPack(ctx context.Context) ([]byte, error) {
	ids := r.refDeltas.listBases()
	if r.ReadBases == nil {
		return nil, &MissingBaseError{ID: ids[0]}
	}
	// Workers read the spool and the tables meanwhile, so neither may move or grow.
	baseSpool := r.newSpool(ctx)
	defer baseSpool.Close()
	receivedCount := len(r.entries)
	r.entries = append(r.entries, make([]Entry, len(ids))...)
	r.records = append(r.records, make([]record, len(ids))...)
	appender := baseAppender{resolver: r, baseSpool: baseSpool, nextIndex: int32(receivedCount)}
	if err := appender.resolveBases(ctx, ids); err != nil {
		return nil, err
	}
	if r.OpenLargeBase != nil {
		if err := appender.resolveLargeBases(ctx); err != nil {
			return nil, err
		}
	}
	if r.refDeltas.hasDeltas() {
		return nil, &MissingBaseError{ID: r.refDeltas.listBases()[0]}
	}
	r.entries = slices.Clip(r.entries[:appender.nextIndex])
	if err := baseSpool.copyTo(ctx, r.spool); err != nil {
		return nil, err
	}
	if err := r.spool.overwriteHeader(AppendHeader(nil, uint32(len(r.entries)))); err != nil {
		return nil, err
	}
	return r.computeChecksum(ctx)
}

// baseAppender encodes the bases of a thin pack and hands them to the workers.
type baseAppender struct {
	*resolver
	// baseSpool holds the entries that will follow those in the spool.
	baseSpool *Spool
	nextIndex int32
	scratch   []byte
}

func (a *baseAppender) resolveBases(ctx context.Context, ids []object.ID) error {
	if len(a.workers) == 1 {
		return a.readBases(ctx, ids, func(base thinBase) error { return a.workers[0].resolveThinFamily(ctx, base) })
	}
	queue := make(chan thinBase)
	budget := semaphore.NewWeighted(a.MemoryLimit / 4)
	getWeight := func(base thinBase) int64 { return min(int64(len(base.content)), a.MemoryLimit/4) }
	produce := func(ctx context.Context) error {
		defer close(queue)
		return a.readBases(ctx, ids, func(base thinBase) error {
			// Reading pauses while the bases in use fill their part of the memory limit.
			if err := budget.Acquire(ctx, getWeight(base)); err != nil {
				return err
			}
			select {
			case queue <- base:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	return a.runWorkers(ctx, produce, func(ctx context.Context, w *worker) error {
		for base := range queue {
			if err := w.resolveThinFamily(ctx, base); err != nil {
				return err
			}
			budget.Release(getWeight(base))
		}
		return nil
	})
}

func (a *baseAppender) readBases(ctx context.Context, ids []object.ID, resolve func(thinBase) error) error {
	hasher := object.NewHasher(a.Format)
	return a.ReadBases(ctx, ids, func(id object.ID, objectType object.Type, content []byte) error {
		children := a.refDeltas.takeDeltas(id)
		if len(children) == 0 {
			return nil // Another base has led to this object inside the pack.
		}
		if actual, _ := hasher.HashObject(objectType, content); actual != id {
			return newBaseHashError(id, actual)
		}
		index, err := a.appendBase(Entry{ID: id, Type: objectType, Size: int64(len(content))}, func() error { return a.compressContent(content) })
		if err != nil {
			return err
		}
		return resolve(thinBase{index: index, content: content, children: children})
	})
}

func newBaseHashError(id, actual object.ID) error {
	return fmt.Errorf("stored object %s hashes to %s", id, actual)
}

func (a *baseAppender) compressContent(content []byte) error {
	encode := Deflate
	if a.baseSpool.Size()+int64(len(content)) <= uncompressedBaseBudget {
		encode = appendUncompressed
	}
	a.scratch = encode(a.scratch[:0], content)
	_, err := a.baseSpool.Write(a.scratch)
	return err
}

// appendBase adds an entry whose zlib stream compress writes to baseSpool.
func (a *baseAppender) appendBase(entry Entry, compress func() error) (index int32, err error) {
	if err := checkLimit(LimitInflatedSize, a.inflatedSize.Add(entry.Size), a.Limits.MaxInflatedSize); err != nil {
		return 0, err
	}
	start := a.baseSpool.Size()
	a.scratch = AppendEntryHeader(a.scratch[:0], EntryHeader{Type: entry.Type, Size: entry.Size})
	if _, err := a.baseSpool.Write(a.scratch); err != nil {
		return 0, err
	}
	if err := compress(); err != nil {
		return 0, err
	}
	index = a.nextIndex
	a.nextIndex++
	entry.Offset, entry.Length = a.spool.Size()+start, a.baseSpool.Size()-start
	a.entries[index], a.records[index] = entry, record{firstChild: noEntry, nextSibling: noEntry}
	return index, nil
}

func (w *worker) resolveThinFamily(ctx context.Context, base thinBase) error {
	defer w.endFamily()
	w.chain, w.thinBase = append(w.chain[:0], chainLink{index: base.index}), base.content
	if w.thinBase == nil {
		w.thinBase = []byte{}
	}
	defer func() { w.thinBase = nil }()
	return w.resolveChildren(ctx, base.children)
}
