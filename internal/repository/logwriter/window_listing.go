package logwriter

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListUndecidedWindows returns the windows of the stored uploads that a slot after state may decide. It reads no upload.
func (w *Writer) ListUndecidedWindows(ctx context.Context, state *repostate.State) (windows []repostate.UploadWindow, _ error) {
	listed, err := w.listUndecidedUploads(ctx, state)
	for _, upload := range listed {
		windows = append(windows, upload.window)
	}
	return windows, err
}
