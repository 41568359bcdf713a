package job

import (
	"cmp"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// actor is the Operation.Actor of every operation that this package submits.
const actor = "maintenance"

// SubmitUpload commits operation. Its output, which may be nil, is stored under uploads/.
func SubmitUpload(ctx context.Context, repo *repository.Repository, operation repostate.Operation, output *repack.Result) (repolog.Result, error) {
	if err := UnsealPacks(ctx, repo, operation.ListInputKeys()); err != nil {
		return repolog.Result{}, err
	}
	if operation.Actor = actor; output == nil {
		return checkVerdict(repo.Committer.CommitUpload(ctx, commit.Upload{Operation: operation}))
	}
	return checkVerdict(submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation}, output))
}

// SubmitDurable commits operation, and stores its output under packs/. Sweeps do
// not list that prefix, so they would miss an output that a crash orphans before
// its upload. A due marker covers that time, unless the repository isMarked already.
func (e *Environment) SubmitDurable(
	ctx context.Context, repo *repository.Repository, operation repostate.Operation, output *repack.Result, isMarked bool,
) (repolog.Result, error) {
	if err := UnsealPacks(ctx, repo, operation.ListInputKeys()); err != nil {
		return repolog.Result{}, err
	}
	operation.Actor = actor
	if isMarked {
		return checkVerdict(submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation, IsDurable: true}, output))
	}
	markerKey, err := e.PutGuardMarker(ctx, repo)
	if err != nil {
		return repolog.Result{}, err
	}
	result, err := submitUnlessOutdated(ctx, repo, commit.Upload{Operation: operation, IsDurable: true}, output)
	if IgnoreSuperseded(err) == nil {
		err = cmp.Or(e.Store.Delete(ctx, markerKey), err)
	}
	return checkVerdict(result, err)
}

func checkVerdict(result repolog.Result, err error) (repolog.Result, error) {
	switch {
	case err != nil || result.Verdict.IsAccepted():
		return result, err
	case result.Verdict.Code == repostate.Invalid:
		return result, fmt.Errorf("slot %d rejected the operation: %s", result.Slot, result.Verdict.Message)
	default:
		return result, fmt.Errorf("%w: %s", ErrSuperseded, result.Verdict.Message)
	}
}

// SubmitFinal commits an operation whose consequences this collection handles,
// and notes its upload for deletion at the end.
func (r *Run) SubmitFinal(ctx context.Context, repo *repository.Repository, operation repostate.Operation) error {
	if r.Policy.DryRun {
		return nil
	}
	result, err := SubmitUpload(ctx, repo, operation, nil)
	if err == nil && repo.Name != r.Repository.Name { // deleteKeys marks only this collection's own log.
		err = PutHeadMarker(ctx, r.Store, repo.Name, result.State.GetPosition())
	}
	if err == nil {
		r.ObsoleteManifestKeys = append(r.ObsoleteManifestKeys, result.UploadKey)
	}
	return err
}
