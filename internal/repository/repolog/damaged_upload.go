package repolog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store's crash can leave an undecided upload with its key and size, but without its
// content. See journal/bug-combiner-commits-damaged-upload.md.

// maxVerifiedUploadSize bounds the memory of maxConcurrentManifestReads at 16 MiB.
const maxVerifiedUploadSize = 64 << 10

// recordPossibleRestart is called at the end of each period in which the store may have restarted.
func (r *Reader) recordPossibleRestart() {
	r.possibleRestartAt.Store(new(r.client.options.ReadWallClock()))
}

// mayBeDamaged reports whether listed adds content, and was stored before the last possible restart. Listings have whole seconds.
func (r *Reader) mayBeDamaged(listed listedUpload, operation *repostate.Operation) bool {
	restartAt := r.possibleRestartAt.Load()
	return (operation.Pack != nil || operation.AddLargeObjects != nil) && restartAt != nil && restartAt.Sub(listed.storedAt) >= time.Second
}

// verifyUploadContent compares listed with the hash in its key. It returns errForeignHistory if the content is large or under other keys.
func (r *Reader) verifyUploadContent(ctx context.Context, listed listedUpload) error {
	if !listed.hasPack || listed.size > maxVerifiedUploadSize {
		return errForeignHistory
	}
	content, err := r.client.readUpload(ctx, listed)
	if hash := sha256.Sum256(content); err == nil && repostate.UploadID(hash[:]) != listed.window.ID {
		return fmt.Errorf("%w: the content of %s does not match its key", repostate.ErrDamaged, listed.key)
	}
	return err
}

func (c *Client) readUpload(ctx context.Context, listed listedUpload) ([]byte, error) {
	ctx, leaveQueue, err := c.manifestReads.Enter(ctx, listed.key, listed.size)
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	return c.unmeteredStore.Get(ctx, listed.key, objstore.Range{})
}
