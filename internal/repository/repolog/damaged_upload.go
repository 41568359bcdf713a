package repolog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A store's crash can leave an undecided upload with its key and size, but without its
// content. See journal/bug-combiner-commits-damaged-upload.md.

const (
	// maxVerifiedUploadSize bounds the GET during which a combiner may be unable to write a slot.
	maxVerifiedUploadSize = 4 << 20
	// maxVerificationBytes bounds the memory of all such GETs of a Client.
	maxVerificationBytes = 16 << 20
	// maxTrustedUploadAge bounds, in both directions, the distance from the current time at which a timestamp
	// shows that an upload follows a restart: the store's clock may have stepped back then.
	maxTrustedUploadAge = 5 * time.Second
)

// possibleRestart is the end of a period in which the store may have restarted.
type possibleRestart struct {
	// storeTime is recordedAt on the store's clock.
	recordedAt, storeTime time.Time
	// firstAbsentSlot is the first slot that a later request showed to be absent, or 0.
	firstAbsentSlot atomic.Uint64
}

// precedesAnchor reports whether the slot of anchor, which may be nil, was written after the restart.
func (p *possibleRestart) precedesAnchor(anchor *repostate.Position) bool {
	firstAbsentSlot := p.firstAbsentSlot.Load()
	return anchor != nil && firstAbsentSlot > 0 && anchor.Slot >= firstAbsentSlot
}

// recordPossibleRestart is called at the end of each period in which the store may have restarted.
func (r *Reader) recordPossibleRestart() {
	r.lastRestart.Store(&possibleRestart{recordedAt: time.Now(), storeTime: r.client.options.ReadWallClock()})
}

// getUploadAge is negative if the timestamp of listed is in the future.
func (c *Client) getUploadAge(listed listedUpload) time.Duration {
	return c.options.ReadWallClock().Sub(listed.storedAt)
}

// mayBeDamaged reports whether listed adds content, and may have been stored before the last possible restart. Listings have whole seconds.
func (r *Reader) mayBeDamaged(listed listedUpload, operation *repostate.Operation) bool {
	restart := r.lastRestart.Load()
	if restart == nil || operation.Pack == nil && operation.AddLargeObjects == nil {
		return false
	}
	return restart.storeTime.Sub(listed.storedAt) >= time.Second ||
		r.client.getUploadAge(listed).Abs() > maxTrustedUploadAge && !restart.precedesAnchor(operation.Position)
}

// verifyUploadContent compares the upload that holds the pack of operation with the hash in its key. If the content
// is large or in no upload, it returns errForeignHistory for a first announcement, and nil for a later one, which would otherwise starve.
func (r *Reader) verifyUploadContent(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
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
	if err := r.client.verificationBytes.Acquire(ctx, listed.size); err != nil {
		return err
	}
	defer r.client.verificationBytes.Release(listed.size)
	content, err := r.client.readUpload(ctx, listed)
	if isRepeated && errors.Is(err, objstore.ErrNotFound) && listed.window.Base < r.getState().Floor {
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
