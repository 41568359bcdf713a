package collection

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// UploadFilter reports whether the short grace period of a collection applies to the upload of pack.
// A repair needs the other uploads, and the uploads of changes, for the bucket's default grace period.
type UploadFilter func(ctx context.Context, pack *repostate.Pack) bool

// omitUnselectedUploads returns objects without the recent, unprotected uploads that isUploadSelected does not select.
func (c *garbageRemover) omitUnselectedUploads(ctx context.Context, objects []storedObject) ([]storedObject, error) {
	if c.isUploadSelected == nil {
		return objects, nil
	}
	defaults, err := c.ResolvePolicy(ctx, job.Policy{UsesDefaultGrace: true})
	if err != nil {
		return nil, err
	}
	state, err := c.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	unprotected, err := listUnprotected(ctx, c.matcher, objects, state)
	if err != nil {
		return nil, err
	}
	recent := slices.DeleteFunc(unprotected, func(stored storedObject) bool {
		isOfEarlierRepository := !stored.isManifest && stored.base < state.DeletedSlot
		return !stored.isUpload || !stored.isExpired || isOfEarlierRepository || stored.size == 0 && !stored.isManifest || job.HasElapsed(defaults.Grace, stored.modifiedAt, c.Clock.ReadTime())
	})
	selections, err := job.MapConcurrently(ctx, c.CollectionConcurrency, recent, func(ctx context.Context, stored storedObject) (bool, error) {
		operation, err := c.Repository.Log.Writer.ReadUploadedOperation(ctx, stored.key)
		if operation == nil {
			return true, err
		} else if stored.isManifest || operation.Pack == nil {
			return !operation.IsInDigest(), nil
		}
		pack := *operation.Pack
		pack.Key = stored.key
		return c.isUploadSelected(ctx, &pack), nil
	})
	isOmitted := make(map[string]bool)
	for index, stored := range recent {
		isOmitted[stored.key] = !selections[index]
	}
	return slices.DeleteFunc(objects, func(stored storedObject) bool { return isOmitted[stored.key] }), err
}
