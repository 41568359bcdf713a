package blockcache

import (
	"cmp"
	"context"
	"io"
)

// streamReadAheadBytes is how far a sequential read loads ahead of its position.
const streamReadAheadBytes = 4 * ChunkSize

// NewSectionReader returns a reader of span for mostly sequential reads: it
// loads the chunks that follow the bytes read.
func NewSectionReader(ctx context.Context, span Span) *io.SectionReader {
	return io.NewSectionReader(spanReader{ctx: ctx, span: span}, 0, span.Length)
}

// NewStreamReader is NewSectionReader for one pass: it unpins the chunks that it has read.
func NewStreamReader(ctx context.Context, span Span) io.Reader {
	return io.NewSectionReader(spanReader{ctx: ctx, span: span, isSinglePass: true}, 0, span.Length)
}

type spanReader struct {
	ctx          context.Context
	span         Span
	isSinglePass bool
}

// ReadAt relies on io.SectionReader to keep buffer inside the span.
func (r spanReader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	for length < len(buffer) && err == nil {
		var partLength int
		partLength, err = r.readPart(buffer[length:min(length+ChunkSize, len(buffer))], offset+int64(length))
		length += partLength
	}
	return length, err
}

// readPart fills a buffer that is small enough for its blocks to stay pinned.
func (r spanReader) readPart(buffer []byte, offset int64) (int, error) {
	requested := r.span.Slice(offset, int64(len(buffer)))
	if err := cmp.Or(context.Cause(r.ctx), requested.checkBounds()); err != nil {
		return 0, err
	}
	startsChunk := requested.Offset/ChunkSize != requested.GetEnd()/ChunkSize
	if r.span.File.local == nil && (startsChunk || !requested.IsLoaded()) {
		if r.isSinglePass {
			requested.UnpinPrecedingChunks()
		}
		end := (requested.GetEnd() + streamReadAheadBytes) / ChunkSize * ChunkSize
		StartLoads(r.ctx, r.span.Slice(offset, end-requested.Offset))
	}
	access, length := Access{ctx: r.ctx}, 0
	err := access.visitBlocks(requested, func(part []byte) { length += copy(buffer[length:], part) })
	return length, err
}
