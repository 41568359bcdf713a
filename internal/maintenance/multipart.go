package maintenance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// abortMultipartUploads aborts packlog's own uploads that are past the grace period, under the sorted names or, without
// any, everywhere. Other programs may share the bucket, and also directory names such as uploads/.
func (m *Maintainer) abortMultipartUploads(ctx context.Context, policy Policy, names ...reponame.Name) (int, error) {
	if policy.DryRun {
		return 0, nil
	}
	abortedCount, err := m.options.Store.AbortMultipartUploads(ctx, "", func(key string, startedAt time.Time) bool {
		name, _ := keys.ParseRepository(key)
		_, isNamed := slices.BinarySearch(names, name)
		return (isNamed || len(names) == 0) && keys.IsContentKey(key) && hasElapsed(policy.Grace, startedAt, m.readTime())
	})
	if mayUploadRemain(err) && !policy.isPartOfPurge() { // Only a purge must prove that no upload remains.
		m.options.Logger.WarnContext(ctx, "a multipart upload may remain", "error", err)
		return abortedCount, nil
	}
	return abortedCount, err
}

// mayUploadRemain reports whether the only effect of err is that an incomplete multipart upload may remain.
func mayUploadRemain(err error) bool {
	return errors.Is(err, objstore.ErrUnreadableUploadRecord) || errors.Is(err, objstore.ErrMultipartCleanupDenied)
}
