// Package commit takes a write from its arrival to its final verdict. Write.Commit holds the only retry loop.
// Beside it are the two guards of a write: its precondition, so that a delayed request undoes
// nothing, and its idempotency key, so that a repeated one applies once. See docs/commit-protocol.md.
package commit

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Committer holds what the writes of one process to one repository share. It is safe for concurrent use.
type Committer struct {
	log *repolog.Log
	// gate is nil unless SetGate has set it and name.
	gate Gate
	name reponame.Name
	// openLog opens the log of a former name.
	openLog func(reponame.Name) *repolog.Log
	// requests indexes the slots by the IDs of their accepted requests, as the log applies them.
	requests *slotIndex
	// effects indexes the slots by hashEffect. Only a late write fills it.
	effects *slotIndex
	// formerScan is nil unless the repository was renamed recently.
	formerScan      atomic.Pointer[formerRequests]
	formerScanMutex sync.Mutex
	// lastFreezeTime is nil until isRenamedBefore has read a slot.
	lastFreezeTime atomic.Pointer[freezeTime]
}

// NewCommitter returns the Committer of log, which must not have been read yet.
func NewCommitter(log *repolog.Log, openLog func(reponame.Name) *repolog.Log) *Committer {
	c := &Committer{
		log: log, openLog: openLog,
		requests: newSlotIndex(log, appendRequestID), effects: newSlotIndex(log, appendEffectHashes),
	}
	log.SetRecordHandler(func(record *repostate.SlotRecord) {
		cutoff := record.Time.ToTime().Add(-maxSearchedAge)
		c.requests.addRecord(record)
		c.requests.evictEntries(cutoff)
		c.effects.evictEntries(cutoff)
	})
	return c
}

// Request is what the transport knows about a write. The zero value suits one that starts now.
type Request struct {
	Actor string
	// ID, unless 0, makes the write apply at most once, and get the verdict of its first copy.
	ID           repostate.RequestID
	Precondition Precondition
	// CheckAccess, unless nil, runs before each store request that can make the write apply. Its error ends the write.
	CheckAccess func(context.Context) error
	// OnAccepted is that of the logwriter.SubmissionOptions.
	OnAccepted func()
	CopyHints  CopyHints
}

// NewRequest returns the Request of an operation that has its actor, request ID and observed slot.
func NewRequest(operation *repostate.Operation) Request {
	return Request{Actor: operation.Actor, ID: operation.RequestID, Precondition: AtSlot(operation.GetObservedSlot())}
}

// Write is one request on its way into the log of one repository. It is not safe for concurrent use.
type Write struct {
	committer *Committer
	log       *repolog.Log
	request   Request
	// order is nil until a late write needs it.
	order *slotOrder
	// releaseAdmission is nil unless the Gate has seen the write.
	releaseAdmission func(mayHaveApplied bool)
}

// StartWrite waits for no store request. ctx must end with the request.
func (c *Committer) StartWrite(ctx context.Context, request Request) *Write {
	request.Precondition = c.BindPrecondition(ctx, request.Precondition)
	write := &Write{committer: c, log: c.log, request: request}
	if write.isGated() {
		c.gate.Prefetch(c.name)
	}
	return write
}

// ReadState returns a fresh state, whose slot is not before the first head of the request.
func (w *Write) ReadState(ctx context.Context) (*repostate.State, error) {
	state, err := w.log.ReadState(ctx, repolog.Fresh)
	if err == nil {
		w.request.Precondition = w.request.Precondition.WithFreshState(state)
	}
	return state, err
}

// GetObservedSlot returns the slot that the client stated, or else the newest one that may precede the request.
// The latter can rise until a fresh state has been read.
func (w *Write) GetObservedSlot() uint64 {
	slot, _ := w.request.Precondition.getSlot()
	return slot
}
