package purge

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxStaleUploadAge is MinIO's default expiry of an incomplete multipart upload, 24 hours, plus the interval of that cleanup.
const maxStaleUploadAge = 30 * time.Hour

// CheckForgottenUploads fails while MinIO may keep a multipart upload under one of names that a release before 0.3.0 began, and that no
// request can find. Those releases had stopped when the bucket's location was recorded. See journal/bugs/minio-forgets-multipart-uploads.md.
func (p *Purger) CheckForgottenUploads(ctx context.Context, names []reponame.Name) error {
	if !p.Store.GetProfile().MayOmitKeys {
		return nil
	}
	var expiredAt time.Time
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.LocationRoot}) {
		if err != nil {
			return err
		} else if keys.IsLocationKey(info.Key) {
			expiredAt = info.ModifiedAt.Add(maxStaleUploadAge)
		}
	}
	if !p.Clock.ReadTime().Before(expiredAt) {
		return nil
	}
	isLegacy, err := job.MapConcurrently(ctx, p.CollectionConcurrency, names, func(ctx context.Context, name reponame.Name) (bool, error) {
		record, err := p.OpenRepository(name).Log.History.ReadRecord(ctx, 1)
		return err == nil && record.IsLegacy(), ctx.Err()
	})
	if index := slices.Index(isLegacy, true); err == nil && index >= 0 {
		return fmt.Errorf("the purge is incomplete, since a multipart upload may hold the objects: MinIO may hide one that a release before 0.3.0 began for %s; "+
			"MinIO expires it by %s, so run the command again then", names[index], expiredAt.UTC().Format(time.RFC3339))
	}
	return err
}
