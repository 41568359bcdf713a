package logwriter

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store's crash can leave an undecided upload with its key and size, but without its
// content. See journal/bugs/combiner-commits-damaged-upload.md.

const (
	// maxVerifiedUploadSize bounds the GET during which a combiner may be unable to write a slot.
	maxVerifiedUploadSize = 4 << 20
	// maxVerificationBytes bounds the memory of all such GETs of a Client.
	maxVerificationBytes = 16 << 20
)

// mayBeDamaged reports whether listed adds content, and may have been stored before the last possible restart.
func (w *Writer) mayBeDamaged(listed listedUpload, operation *repostate.Operation) bool {
	return (operation.Pack != nil || operation.AddLargeObjects != nil) && w.guard.MayPrecedeRestart(listed.storedAt, operation.Position)
}

// verifyUploadContent compares the upload that holds the pack of operation with the hash in its key. If the content
// is large or in no upload, it returns errForeignHistory for a first announcement, and nil for a later one, which would otherwise starve.
func (w *Writer) verifyUploadContent(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
	isRepeated := !listed.hasPack && listed.window.Expiry-listed.window.Base >= 2*cooperativeWindow
	if pack := operation.Pack; pack != nil && !listed.hasPack {
		if upload, isUpload := keys.ParseUploadKey(pack.Key); isUpload {
			first := newListedUpload(pack.Key, upload)
			first.size = pack.Size + listed.size // The two manifests have about the same size.
			listed, isRepeated = first, true
		}
	}
	if !listed.hasPack || listed.size > maxVerifiedUploadSize {
		if isRepeated {
			return nil
		}
		return errForeignHistory
	}
	if err := w.client.verificationBytes.Acquire(ctx, listed.size); err != nil {
		return err
	}
	defer w.client.verificationBytes.Release(listed.size)
	content, err := w.client.readUpload(ctx, listed)
	if isRepeated && errors.Is(err, objstore.ErrNotFound) && listed.window.Base < w.getState().Floor {
		return nil // Collection has deleted the pack, and its author waits for the verdict Fenced.
	}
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
