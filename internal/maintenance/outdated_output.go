package maintenance

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// submitFunc is Log.Submit or Log.SubmitDurable.
type submitFunc func(context.Context, repostate.Operation, *io.SectionReader) (repolog.Result, error)

// submitUnlessOutdated submits operation with output. It returns errSuperseded, and stores nothing,
// if a pruning or deletion precedes the upload of the output's last byte, since the output may hold purged objects.
//
// Each attempt of a write reads that byte after its request has begun, and a store ends a request
// that stalls. So a paused instance cannot store the output after the marker of a purge is due.
func submitUnlessOutdated(ctx context.Context, log *repolog.Log, submit submitFunc, operation repostate.Operation, output *repack.Result) (repolog.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	operation.Pack = output.Pack
	body := objstore.NewCheckedBody(output.NewReader(), func() error {
		state, err := log.ReadState(ctx, repolog.Bounded)
		if err == nil && state.ValidationFloor > operation.ValidatedAt && !state.EvaluateOperation(&operation).IsAccepted() {
			cancel(errSuperseded)
			return errSuperseded
		}
		return err
	})
	result, err := submit(ctx, operation, body)
	if err != nil && errors.Is(context.Cause(ctx), errSuperseded) {
		err = errSuperseded
	}
	return result, err
}
