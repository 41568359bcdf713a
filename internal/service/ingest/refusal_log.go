package ingest

import (
	"context"
	"log/slog"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const maxLoggedRefCount = 10

// traceSlot adds the slot that holds the verdict of result, and the upload that it decided, to the log line of a push.
func traceSlot(ctx context.Context, result repolog.Result) {
	if result.Slot > 0 {
		trace.AddAttributes(ctx, slog.Uint64("slot", result.Slot))
	}
	if upload, isUpload := keys.ParseUploadKey(result.UploadKey); isUpload {
		trace.AddAttributes(ctx, slog.String("upload", upload.GetShortHash()))
	}
}

// TraceRefusal adds the refs and the reason to the log line of a push that was rejected or failed with err.
func TraceRefusal(ctx context.Context, updates []repostate.RefUpdate, verdict repostate.Verdict, err error) {
	if err == nil && verdict.IsAccepted() {
		return
	}
	if err == nil {
		trace.AddAttributes(ctx, slog.String("verdict", verdict.Code.String()), slog.String("reason", verdict.Message))
	}
	var names []string
	if verdict.Ref != "" {
		names = append(names, verdict.Ref)
	}
	for index := 0; index < len(updates) && len(names) < maxLoggedRefCount; index++ {
		if name := updates[index].Name; name != verdict.Ref {
			names = append(names, name)
		}
	}
	trace.AddAttributes(ctx, slog.Any("refs", names), slog.Int("ref_count", len(updates)))
}
