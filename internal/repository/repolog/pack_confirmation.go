package repolog

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// packReadBackSize is the length of each GET with which an author verifies its pack.
const packReadBackSize = 4 << 20

// packSource is the author's copy of the object that holds a pack.
type packSource struct {
	body *io.SectionReader
	hash [sha256.Size]byte
	// interruptionCount is the Client's count before body was stored.
	interruptionCount uint64
}

func (c *Client) newPackSource(body *io.SectionReader, hash [sha256.Size]byte) *packSource {
	return &packSource{body: body, hash: hash, interruptionCount: c.interruptionCount.Load()}
}

// isPackLostOrDamaged reports whether pack is live, and an interruption has left it absent or different from source.
// If source is nil, it checks only for absence. See journal/bug-author-acknowledges-damaged-upload.md.
func (r *Reader) isPackLostOrDamaged(ctx context.Context, pack *repostate.Pack, source *packSource) (bool, error) {
	switch count := r.client.interruptionCount.Load(); {
	case count == 0, source != nil && count == source.interruptionCount, !isPackLive(r.getState(), pack):
		return false, nil
	case source == nil:
		return r.isPackLost(ctx, pack)
	}
	hasher := sha256.New()
	for offset := int64(0); offset < source.body.Size(); offset += packReadBackSize {
		length := min(packReadBackSize, source.body.Size()-offset)
		content, err := r.store.Get(ctx, pack.Key, objstore.Range{Offset: offset, Length: length})
		if errors.Is(err, objstore.ErrNotFound) || err == nil && int64(len(content)) != length {
			return true, nil
		} else if err != nil {
			return false, err
		}
		hasher.Write(content)
	}
	return [sha256.Size]byte(hasher.Sum(nil)) != source.hash, nil
}
