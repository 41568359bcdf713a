package pack

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

// worker resolves one delta family at a time, depth first.
type worker struct {
	*resolver
	hasher *object.Hasher
	visit  ObjectVisitor
	// chain leads from the family's root to the current object.
	chain []chainLink
	// thinBase is the content of the root, if that comes from the BaseReader.
	thinBase             []byte
	buffers              bufferList
	holdsOverLimitPermit bool
}

// chainLink is an object of worker.chain.
type chainLink struct {
	index int32
	// content is nil if it was never built or has been freed; see loadContent.
	content []byte
	// isOwned reports that content came from allocateBuffer.
	isOwned bool
	// file replaces content for a large blob.
	file *Spool
}

// resolveFamily names the whole object at index and all deltas that derive from it.
func (w *worker) resolveFamily(ctx context.Context, index int32) error {
	defer w.endFamily()
	w.chain = append(w.chain[:0], chainLink{index: index})
	if w.entries[index].ID.IsZero() {
		if err := w.identifyObject(ctx); err != nil {
			return err
		}
	}
	return w.resolveChildren(ctx, w.refDeltas.takeDeltas(w.entries[index].ID))
}

// resolveChildren resolves the deltas against the last object of the chain,
// which are its offset deltas and refChildren, and then removes it from the chain.
func (w *worker) resolveChildren(ctx context.Context, refChildren []int32) error {
	depth := len(w.chain) - 1
	largest := w.records[w.chain[depth].index].firstChild
	for i, child := range refChildren {
		if err := w.resolveDelta(ctx, child, largest == noEntry && i == len(refChildren)-1); err != nil {
			return err
		}
	}
	if largest != noEntry {
		for child := w.records[largest].nextSibling; child != noEntry; child = w.records[child].nextSibling {
			if err := w.resolveDelta(ctx, child, false); err != nil {
				return err
			}
		}
		if err := w.resolveDelta(ctx, largest, true); err != nil {
			return err
		}
	}
	w.freeObject(depth)
	w.chain = w.chain[:depth]
	return nil
}

// resolveDelta resolves the delta at index against the last object of the
// chain, and then its descendants.
func (w *worker) resolveDelta(ctx context.Context, index int32, isLastChild bool) error {
	depth := len(w.chain)
	entry, base := &w.entries[index], &w.entries[w.chain[depth-1].index]
	entry.Type, entry.BaseOffset, w.records[index].depth = base.Type, base.Offset, int32(depth)
	if err := checkLimit(LimitDeltaDepth, int64(depth), w.Limits.MaxDeltaDepth); err != nil {
		return err
	}
	if err := w.checkParsedObjectSize(entry.Type, entry.Size); err != nil {
		return err
	}
	if w.records[index].firstChild != noEntry { // Refuse a large base before hashing it.
		if err := w.checkDeltaBaseSize(entry.Size); err != nil {
			return err
		}
	}
	w.chain = append(w.chain, chainLink{index: index})
	if err := w.identifyObject(ctx); err != nil {
		return err
	}
	refChildren := w.refDeltas.takeDeltas(entry.ID)
	if len(refChildren) > 0 || w.records[index].firstChild != noEntry {
		if err := w.retainBase(ctx, depth); err != nil {
			return err
		}
	}
	if isLastChild {
		w.freeObject(depth - 1)
	}
	return w.resolveChildren(ctx, refChildren)
}

// identifyObject hashes and visits the last object of the chain.
func (w *worker) identifyObject(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	depth := len(w.chain) - 1
	admission.Yield(ctx)
	entry := &w.entries[w.chain[depth].index]
	if depth > 0 && w.isLargeBlob(depth) {
		return w.hashLargeDelta(ctx, entry)
	}
	content, err := w.loadContent(ctx, depth)
	if err != nil {
		return err
	}
	if entry.ID, err = w.hasher.HashObject(entry.Type, content); err != nil {
		return err
	}
	if w.visit == nil || entry.Type == object.TypeBlob {
		return nil
	}
	parsed := ParsedObject{ID: entry.ID, Type: entry.Type, Content: content}
	if depth > 0 {
		base := &w.chain[depth-1]
		parsed.BaseID, parsed.BaseContent = w.entries[base.index].ID, base.content
	}
	return w.visit(parsed)
}

// loadContent returns the content of chain[depth], and builds it if necessary.
func (w *worker) loadContent(ctx context.Context, depth int) ([]byte, error) {
	link := &w.chain[depth]
	var err error
	switch {
	case link.content != nil:
	case depth == 0 && w.thinBase != nil:
		link.content = w.thinBase
	case depth == 0:
		link.content, link.isOwned, err = w.loadPayload(ctx, link.index)
	case w.isStreamed(depth):
		link.content, err = w.readStream(ctx, depth)
		link.isOwned = true
	default:
		err = w.visitDelta(ctx, depth, func(base, delta []byte) error {
			buffer, err := w.allocateBuffer(ctx, w.entries[link.index].Size)
			if err == nil {
				link.content, err = ApplyDelta(buffer, base, delta)
				link.isOwned = true
			}
			return err
		})
	}
	return link.content, err
}

// visitDelta calls use with the delta of chain[depth] and the content of its base.
func (w *worker) visitDelta(ctx context.Context, depth int, use func(base, delta []byte) error) error {
	index := w.chain[depth].index
	if err := w.countRebuild(depth - 1); err != nil {
		return err
	}
	base, err := w.loadContent(ctx, depth-1)
	if err != nil {
		return err
	}
	w.evictAncestors(depth - 1)
	delta, isOwned, err := w.loadPayload(ctx, index)
	if err != nil {
		return err
	}
	if isOwned {
		defer w.freeBuffer(delta)
	}
	if err := use(base, delta); err != nil {
		return fmt.Errorf("%w (entry at offset %d)", err, w.entries[index].Offset)
	}
	return nil
}

// countRebuild counts building the base chain[depth] as work, or a crafted family would take quadratic time.
func (w *worker) countRebuild(depth int) error {
	if link := &w.chain[depth]; link.content == nil && link.file == nil {
		return w.addInflatedSize(w.entries[link.index].Size)
	}
	return nil
}

// loadPayload returns the inflated stream of the entry at index.
func (w *worker) loadPayload(ctx context.Context, index int32) (payload []byte, isOwned bool, err error) {
	if payload := w.records[index].payload; payload != nil {
		return payload, false, nil
	}
	entry := &w.entries[index]
	encoded, err := w.allocateBuffer(ctx, entry.Length)
	if err != nil {
		return nil, false, err
	}
	defer w.freeBuffer(encoded)
	header, compressed, err := ReadEntry(w.Format, w.spool, entry, encoded)
	if err != nil {
		return nil, false, err
	}
	if payload, err = w.allocateBuffer(ctx, header.Size); err != nil {
		return nil, false, err
	}
	payload, _, err = Inflate(payload, compressed, header.Size)
	return payload, true, err
}
