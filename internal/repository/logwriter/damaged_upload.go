package logwriter

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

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
	return (operation.Pack != nil || operation.AddLFSObjects != nil) &&
		w.guard.MayPrecedeRestart(listed.storedAt, operation.Position) && !w.followsBaseline(listed, operation)
}

// verifyUploadContent compares the upload that holds the pack of operation with the hash in its key. Content that is large or in no upload
// is verified only with Profile.MayLoseWrites, where every upload at the start of a burst may be damaged. Otherwise that needs a
// failed request, and a first upload gets errForeignHistory. A later one would starve, and is trusted.
func (w *Writer) verifyUploadContent(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
	pending := listed
	isRepeated := !listed.hasPack && listed.window.Expiry-listed.window.Base >= 2*cooperativeWindow
	if pack := operation.Pack; pack != nil && !listed.hasPack {
		if upload, isUpload := keys.ParseUploadKey(pack.Key); isUpload {
			first := newListedUpload(pack.Key, upload)
			first.size = pack.Size + listed.size // The two manifests have about the same size.
			listed, isRepeated = first, true
		}
	}
	if !listed.hasPack || listed.size > maxVerifiedUploadSize {
		switch {
		case w.store.GetProfile().MayLoseWrites:
			return w.verifyAddedObjects(ctx, pending.newProposal(operation), isRepeated)
		case !isRepeated:
			return errForeignHistory
		default:
			return nil
		}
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

// verifyAddedObjects compares the pack and the Git LFS objects of proposal with the hashes in their keys. It returns errForeignHistory
// once proposal is decided or expired. Unless isRepeated, it also does if the combiner would stop writing for more than maxRequiredKeyCount reads.
func (w *Writer) verifyAddedObjects(ctx context.Context, proposal repostate.Proposal, isRepeated bool) error {
	operation, window, readCount := proposal.Operation, proposal.UploadWindow, 0
	shouldContinue := func() bool {
		state := w.getState()
		readCount++
		blocksWrites := state.Slot+1+w.client.options.Tuning.ReservedSlotCount >= window.Expiry
		return state.NeedsDecision(window) && (isRepeated || !blocksWrites || readCount <= maxRequiredKeyCount)
	}
	if pack := operation.Pack; pack != nil && pack.Base >= w.getState().Floor { // An older one gets the verdict Fenced, and may be deleted.
		if err := w.client.verifyObject(ctx, pack.Key, shouldContinue); err != nil {
			return err
		}
	}
	if operation.AddLFSObjects != nil {
		for _, added := range operation.AddLFSObjects.Objects {
			if err := w.client.verifyObject(ctx, added.LFSPrefix+added.OID, shouldContinue); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyObject reads key in ranges of maxVerifiedUploadSize, and requires that key holds the SHA-256 of that content.
// It returns errForeignHistory if shouldContinue is false before a range.
func (c *Client) verifyObject(ctx context.Context, key string, shouldContinue func() bool) error {
	hasher := sha256.New()
	for offset, isComplete := int64(0), false; !isComplete; offset += maxVerifiedUploadSize {
		if !shouldContinue() {
			return errForeignHistory
		}
		if err := c.verificationBytes.Acquire(ctx, maxVerifiedUploadSize); err != nil {
			return err
		}
		content, err := c.unmeteredStore.Get(ctx, key, objstore.Range{Offset: offset, Length: maxVerifiedUploadSize})
		hasher.Write(content)
		c.verificationBytes.Release(maxVerifiedUploadSize)
		if errors.Is(err, objstore.ErrNotFound) {
			return errForeignHistory
		} else if err != nil {
			return err
		}
		isComplete = len(content) < maxVerifiedUploadSize
	}
	if !strings.Contains(key, hex.EncodeToString(hasher.Sum(nil))) {
		return fmt.Errorf("%w: the content of %s does not match its key", repostate.ErrDamaged, key)
	}
	return nil
}

func (c *Client) readUpload(ctx context.Context, listed listedUpload) ([]byte, error) {
	ctx, leaveQueue, err := c.manifestReads.Enter(ctx, listed.key, listed.size)
	if err != nil {
		return nil, err
	}
	defer leaveQueue()
	return c.unmeteredStore.Get(ctx, listed.key, objstore.Range{})
}
