package maintenance

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// abortMultipartUploads aborts packlog's own uploads under prefix that are past the grace
// period. Other programs may share the bucket, and also directory names such as uploads/.
func (m *Maintainer) abortMultipartUploads(ctx context.Context, prefix string, policy Policy) (int, error) {
	if policy.DryRun {
		return 0, nil
	}
	return m.options.Store.AbortMultipartUploads(ctx, prefix, func(key string, startedAt time.Time) bool {
		return keys.IsContentKey(key) && hasElapsed(policy.Grace, startedAt, m.readTime())
	})
}
