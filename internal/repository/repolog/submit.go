package repolog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxWindow bounds the doubling of an announcement's window, in slots.
const maxWindow = 4096

// ErrOutcomeUnknown reports that an operation may take effect although Submit failed.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// Result is the verdict on an operation, as the log holds it.
type Result struct {
	Verdict repostate.Verdict
	Slot    uint64
	// Pack is the operation's pack with its key, or nil.
	Pack *repostate.Pack
	// State is the state after Slot.
	State *repostate.State
	// UploadKey is the key of the announcement that was decided.
	UploadKey string

	previous      *repostate.State
	record        *repostate.Record
	decisionIndex int
}

// GetStateAfterOperation returns the state before the slot's later operations.
func (r Result) GetStateAfterOperation() *repostate.State {
	prefix := *r.record
	prefix.Decisions = prefix.Decisions[:r.decisionIndex+1]
	return r.previous.Apply(&prefix)
}

// Submit appends operation to the log and returns its verdict, which is never
// Fenced. storedPack holds the bytes of operation.Pack, and is nil if that is.
// They are stored under uploads/, in one object with the manifest.
func (l *Log) Submit(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	return l.submitUntilUnfenced(ctx, func() (Result, error) { return l.submitOnce(ctx, operation, storedPack, nil) })
}

// SubmitDurable is Submit, but stores the pack under packs/, where it may stay for good.
func (l *Log) SubmitDurable(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	if storedPack == nil {
		return l.Submit(ctx, operation, nil)
	}
	hash, err := hashContent(storedPack)
	if err != nil {
		return Result{}, err
	}
	return l.submitUntilUnfenced(ctx, func() (Result, error) {
		base, err := l.getRecentHead(ctx)
		if err != nil {
			return Result{}, err
		}
		operation := withPackKey(operation, keys.GetPackKey(l.name, base, hash), base)
		source := l.client.newPackSource(storedPack, hash)
		if err := l.store.Put(ctx, operation.Pack.Key, storedPack); err != nil {
			return Result{}, fmt.Errorf("store pack %s: %w", operation.Pack.Key, err)
		}
		return l.submitOnce(ctx, *operation, nil, source)
	})
}

// submitUntilUnfenced repeats submit, which stores the pack under a new key, while collection fences it.
func (l *Log) submitUntilUnfenced(ctx context.Context, submit func() (Result, error)) (Result, error) {
	for fencedCount := 0; ; fencedCount++ {
		stopMarker := func() {}
		if fencedCount >= unmarkedUploadCount {
			stopMarker = l.startUploadMarker(ctx)
		}
		result, err := submit()
		stopMarker()
		if err == nil && result.Verdict.Code == repostate.Fenced {
			continue
		}
		if onResult := l.client.options.OnResult; err == nil && onResult != nil {
			onResult(l.name, result)
		}
		return result, err
	}
}

// submitOnce announces operation until a slot holds it. An announcement that
// expires undecided can never be decided, so the next one cannot duplicate it.
// source is nil unless the caller has stored the pack.
func (l *Log) submitOnce(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader, source *packSource) (Result, error) {
	var comparison <-chan struct{}
	if operation.Push != nil {
		comparison = l.startSlotComparison()
	}
	for window := l.client.options.Strategy.getInitialWindow(operation.Pack != nil); ; window = min(2*window, maxWindow) {
		announced, err := l.committer.announceOperation(ctx, operation, storedPack, window)
		if err != nil {
			return Result{}, err
		}
		source = cmp.Or(source, announced.packSource)
		announced.packSource = source
		result, err := l.committer.awaitVerdict(ctx, announced)
		if err == nil && comparison != nil {
			l.checkpointer.coverDamagedSlots(ctx, result.State, comparison)
		}
		if !errors.Is(err, errExpired) {
			return result, err
		}
		// The pack is stored and has its key, so the next upload is a manifest alone.
		operation, storedPack = *announced.proposal.Operation, nil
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
