package ingest

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// PackError reports a pack that is malformed, exceeds a limit or holds an
// invalid object. Sending the same pack again gives the same error.
type PackError struct{ Cause error }

func (e *PackError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause, which is a *pack.LimitError for an exceeded limit.
func (e *PackError) Unwrap() error { return e.Cause }

// baseReadError marks a failure to read a thin base. It is not the sender's
// fault even if it wraps pack.ErrCorrupt, which then describes a stored pack.
type baseReadError struct{ error }

// classifyIndexError wraps err in a PackError if the sender is at fault.
func classifyIndexError(err error) error {
	if readErr, found := errors.AsType[*baseReadError](err); found {
		return readErr.error
	}
	if missing, found := errors.AsType[*pack.MissingBaseError](err); found {
		return newRejection("", "missing necessary objects: %v; fetch, then push again", missing)
	}
	_, exceedsLimit := errors.AsType[*pack.LimitError](err)
	if exceedsLimit || errors.Is(err, pack.ErrCorrupt) || errors.Is(err, object.ErrInvalid) || errors.Is(err, object.ErrCollision) {
		return &PackError{Cause: err}
	}
	return err
}

// rejectionError ends validation with a verdict. The verdict is final only if
// it was reached on fresh state.
type rejectionError struct{ verdict repostate.Verdict }

func (e *rejectionError) Error() string { return e.verdict.Message }

func newInvalidVerdict(refName, format string, arguments ...any) repostate.Verdict {
	return repostate.Verdict{Code: repostate.Invalid, Ref: refName, Message: fmt.Sprintf(format, arguments...)}
}

func newRejection(refName, format string, arguments ...any) error {
	return &rejectionError{verdict: newInvalidVerdict(refName, format, arguments...)}
}
