package logwriter

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Submit appends operation to the log and returns its verdict, which is never
// Fenced. storedPack holds the bytes of operation.Pack, and is nil if that is.
// They are stored under uploads/, in one object with the manifest.
func (w *Writer) Submit(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	return w.submitUntilUnfenced(ctx, operation, SubmissionOptions{StoredPack: storedPack})
}

// SubmitDurable is Submit, but stores the pack under packs/, where it may stay for good.
func (w *Writer) SubmitDurable(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	return w.submitUntilUnfenced(ctx, operation, SubmissionOptions{StoredPack: storedPack, IsDurable: true})
}

// submitUntilUnfenced repeats the attempt while its upload expires or collection fences its pack.
func (w *Writer) submitUntilUnfenced(ctx context.Context, operation repostate.Operation, options SubmissionOptions) (Result, error) {
	for submission := w.NewSubmission(options); ; {
		result, err := submission.SubmitOperation(ctx, operation)
		if errors.Is(err, ErrExpired) || result.Verdict.Code == repostate.Fenced {
			continue
		}
		return result, err
	}
}
