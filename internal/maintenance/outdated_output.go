package maintenance

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/maintenance/repack"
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
	body := checkedReader{SectionReader: output.NewReader(), checkBeforeEnd: func() error {
		state, err := log.ReadState(ctx, repolog.Bounded)
		if err == nil && state.ValidationFloor > operation.ValidatedAt && !state.EvaluateOperation(&operation).IsAccepted() {
			cancel(errSuperseded)
			return errSuperseded
		}
		return err
	}}
	result, err := submit(ctx, operation, io.NewSectionReader(body, 0, body.Size()))
	if err != nil && errors.Is(context.Cause(ctx), errSuperseded) {
		err = errSuperseded
	}
	return result, err
}

// checkedReader fails each read of its last byte unless checkBeforeEnd succeeds.
type checkedReader struct {
	*io.SectionReader
	checkBeforeEnd func() error
}

func (r checkedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= r.Size() {
		if err := r.checkBeforeEnd(); err != nil {
			return 0, err
		}
	}
	return r.SectionReader.ReadAt(buffer, offset)
}
