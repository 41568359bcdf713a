package logwriter

import (
	"context"
	"crypto/sha256"
	"io"
	"iter"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Log is the reading side of one repository's log, as a Writer uses it.
type Log interface {
	// WatchPosition returns the Position, and a channel that is closed at its next change.
	WatchPosition() (Position, <-chan struct{})
	// WithPosition calls use under the mutex that the Log also holds when it calls the Writer.
	WithPosition(use func(Position))
	// ReadRecentHead returns a slot that exists and was the newest moments ago.
	ReadRecentHead(ctx context.Context) (uint64, error)
	// ReadNewerSlots reads up to the head, and StartLookAhead does so in the background if that is worth its requests.
	ReadNewerSlots(ctx context.Context) error
	StartLookAhead()
	// ProbeSlot applies slot if it exists.
	ProbeSlot(ctx context.Context, slot uint64) error
	// FindAnchor returns the position of slot if it is cached. LoadAnchor otherwise reads it, or returns objstore.ErrNotFound.
	FindAnchor(slot uint64) (anchor repostate.Position, isCached bool)
	LoadAnchor(slot uint64) (repostate.Position, error)
	// ReadRecords yields the records of firstSlot through lastSlot, oldest first.
	ReadRecords(ctx context.Context, firstSlot, lastSlot uint64) iter.Seq2[*repostate.SlotRecord, error]
	// ReadRefs calls read until it has found all the refs of state that it needs.
	ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error
	// LoadStatesAround returns the states before and after record. It may replay the whole log.
	LoadStatesAround(ctx context.Context, record *repostate.SlotRecord) (previous, next *repostate.State, _ error)

	// PrepareAppend starts the reads that would delay a write of slot.
	PrepareAppend(slot uint64)
	// AwaitFinalPredecessor returns once no racing write can replace slot and no other writer has an exclusive period after it, or its successor
	// is applied. It must precede each write of that successor, unless GetReadBackDuration, its usual duration for a contested slot, is 0.
	AwaitFinalPredecessor(ctx context.Context, slot uint64) error
	GetReadBackDuration() time.Duration
	// AwaitWritableSlot returns once the slot after state may be written, or is applied. With needsSync, it reads newer slots while it waits.
	AwaitWritableSlot(ctx context.Context, state *repostate.State, needsSync bool) error
	// AppendRecord tries to create the slot after state, with two requests if isDuplicated. It returns false and nil if the slot exists, or must be proposed again.
	AppendRecord(ctx context.Context, state *repostate.State, record *repostate.SlotRecord, isDuplicated bool) (isWon bool, err error)
}

// Position is how far a Log has been read at one instant. commitpolicy.Log describes the fields that it shares.
type Position struct {
	State *repostate.State
	Head  uint64
	// FirstAbsentSlot is the first slot that the Log knew to be absent, or 0.
	FirstAbsentSlot            uint64
	FreshAt, WrittenAt, ReadAt time.Time
	// FetchAt is when a request other than a push last asked for a fresh state.
	FetchAt time.Time
	// LoadedAt is when the Log ceased to be cold.
	LoadedAt time.Time
	// SlotInterval is 0 unless the last slot is paced. DueSlotCount slots have then probably followed it.
	SlotInterval time.Duration
	DueSlotCount int
}

// Guard defends a Writer against the defects in the store's objstore.Profile. Its methods
// are the only points at which the Writer accounts for lost, damaged or overwritten objects.
type Guard interface {
	// StartVerdictCheck precedes each upload.
	StartVerdictCheck(isPush bool) VerdictCheck
	// GetInterruptionCount counts the failed requests, at each of which the store may have restarted.
	GetInterruptionCount() uint64
	// WatchRestart returns a function that reports whether the store may have restarted since this call.
	WatchRestart() (mayHaveRestarted func() bool)
	// MayPrecedeRestart reports whether the store may have restarted after an upload with storedAt and anchor.
	MayPrecedeRestart(storedAt time.Time, anchor *repostate.Position) bool
}

// VerdictCheck follows one upload. Its reads overlap the upload and the wait, so ConfirmVerdict rarely needs one.
type VerdictCheck interface {
	// HandleUploadStart precedes the PUT, and awaitReads follows it.
	HandleUploadStart() (awaitReads func(context.Context) error)
	// HandleWait follows each change of the Position until the verdict.
	HandleWait(storedAt time.Time)
	// HandleVerdict runs under the Log's mutex, while the slot of the verdict is the last applied one.
	HandleVerdict()
	// ConfirmVerdict returns nil only if result may be sent to a client. It may store source, which may be nil, again.
	ConfirmVerdict(ctx context.Context, result Result, source *PackSource) error
}

// PackSource is the author's copy of the object that holds a pack.
type PackSource struct {
	Body *io.SectionReader
	Hash [sha256.Size]byte
	// InterruptionCount is the Guard's count before Body was stored.
	InterruptionCount uint64
}

func (w *Writer) newPackSource(body *io.SectionReader, hash [sha256.Size]byte) *PackSource {
	return &PackSource{Body: body, Hash: hash, InterruptionCount: w.guard.GetInterruptionCount()}
}
