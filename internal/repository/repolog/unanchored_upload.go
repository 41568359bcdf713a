package repolog

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Earlier releases write no anchor. The initial uploads are those that are stored when a Reader first meets such an upload,
// and so include every upload of a backup. See journal/bug-restored-push-with-later-timestamp.md.

type uploadIDSet map[repostate.UploadID]bool

// mayBeInitialUpload reports whether operation relies on slots that it has no anchor for, and listed is not known to follow the initial uploads.
func (r *Reader) mayBeInitialUpload(listed listedUpload, operation *repostate.Operation) bool {
	if operation.Anchor != nil || operation.Push == nil && !requiresLiveAuthor(operation) {
		return false
	}
	initialIDs := r.initialUploadIDs.Load()
	return initialIDs == nil || (*initialIDs)[listed.window.ID]
}

// checkUnanchoredUpload returns errForeignHistory for an initial upload. A live author announces it again when its window closes.
func (r *Reader) checkUnanchoredUpload(ctx context.Context, listed listedUpload, operation *repostate.Operation) error {
	if _, err, _ := r.reads.Do("initial uploads", func() (any, error) { return nil, r.loadInitialUploads(r.client.ctx) }); err != nil {
		return err
	}
	switch {
	case !r.mayBeInitialUpload(listed, operation):
		return nil
	case operation.Push != nil && listed.window.Expiry-listed.window.Base >= maxWindow: // Its author would starve behind a busy combiner.
		return r.checkStoredAfterBase(ctx, listed)
	default:
		return errForeignHistory
	}
}

// loadInitialUploads sets initialUploadIDs, unless that is set.
func (r *Reader) loadInitialUploads(ctx context.Context) error {
	if r.initialUploadIDs.Load() != nil {
		return nil
	}
	uploads, err := r.listUndecidedUploads(ctx, r.getState())
	if err != nil {
		return err
	}
	initialIDs := uploadIDSet{}
	for _, listed := range uploads {
		initialIDs[listed.window.ID] = true
	}
	r.initialUploadIDs.Store(&initialIDs)
	return nil
}

// checkStoredAfterBase returns errForeignHistory unless the timestamp of listed is between that of its base slot and the current time.
func (r *Reader) checkStoredAfterBase(ctx context.Context, listed listedUpload) error {
	if listed.window.Base == 0 {
		return nil
	}
	base, err := r.ReadRecord(ctx, listed.window.Base)
	if err == nil && (listed.storedAt.Before(base.Time.ToTime().Truncate(time.Second)) || r.client.getUploadAge(listed) < -maxTrustedUploadAge) {
		return errForeignHistory
	}
	return err
}
