package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// needsBaseCheck reports whether operation requires a live author, and has no anchor to show one.
func needsBaseCheck(operation *repostate.Operation) bool {
	return operation.Anchor == nil && requiresLiveAuthor(operation)
}

// checkUploadBase returns errForeignHistory unless the base of listed exceeds those of all
// uploads at the Reader's first call, which include every upload of a backup.
func (r *Reader) checkUploadBase(ctx context.Context, listed listedUpload) error {
	if r.maxInitialBase.Load() == nil {
		maxBase := listed.window.Base
		ranges := []commitpolicy.ExpiryRange{{Expiry: r.getState().Slot + 1, IncludesLater: true}}
		for info, err := range objstore.ListAll(ctx, r.store, newUploadsQueries(r.name, ranges, false)[0]) {
			if err != nil {
				return err
			}
			if upload, ok := keys.ParseUploadKey(info.Key); ok {
				maxBase = max(maxBase, upload.Base)
			}
		}
		r.maxInitialBase.CompareAndSwap(nil, &maxBase)
	}
	if listed.window.Base <= *r.maxInitialBase.Load() {
		return errForeignHistory
	}
	return nil
}
