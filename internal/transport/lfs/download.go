package lfs

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// downloadChunkSize is the size of one store request, and so the memory of one download.
const downloadChunkSize = 8 << 20

var errObjectNotFound = httperror.Errorf(http.StatusNotFound, "the object does not exist in this repository")

func (h *Handler) serveDownload(response http.ResponseWriter, request Request, oid string) error {
	state, err := syncState(request, OperationDownload)
	if err != nil {
		return err
	}
	stored, exists := state.LargeObjects.Get(oid)
	if !exists {
		return errObjectNotFound
	}
	release, err := h.options.Admit(request.Context(), string(request.Repository.Name))
	if err != nil {
		return err
	}
	defer release()
	content := &chunkReader{ctx: request.Context(), store: h.options.Store, key: stored.Volume + oid}
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	if strings.Contains(request.Header.Get("Range"), ",") {
		// ServeContent would read several ranges in a goroutine that outlives this call.
		request.Header.Del("Range")
	}
	// After a store error the response is shorter than its Content-Length, and git-lfs resumes it.
	http.ServeContent(response, request.Request, "", time.Time{}, io.NewSectionReader(content, 0, stored.Size))
	return content.err
}

// chunkReader reads a stored object one chunk at a time. It is not safe for concurrent use.
type chunkReader struct {
	ctx   context.Context
	store objstore.Store
	key   string

	chunk       []byte
	chunkOffset int64
	err         error
}

func (r *chunkReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count := 0
	for count < len(buffer) && r.err == nil {
		if start := offset + int64(count) - r.chunkOffset; start >= 0 && start < int64(len(r.chunk)) {
			count += copy(buffer[count:], r.chunk[start:])
		} else {
			r.err = r.loadChunk(offset + int64(count))
		}
	}
	return count, r.err
}

func (r *chunkReader) loadChunk(offset int64) error {
	chunk, err := r.store.Get(r.ctx, r.key, objstore.Range{Offset: offset, Length: downloadChunkSize})
	if err == nil && len(chunk) == 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("read %s at offset %d: %w", r.key, offset, err)
	}
	r.chunk, r.chunkOffset = chunk, offset
	return nil
}
