package trace_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/trace"
)

func TestPhasesAccumulateAndSumToTheDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, recorded := trace.Start(t.Context(), "id")
		trace.StartPhase(ctx, trace.PhaseIndex)
		time.Sleep(2 * time.Millisecond)
		endWait := trace.StartWait(ctx, trace.PhaseQueue)
		time.Sleep(30 * time.Millisecond)
		endWait()
		time.Sleep(time.Millisecond)
		trace.AddStoreRequest(ctx, "get", 5)
		trace.AddStoreRequest(ctx, "put", 6)
		trace.AddStoreRequest(ctx, "get", 7)
		trace.AddAttributes(ctx, slog.String("verdict", "stale"))
		summary := recorded.Finish()
		trace.AddStoreRequest(ctx, "get", 8)
		assert.Equal(t, "[duration_ms=33 phases_ms=[other=0 index=3 queue=30] store_requests=[get=2 put=1] store_bytes=18 verdict=stale]",
			slog.GroupValue(summary.GetAttributes()...).String())
	})
}
