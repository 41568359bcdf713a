package ingest

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
)

// An idle instance learns of a merge notice only after a push has arrived. The push then yields without an admission, which the merge or other pushes may need.

// yieldBeforeAdmission is for a push of a large sizeClass, whose object graph must not outlive its reservation.
func (t *transaction) yieldBeforeAdmission(ctx context.Context) {
	if !t.mustCheckMergeNotice {
		return
	}
	t.mustCheckMergeNotice = false
	t.reservation.Release()
	select {
	case <-t.basis.recentStateLoaded:
		t.repo.Log.YieldToMergeNotice(ctx, t.request.Updates)
	case <-ctx.Done():
	}
}

// yieldAfterValidation is for a push of a small sizeClass, which does not wait for a recent state before its validation.
func (t *transaction) yieldAfterValidation(ctx context.Context) error {
	mustYield, wasAdmitted := t.mustCheckMergeNotice && t.repo.Log.HasMergeNotice(t.request.Updates), t.reservation.IsHeld()
	if t.mustCheckMergeNotice = false; !mustYield {
		return nil
	}
	t.reservation.Release()
	t.repo.Log.YieldToMergeNotice(ctx, t.request.Updates)
	if !wasAdmitted || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return t.reservation.Reserve(ctx, t.classMemory, admission.Pushes)
}
