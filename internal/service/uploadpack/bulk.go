package uploadpack

import (
	"context"
	"slices"
	"time"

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

// markSmallBulk makes a request without haves, which is a clone of any size, yield to pushes on a congested link.
func (s *session) markSmallBulk(ctx context.Context, request *fetchRequest) context.Context {
	if len(request.firstHaves) > 0 {
		return ctx
	}
	return admission.WithBulk(ctx, admission.Bulk{StartedAt: time.Now(), HasBurst: s.repo.Log.Activity.HasPushTraffic, IsSmall: true})
}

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
