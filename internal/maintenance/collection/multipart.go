package collection

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// AbortMultipartUploads aborts packlog's own uploads that are past the grace period, under the sorted names or, without
// any, everywhere. Other programs may share the bucket, and also directory names such as uploads/.
func (c *Collector) AbortMultipartUploads(ctx context.Context, policy job.Policy, names ...reponame.Name) (int, error) {
	if policy.DryRun {
		return 0, nil
	}
	abortedCount, err := c.Store.AbortMultipartUploads(ctx, "", func(key string, startedAt time.Time) bool {
		if originalKey, isLost := keys.ParseLostKey(key); isLost {
			key = originalKey
		}
		name, _ := keys.ParseRepository(key)
		_, isNamed := slices.BinarySearch(names, name)
		return (isNamed || len(names) == 0) && keys.IsContentKey(key) && job.HasElapsed(policy.Grace, startedAt, c.Clock.ReadTime())
	})
	if MayUploadRemain(err) && !policy.IsPartOfPurge() { // Only a purge must prove that no upload remains.
		c.Logger.WarnContext(ctx, "a multipart upload may remain", "error", err)
		return abortedCount, nil
	}
	return abortedCount, err
}

// MayUploadRemain reports whether the only effect of err is that an incomplete multipart upload may remain.
func MayUploadRemain(err error) bool {
	return errors.Is(err, objstore.ErrUnreadableUploadRecord) || errors.Is(err, objstore.ErrMultipartCleanupDenied)
}
