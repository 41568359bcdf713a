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
)

// maxInflatedStreamBytes is the largest whole object that Open inflates at once.
const maxInflatedStreamBytes = 1 << 20

// Open returns a reader of an object's content, which needs little memory however large the object is.
func (c *ContentReader) Open(ctx context.Context, at packlist.Location) (io.ReadCloser, error) {
	access := c.index.Blocks.NewAccess(ctx)
	chain, err := c.findChain(access, at, nil)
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

func (c *ContentReader) openChain(ctx context.Context, chain deltaChain) (io.ReadCloser, error) {
	newSpool := func() *pack.Spool { return pack.NewRequestSpool(ctx, c.index.Blocks.GetTemporaryDirectory()) }
	content := pack.NewChainReader(chain.stored.Format, chain.base, newSpool)
	for _, link := range slices.Backward(chain.links) {
		if err := content.AppendEntry(ctx, blockcache.NewStreamReader(ctx, link.entry)); err != nil {
			_ = content.Close() // The first error is the cause.
			return nil, err
		}
	}
	return content, nil
}
