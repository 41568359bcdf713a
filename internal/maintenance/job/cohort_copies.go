package job

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// SubmitSeal commits operation, a Seal or a SealRetained, and copies the member list of its cohort.
// After a crash between the two, the collection that deletes the upload of operation stores the copy first.
func (e *Environment) SubmitSeal(ctx context.Context, repo *repository.Repository, operation repostate.Operation) error {
	result, err := SubmitUpload(ctx, repo, operation, nil)
	if err != nil {
		return err
	}
	for _, cohort := range result.State.ListCohorts() {
		if cohort.Slot == result.Slot {
			err = cmp.Or(err, e.StoreCohortCopy(ctx, repo, cohort))
		}
	}
	return err
}

var errErased = errors.New("the log was erased after the slot of the cohort")

// StoreCohortCopy copies the member list of cohort. The keys in it hold ref names and actors, so a call that was paused across an erasure stores nothing.
func (e *Environment) StoreCohortCopy(ctx context.Context, repo *repository.Repository, cohort *repostate.Cohort) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := cohortlist.StoreCopy(ctx, e.Store, cohort, func() error {
		current, err := repo.Log.ReadState(ctx, repolog.Bounded)
		if err == nil && current.LastReset.ErasesSlot(cohort.Slot) {
			cancel(errErased)
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	if errors.Is(context.Cause(ctx), errErased) {
		return nil
	}
	return err
}
