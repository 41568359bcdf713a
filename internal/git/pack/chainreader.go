package pack

import (
	"bytes"
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

// ChainReader reads the last object of a delta chain. It keeps each base in a temporary file, so it needs little memory.
type ChainReader struct {
	io.Reader
	format   object.Format
	newSpool func() *Spool
	// base is nil unless the last entry is a delta.
	base *Spool
}

// NewChainReader returns a chain that starts from base, which is nil if the first entry is a whole object. The caller closes it.
func NewChainReader(format object.Format, base []byte, newSpool func() *Spool) *ChainReader {
	return &ChainReader{Reader: bytes.NewReader(base), format: format, newSpool: newSpool}
}

// AppendEntry extends the chain, which must be unread, by the entry at the start of encoded.
func (r *ChainReader) AppendEntry(ctx context.Context, encoded io.Reader) error {
	header, payload, err := openEntry(r.format, encoded)
	if err != nil || !header.IsDelta() {
		r.Reader = payload
		return err
	}
	previous := *r
	defer previous.Close()
	r.base = r.newSpool()
	if _, err := admission.Copy(ctx, r.base, previous.Reader); err != nil {
		return err
	}
	r.Reader, err = NewDeltaReader(r.base.NewReader(), payload)
	return err
}

// Close frees the temporary file.
func (r *ChainReader) Close() error {
	if r.base == nil {
		return nil
	}
	return r.base.Close()
}
