package packreader

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxInflatedStreamBytes is the largest whole object that Open inflates at once.
const maxInflatedStreamBytes = 1 << 20

// Open returns a reader of an object's content, which needs little memory however large the object is.
func (c *ContentReader) Open(ctx context.Context, at packlist.Location) (io.ReadCloser, error) {
	access := c.index.Blocks.NewAccess(ctx)
	chain, err := c.findChain(access, at)
	if err != nil {
		return nil, err
	}
	if isWhole := len(chain.links) == 1 && chain.base == nil; chain.hasLargeBlob() || isWhole && chain.links[0].row.Size > maxInflatedStreamBytes {
		return c.openChain(ctx, chain)
	}
	content, err := c.Read(access, at)
	return io.NopCloser(bytes.NewReader(content)), err
}

// hasLargeBlob reports whether the chain is applied through temporary files.
func (c *deltaChain) hasLargeBlob() bool {
	if len(c.links) == 0 || c.links[0].row.Type != object.TypeBlob {
		return false
	}
	return slices.ContainsFunc(c.links, func(link chainLink) bool { return link.row.Size > maxCachedContentBytes })
}

// readLargeChain holds only the result in memory.
func (c *ContentReader) readLargeChain(ctx context.Context, chain deltaChain) ([]byte, error) {
	stream, err := c.openChain(ctx, chain)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	row := &chain.links[0].row
	content := bytes.NewBuffer(make([]byte, 0, min(row.Size, MaxBufferedEntryBytes))) // A damaged row may state any size.
	size, err := admission.Copy(ctx, content, stream)
	if err == nil && size != row.Size {
		err = chain.stored.NewDamageError("object %s: %w", row.GetID(), errIndexMismatch)
	}
	return content.Bytes(), err
}

// chainStream is the content of one link of a deltaChain.
type chainStream struct {
	io.Reader
	// base is nil unless the link is a delta.
	base *pack.Spool
}

func (s *chainStream) Close() error {
	if s.base == nil {
		return nil
	}
	return s.base.Close()
}

func (c *ContentReader) openChain(ctx context.Context, chain deltaChain) (io.ReadCloser, error) {
	stream := &chainStream{Reader: bytes.NewReader(chain.base)}
	for _, link := range slices.Backward(chain.links) {
		if err := stream.applyEntry(ctx, chain.stored, &link.row, c.index.Blocks.GetTemporaryDirectory()); err != nil {
			_ = stream.Close() // The first error is the cause.
			return nil, err
		}
	}
	return stream, nil
}

// applyEntry advances s, which must be unread, to the entry of row.
func (s *chainStream) applyEntry(ctx context.Context, stored *storedpack.Pack, row *storedpack.Row, directory string) error {
	if row.Base != storedpack.NoBase {
		previous := *s
		defer previous.Close()
		s.base = pack.NewRequestSpool(ctx, directory)
		if _, err := admission.Copy(ctx, s.base, previous.Reader); err != nil {
			return err
		}
	}
	header, payload, err := pack.OpenEntry(stored.Format, blockcache.NewStreamReader(ctx, stored.GetEntrySpan(row)))
	switch {
	case err != nil:
	case header.IsDelta() != (s.base != nil):
		err = stored.NewDamageError("object %s: %w", row.GetID(), errIndexMismatch)
	case header.IsDelta():
		payload, err = pack.NewDeltaReader(s.base.NewReader(), payload)
	}
	s.Reader = payload
	return err
}
