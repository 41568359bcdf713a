package job

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// submitUnlessOutdated commits upload with output. It returns ErrSuperseded, and stores nothing,
// if a pruning or deletion precedes the upload of the output's last byte, since the output may hold purged objects.
//
// Each attempt of a write reads that byte after its request has begun, and a store ends a request
// that stalls. So a paused instance cannot store the output after the marker of a purge is due.
func submitUnlessOutdated(ctx context.Context, repo *repository.Repository, upload commit.Upload, output *repack.Result) (repolog.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	operation := &upload.Operation
	operation.Pack = output.Pack
	upload.StoredPack = objstore.NewCheckedBody(output.NewReader(), func() error {
		state, err := repo.Log.ReadState(ctx, repolog.Bounded)
		if err == nil && mayHavePrunedSince(state, operation) && !state.EvaluateOperation(operation).IsAccepted() {
			cancel(ErrSuperseded)
			return ErrSuperseded
		}
		return err
	})
	result, err := repo.Committer.CommitUpload(ctx, upload)
	if err != nil && errors.Is(context.Cause(ctx), ErrSuperseded) {
		err = ErrSuperseded
	}
	return result, err
}

// mayHavePrunedSince reports whether state has begun a pruning or a deletion since the validation of operation, or has ended the pruning that operation would end.
func mayHavePrunedSince(state *repostate.State, operation *repostate.Operation) bool {
	return state.ValidationFloor > operation.ValidatedAt || operation.Retire != nil && state.Slot > operation.ValidatedAt && !state.HasCondemnedPacks()
}

// PutUnlessOutdated is the same for content that holds objects of the state after slot, and that no operation commits.
func PutUnlessOutdated(ctx context.Context, store objstore.Store, repo *repository.Repository, slot uint64, key string, content *io.SectionReader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := store.Put(ctx, key, objstore.NewCheckedBody(content, func() error {
		state, err := repo.Log.ReadState(ctx, repolog.Bounded)
		if err == nil && state.ValidationFloor > slot {
			cancel(ErrSuperseded)
		}
		return cmp.Or(err, context.Cause(ctx))
	}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
