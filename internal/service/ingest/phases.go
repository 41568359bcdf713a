package ingest

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
)

// phaseTimer reports the duration of each phase of a push.
type phaseTimer struct {
	onPhase   func(trace.Phase, time.Duration)
	phase     trace.Phase
	startedAt time.Time
}

func (t *phaseTimer) startPhase(ctx context.Context, phase trace.Phase) {
	if t.phase != "" {
		t.onPhase(t.phase, time.Since(t.startedAt))
	}
	t.phase, t.startedAt = phase, time.Now()
	trace.StartPhase(ctx, phase)
}
