package pack

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

// IsLargeBlob reports whether an object is processed as a stream, and kept in a temporary file while it is a delta base.
func IsLargeBlob(objectType object.Type, size int64) bool {
	return objectType == object.TypeBlob && size > lfsObjectSize
}

// isStreamed reports whether chain[depth], its delta or its base is too large for memory.
func (w *worker) isStreamed(depth int) bool {
	index := w.chain[depth].index
	return w.isLargeBlob(depth) || depth > 0 && (w.isLargeBlob(depth-1) || w.records[index].hasLargePayload)
}

func (w *worker) isLargeBlob(depth int) bool {
	entry := &w.entries[w.chain[depth].index]
	return IsLargeBlob(entry.Type, entry.Size)
}

// hashLargeDelta names the last object of the chain without building it.
func (w *worker) hashLargeDelta(ctx context.Context, entry *Entry) error {
	content, err := w.openStream(ctx, len(w.chain)-1)
	if err != nil {
		return err
	}
	w.hasher.BeginObject(entry.Type, entry.Size)
	if _, err := admission.Copy(ctx, w.hasher, content); err != nil {
		return fmt.Errorf("%w (entry at offset %d)", err, entry.Offset)
	}
	entry.ID, err = w.hasher.ComputeID()
	return err
}

// readStream returns the content of chain[depth], which is not a large blob, in a new buffer.
func (w *worker) readStream(ctx context.Context, depth int) ([]byte, error) {
	content, err := w.openStream(ctx, depth)
	if err != nil {
		return nil, err
	}
	empty, err := w.allocateBuffer(ctx, w.entries[w.chain[depth].index].Size)
	if err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(empty)
	_, err = admission.Copy(ctx, buffer, content)
	return buffer.Bytes(), err
}

// openStream builds the content of chain[depth] from its entry.
func (w *worker) openStream(ctx context.Context, depth int) (io.Reader, error) {
	entry := &w.entries[w.chain[depth].index]
	header, payload, err := openEntry(w.Format, io.NewSectionReader(w.spool, entry.Offset, entry.Length))
	if err != nil || depth == 0 {
		return payload, err
	}
	if err := w.checkDeltaBaseSize(header.Size); err != nil {
		return nil, err
	}
	base, err := w.openBase(ctx, depth-1)
	if err != nil {
		return nil, err
	}
	w.evictAncestors(depth - 1)
	return NewDeltaReader(base, payload)
}

// openBase returns the content of chain[depth] for random access.
func (w *worker) openBase(ctx context.Context, depth int) (*io.SectionReader, error) {
	link := &w.chain[depth]
	if err := w.countRebuild(depth); err != nil {
		return nil, err
	}
	if err := w.retainBase(ctx, depth); err != nil {
		return nil, err
	}
	if link.file != nil {
		return link.file.NewReader(), nil
	}
	return io.NewSectionReader(bytes.NewReader(link.content), 0, int64(len(link.content))), nil
}

// retainBase sets the content or the file of chain[depth].
func (w *worker) retainBase(ctx context.Context, depth int) error {
	link := &w.chain[depth]
	if err := w.checkDeltaBaseSize(w.entries[link.index].Size); err != nil || link.file != nil {
		return err
	}
	if !w.isLargeBlob(depth) || depth == 0 && w.thinBase != nil {
		_, err := w.loadContent(ctx, depth)
		return err
	}
	content, err := w.openStream(ctx, depth)
	if err == nil {
		link.file = w.newBlobFile(ctx)
		_, err = admission.Copy(ctx, link.file, content)
	}
	return err
}

func (ix *indexer) newBlobFile(ctx context.Context) *Spool {
	file := ix.newSpool(ctx)
	file.memoryLimit = spoolWriteSize
	return file
}

func (l *chainLink) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // The content is no longer needed.
		l.file = nil
	}
}

// resolveLargeBases resolves, one base at a time, the deltas whose base ReadBases has left out.
func (a *baseAppender) resolveLargeBases(ctx context.Context) error {
	for _, id := range a.refDeltas.listBases() {
		size, content, err := a.OpenLargeBase(ctx, id)
		if err == nil && content != nil {
			err = cmp.Or(a.resolveLargeBase(ctx, id, size, content), content.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *baseAppender) resolveLargeBase(ctx context.Context, id object.ID, size int64, content io.Reader) error {
	children := a.refDeltas.takeDeltas(id)
	if len(children) == 0 {
		return nil // Another base has led to this object inside the pack.
	}
	file, hasher := a.newBlobFile(ctx), object.NewHasher(a.Format)
	defer file.Close()
	hasher.BeginObject(object.TypeBlob, size)
	index, err := a.appendBase(Entry{ID: id, Type: object.TypeBlob, Size: size}, func() error {
		return DeflateStream(ctx, a.baseSpool, io.TeeReader(content, io.MultiWriter(file, hasher)))
	})
	if err != nil {
		return err
	}
	if actual, _ := hasher.ComputeID(); actual != id {
		return newBaseHashError(id, actual)
	}
	w := a.workers[0]
	defer w.endFamily()
	w.chain = append(w.chain[:0], chainLink{index: index, file: file})
	return w.resolveChildren(ctx, children)
}
