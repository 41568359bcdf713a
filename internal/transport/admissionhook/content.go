package admissionhook

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

var errObjectNotFound = httperror.Errorf(http.StatusNotFound, "the write does not add this object")

// Content is a stream of Size bytes.
type Content struct {
	io.Reader
	Size int64

	chain  *pack.ChainReader
	memory *admission.Lease
}

// Close frees the memory and the temporary file.
func (c *Content) Close() {
	if c.memory.Release(); c.chain != nil {
		_ = c.chain.Close() // The file has no name, and nothing reads it again.
	}
}

// OpenContent returns the new object id of the write that token names, or its whole content if id is empty.
// A nil Hook has no write. The caller closes the result.
func (h *Hook) OpenContent(ctx context.Context, name reponame.Name, token, id string) (_ *Content, err error) {
	if h == nil {
		return nil, errInvalidToken
	}
	staged, err := verifyToken(h.config.Signer, name, token, h.clock.ReadTime())
	if err != nil {
		return nil, err
	}
	// The write waits for this read, and may hold the memory of priority Low.
	ctx = admission.WithPriority(ctx, admission.High)
	content := &Content{Size: staged.ContentSize}
	if content.memory, err = admission.Reserve(ctx, admission.Memory, admission.ClampMemory(ctx, min(2*staged.getPlaintextSize(), maxReadMemory))); err != nil {
		return nil, err
	}
	reader := &plaintextReader{ctx: ctx, store: h.store, staged: staged}
	if id == "" {
		content.Reader = reader.openSection(0, staged.ContentSize)
		_, err = reader.readRow(staged.RowCount - 1) // A failure can still have its own status.
	} else {
		err = reader.openObject(content, id, func() *pack.Spool { return pack.NewRequestSpool(ctx, h.config.SpoolDirectory) })
	}
	if errors.Is(err, objstore.ErrNotFound) {
		err = errInvalidToken
	}
	if err != nil {
		content.Close()
		return nil, err
	}
	return content, nil
}

func (r *plaintextReader) openSection(offset, length int64) io.Reader {
	return io.NewSectionReader(r, r.staged.RowCount*rowSize+offset, length)
}

func (r *plaintextReader) readRow(index int64) (decoded row, _ error) {
	err := binary.Read(io.NewSectionReader(r, index*rowSize, rowSize), binary.BigEndian, &decoded)
	return decoded, err
}

// findRow searches all rows for a new object.
func (r *plaintextReader) findRow(text string) (row, error) {
	format := r.staged.Format
	if r.staged.IsLFSObject {
		format = object.SHA256
	}
	id, err := format.ParseID(text)
	if err != nil || id.IsZero() {
		return row{}, errObjectNotFound
	}
	for low, high := int64(0), r.staged.RowCount; low < high; {
		middle := (low + high) / 2
		candidate, err := r.readRow(middle)
		switch order := bytes.Compare(candidate.ID[:format.Size()], id.Bytes()); {
		case err != nil || order == 0 && candidate.IsNew:
			return candidate, err
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return row{}, errObjectNotFound
}

// openObject sets the Reader, Size and chain of content.
func (r *plaintextReader) openObject(content *Content, id string, newSpool func() *pack.Spool) error {
	found, err := r.findRow(id)
	if content.Size = found.Size; err != nil || r.staged.IsLFSObject {
		content.Reader = r.openSection(0, found.Size)
		return err
	}
	chain := []row{found}
	for found.BaseRow >= 0 {
		if found, err = r.readRow(int64(found.BaseRow)); err != nil {
			return err
		}
		chain = append(chain, found)
	}
	content.chain = pack.NewChainReader(r.staged.Format, nil, newSpool)
	content.Reader = content.chain
	for _, link := range slices.Backward(chain) {
		if err := content.chain.AppendEntry(r.ctx, r.openSection(link.Offset, link.Length)); err != nil {
			return fmt.Errorf("read object %s: %w", id, err)
		}
	}
	return nil
}
