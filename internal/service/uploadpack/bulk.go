package uploadpack

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// In a repository with an optimized pack of minLargePackSize, a clone of the whole
// history is admission.Bulk, and so is sending any response of minBulkResponseSize.
const (
	minLargePackSize    = 64 << 20
	minBulkResponseSize = 16 << 20
)

// markBulk returns ctx itself unless the repository is large.
func (f *fetch) markBulk(ctx context.Context) context.Context {
	isLarge := func(listed *repostate.Pack) bool { return listed.Size >= minLargePackSize && odb.IsOptimized(listed) }
	if !slices.ContainsFunc(f.state.Packs, isLarge) {
		return ctx
	}
	return admission.WithBulk(ctx, admission.Bulk{StartedAt: f.startedAt, HasBurst: func() bool { return f.repo.Log.Activity.HasPushTraffic() }})
}

// markBulkIfClone is markBulk unless the request, as far as it is known, omits history.
func (f *fetch) markBulkIfClone(ctx context.Context) context.Context {
	if f.request.limitsHistory() || len(f.query.Haves) > 0 {
		return ctx
	}
	return f.markBulk(ctx)
}
