package logwriter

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
	Record        *repostate.SlotRecord
	DecisionIndex int
}

// GetStateAfterOperation returns the state before the slot's later operations.
func (r Result) GetStateAfterOperation() *repostate.State {
	prefix := *r.Record
	prefix.Decisions = prefix.Decisions[:r.DecisionIndex+1]
	return r.Previous.Apply(&prefix)
}

// IsReplayed reports whether r is the result of an earlier copy of the request. It then has
// no Previous, Pack or UploadKey, and its State is a fresh one, in which the effect still holds.
// It is also true if the Log has skipped the slot, and the author can do without Previous. State is then a later one.
func (r Result) IsReplayed() bool { return r.Record != nil && r.Previous == nil }

// needsStatesOfSlot reports whether the author of r, whose slot the Log has skipped, cannot continue on the later State.
func (r Result) needsStatesOfSlot() bool {
	switch operation := r.GetOperation(); {
	case operation.Push != nil, operation.ReserveRef != nil, operation.AddLFSObjects != nil, operation.Refusal != nil, operation.ReportCheck != nil:
		return false
	case operation.Configure != nil: // Its answer describes the settings of State.
		return !r.State.CheckEffect(operation, r.Slot).IsAccepted()
	default:
		return true
	}
}

// EndsRequest reports whether the log gives every copy of the request this verdict.
func (r Result) EndsRequest() bool {
	return r.Record != nil && r.Record.Decisions[r.DecisionIndex].EndsRequest()
}

// GetOperation returns the operation that the log holds.
func (r Result) GetOperation() *repostate.Operation {
	return r.Record.Decisions[r.DecisionIndex].Operation
}

// SubmissionOptions holds what all attempts of a Submission share.
type SubmissionOptions struct {
	// StoredPack holds the bytes of the operation's pack, and is nil if the submission stores none.
	StoredPack *io.SectionReader
	// IsDurable stores StoredPack under packs/, where it may stay for good, and not in the upload.
	IsDurable bool
	// CheckAccess, unless nil, runs before each request that stores the upload. Its error ends the attempt.
	CheckAccess func(context.Context) error
	// OnAccepted, unless nil, runs when the log has accepted the upload, before that verdict is confirmed. It must not block.
	OnAccepted func()
}

// Submission carries what one attempt to commit an operation leaves for the next. It is not safe for concurrent use.
type Submission struct {
	writer  *Writer
	options SubmissionOptions
	// last is the upload of the last attempt. keepsPack makes the next attempt name its pack, and isExpired doubles the window.
	last                 *pendingUpload
	keepsPack, isExpired bool
	window               uint64
	// firstExpired is the window of the first upload that has expired, or nil.
	firstExpired *repostate.UploadWindow
	fencedCount  int
}

// NewSubmission returns a Submission. It sends no request.
func (w *Writer) NewSubmission(options SubmissionOptions) *Submission {
	return &Submission{writer: w, options: options}
}

// KeepPack makes the next attempt name the pack of the last one, which was rejected. If collection has deleted that pack, the verdict is Fenced.
func (s *Submission) KeepPack() { s.keepsPack = true }

// SubmitOperation stores one upload of operation and waits for its verdict. After ErrExpired, the next attempt has at least twice the
// window and names the pack that is already stored. After a verdict, the next attempt stores the pack under a new key.
func (s *Submission) SubmitOperation(ctx context.Context, operation repostate.Operation) (Result, error) {
	w, storedPack := s.writer, s.options.StoredPack
	if s.fencedCount >= unmarkedUploadCount && !s.keepsPack {
		defer w.startUploadMarker(ctx)()
	}
	var source *PackSource
	window := w.client.options.Strategy.getInitialWindow(operation.Pack != nil)
	if s.isExpired {
		window = min(max(2*s.window, cooperativeWindow/2), maxWindow)
	}
	if s.keepsPack {
		operation.Pack, storedPack, source = s.last.proposal.Operation.Pack, nil, s.last.packSource
	} else if s.options.IsDurable && storedPack != nil {
		hash, err := hashContent(storedPack)
		if err != nil {
			return Result{}, err
		}
		base, err := w.log.ReadRecentHead(ctx)
		if err != nil {
			return Result{}, err
		}
		operation, source = *withPackKey(operation, keys.GetPackKey(w.name, base, hash), base), w.newPackSource(storedPack, hash)
		if err := w.store.Put(ctx, operation.Pack.Key, storedPack); err != nil {
			return Result{}, fmt.Errorf("store pack %s: %w", operation.Pack.Key, err)
		}
		storedPack = nil
	}
	s.last, s.keepsPack, s.isExpired, s.window = nil, false, false, window
	pending, err := w.storeUpload(ctx, operation, storedPack, window, s.options)
	if err != nil {
		return Result{}, err
	}
	s.last, pending.packSource = pending, cmp.Or(source, pending.packSource)
	result, err := w.awaitVerdict(ctx, pending)
	switch {
	case errors.Is(err, ErrExpired):
		s.keepsPack, s.isExpired, s.firstExpired = true, true, cmp.Or(s.firstExpired, &pending.proposal.UploadWindow)
	case err == nil && !result.Verdict.IsAccepted() && s.firstExpired != nil && s.firstExpired.Base < result.State.LastReset.Slot:
		// A rebuilt slot may have accepted that upload. See journal/bugs/push-rejected-after-repair-applied-it.md.
		return Result{}, fmt.Errorf("%w: the log of %s was repaired during the request", ErrOutcomeUnknown, w.name)
	case result.Verdict.Code == repostate.Fenced:
		s.fencedCount++
	}
	if onResult := w.client.options.OnResult; onResult != nil && err == nil && result.Verdict.Code != repostate.Fenced && !result.IsReplayed() {
		onResult(w.name, result)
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
