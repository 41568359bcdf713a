package capture

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxReadAttempts is how often the source may fail a request of one repository while it answers others.
const maxReadAttempts = 2

// readError is a failed request to the source. MinIO answers so for an object that fails its checksum.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

func markReadErrors(source objstore.Store) objstore.Store {
	markError := func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			err = readError{err}
		}
		return response, err
	}
	return objstore.Intercept(source, markError)
}

// containDamage returns the result of update. If damage of this one repository fails that, it
// returns entry with the problem, so that the snapshot keeps the repository's last captured state.
func (a *attempt) containDamage(
	ctx context.Context, entry archive.Entry, update func(context.Context, archive.Entry) (archive.Entry, error),
) (updated archive.Entry, err error) {
	for range maxReadAttempts {
		err = panicguard.Wrap(func() (err error) {
			updated, err = update(ctx, entry)
			return err
		})()
		if isDamage(err) {
			break
		}
		if _, isReadError := errors.AsType[readError](err); !isReadError || !a.isSourceAvailable(ctx) {
			return updated, err
		}
	}
	entry.Problem = archive.OutdatedProblem + err.Error()
	return entry, nil
}

func isDamage(err error) bool {
	return errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion) ||
		errors.Is(err, panicguard.ErrPanic)
}

func (a *attempt) isSourceAvailable(ctx context.Context) bool {
	_, err := a.source.Get(ctx, keys.RestorePlanKey, objstore.Range{})
	return err == nil || errors.Is(err, objstore.ErrNotFound)
}
