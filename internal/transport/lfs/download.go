package lfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// downloadChunkSize is the size of one store request, and so the memory of one download.
const downloadChunkSize = 8 << 20

var errObjectNotFound = httperror.Errorf(http.StatusNotFound, "the object does not exist in this repository")

var errOtherContent = errors.New("the store returned content of another size or SHA-256")

func (h *Handler) serveDownload(response http.ResponseWriter, request Request, oid string) error {
	state, err := syncState(request, OperationDownload)
	if err != nil {
		return err
	}
	stored, exists := state.LFSObjects.Get(oid)
	if !exists {
		return errObjectNotFound
	}
	output := clientio.NewOutput(request.Context(), h.options.SpoolDirectory, response)
	content := &chunkReader{ctx: request.Context(), store: h.options.Store, key: stored.LFSPrefix + oid, oid: oid, size: stored.Size, output: output}
	defer content.reservation.Release()
	if err := content.reserveChunk(); err != nil { // Until the header is sent, a refusal can have its own status.
		return err
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	if strings.Contains(request.Header.Get("Range"), ",") {
		// ServeContent would read several ranges in a goroutine that outlives this call.
		request.Header.Del("Range")
	}
	// After a later store error the response is shorter than its Content-Length, and git-lfs resumes it.
	redirected := &redirectedResponse{ResponseWriter: response, output: output}
	http.ServeContent(redirected, request.Request, "", time.Time{}, io.NewSectionReader(content, 0, stored.Size))
	if content.err != nil && redirected.pendingStatus != 0 {
		response.Header().Del("Content-Length")
		response.Header().Del("Content-Range")
		return content.err
	}
	redirected.sendStatus()
	return cmp.Or(content.err, content.waitForClient())
}

// redirectedResponse sends its body through output, and its status only with the first byte.
type redirectedResponse struct {
	http.ResponseWriter
	output        io.Writer
	pendingStatus int
}

func (r *redirectedResponse) WriteHeader(status int) { r.pendingStatus = status }

func (r *redirectedResponse) Write(data []byte) (int, error) {
	r.sendStatus()
	return r.output.Write(data)
}

func (r *redirectedResponse) sendStatus() {
	if r.pendingStatus != 0 {
		r.ResponseWriter.WriteHeader(r.pendingStatus)
		r.pendingStatus = 0
	}
}

// chunkReader reads a stored object one chunk at a time. It is not safe for concurrent use.
type chunkReader struct {
	ctx      context.Context
	store    objstore.Store
	key, oid string
	size     int64
	output   *clientio.Output

	reservation admission.Reservation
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

func (r *chunkReader) reserveChunk() error {
	return r.reservation.Reserve(r.ctx, min(r.size, downloadChunkSize), admission.LFSTransfers)
}

// waitForClient holds no memory meanwhile.
func (r *chunkReader) waitForClient() error {
	r.chunk = nil
	r.reservation.Release()
	return r.output.Drain()
}

func (r *chunkReader) loadChunk(offset int64) error {
	if r.chunk != nil {
		if err := cmp.Or(r.waitForClient(), r.reserveChunk()); err != nil {
			return err
		}
	}
	defer r.reservation.ReleaseCount()
	isWhole := r.size <= downloadChunkSize
	if isWhole {
		offset = 0
	}
	chunk, err := r.store.Get(r.ctx, r.key, objstore.Range{Offset: offset, Length: downloadChunkSize})
	// The client would notice other bytes too, but they may be those of another tenant's small object.
	if err == nil && (int64(len(chunk)) != min(r.size-offset, downloadChunkSize) || isWhole && fmt.Sprintf("%x", sha256.Sum256(chunk)) != r.oid) {
		err = errOtherContent
	}
	if err != nil {
		return fmt.Errorf("read %s at offset %d: %w", r.key, offset, err)
	}
	r.chunk, r.chunkOffset = chunk, offset
	return nil
}
