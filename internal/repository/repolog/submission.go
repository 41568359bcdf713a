package repolog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxWindow bounds the doubling of an upload's window, in slots.
const maxWindow = 4096

// ErrOutcomeUnknown reports that an operation may take effect although its submission failed.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// Result is the verdict on an operation, as the log holds it.
type Result struct {
	Verdict repostate.Verdict
	Slot    uint64
	// Pack is the operation's pack with its key, or nil.
	Pack *repostate.Pack
	// Previous is the state before Slot, and State the state after it.
	Previous, State *repostate.State
	// UploadKey is the key of the upload that was decided.
	UploadKey string
	// Record is the content of Slot, and DecisionIndex the operation's index in it.
	Record        *repostate.Record
	DecisionIndex int
}

// GetStateAfterOperation returns the state before the slot's later operations.
func (r Result) GetStateAfterOperation() *repostate.State {
	prefix := *r.Record
	prefix.Decisions = prefix.Decisions[:r.DecisionIndex+1]
	return r.Previous.Apply(&prefix)
}

// SubmissionOptions holds what all attempts of a Submission share.
type SubmissionOptions struct {
	// StoredPack holds the bytes of the operation's pack, and is nil if the submission stores none.
	StoredPack *io.SectionReader
	// IsDurable stores StoredPack under packs/, where it may stay for good, and not in the upload.
	IsDurable bool
	// CheckAccess, unless nil, runs before each request that stores the upload. Its error ends the attempt.
	CheckAccess func(context.Context) error
}

// Submission carries what one attempt to commit an operation leaves for the next. It is not safe for concurrent use.
type Submission struct {
	log     *Log
	options SubmissionOptions
	// expired is the upload of the last attempt if that ended with ErrExpired.
	expired     *announcement
	window      uint64
	fencedCount int
}

// NewSubmission returns a Submission. It sends no request.
func (l *Log) NewSubmission(options SubmissionOptions) *Submission {
	return &Submission{log: l, options: options}
}

// Attempt stores one upload of operation and waits for its verdict. After ErrExpired, the next attempt has twice the
// window and names the pack that is already stored. After a verdict, the next attempt stores the pack under a new key.
func (s *Submission) Attempt(ctx context.Context, operation repostate.Operation) (Result, error) {
	l, storedPack := s.log, s.options.StoredPack
	if s.fencedCount >= unmarkedUploadCount && s.expired == nil {
		defer l.startUploadMarker(ctx)()
	}
	var source *packSource
	window := l.client.options.Strategy.getInitialWindow(operation.Pack != nil)
	if s.expired != nil {
		operation.Pack, storedPack, source = s.expired.proposal.Operation.Pack, nil, s.expired.packSource
		window = min(2*s.window, maxWindow)
	} else if s.options.IsDurable && storedPack != nil {
		hash, err := hashContent(storedPack)
		if err != nil {
			return Result{}, err
		}
		base, err := l.getRecentHead(ctx)
		if err != nil {
			return Result{}, err
		}
		operation, source = *withPackKey(operation, keys.GetPackKey(l.name, base, hash), base), l.client.newPackSource(storedPack, hash)
		if err := l.store.Put(ctx, operation.Pack.Key, storedPack); err != nil {
			return Result{}, fmt.Errorf("store pack %s: %w", operation.Pack.Key, err)
		}
		storedPack = nil
	}
	s.expired, s.window = nil, window
	var comparison <-chan struct{}
	if operation.Push != nil {
		comparison = l.startSlotComparison()
	}
	announced, err := l.committer.announceOperation(ctx, operation, storedPack, window, s.options.CheckAccess)
	if err != nil {
		return Result{}, err
	}
	announced.packSource = cmp.Or(source, announced.packSource)
	result, err := l.committer.awaitVerdict(ctx, announced)
	switch {
	case errors.Is(err, ErrExpired):
		s.expired = announced
	case result.Verdict.Code == repostate.Fenced:
		s.fencedCount++
	case err == nil && comparison != nil:
		l.checkpointer.coverDamagedSlots(ctx, result.State, comparison)
	}
	if onResult := l.client.options.OnResult; onResult != nil && err == nil && result.Verdict.Code != repostate.Fenced {
		onResult(l.name, result)
	}
	return result, err
}

// newUploadCheck returns checkAccess for an upload in progress. Its error wraps no refusal,
// which would tell the client that nothing was changed: an earlier attempt may have stored the upload.
func newUploadCheck(ctx context.Context, checkAccess func(context.Context) error) func() error {
	return func() error {
		err := checkAccess(ctx)
		if err == nil || errors.Is(err, objstore.ErrUnavailable) {
			return err
		}
		return errors.New(err.Error())
	}
}

// withPackKey returns a copy of operation whose pack is stored under key.
func withPackKey(operation repostate.Operation, key string, base uint64) *repostate.Operation {
	pack := *operation.Pack
	pack.Key, pack.Base = key, base
	operation.Pack = &pack
	return &operation
}

func hashContent(content *io.SectionReader) (hash [sha256.Size]byte, err error) {
	hasher := sha256.New()
	// The LimitReader sizes the copy buffer to small content.
	if _, err := io.Copy(hasher, io.LimitReader(io.NewSectionReader(content, 0, content.Size()), content.Size())); err != nil {
		return hash, fmt.Errorf("hash upload: %w", err)
	}
	return [sha256.Size]byte(hasher.Sum(nil)), nil
}
