package repolog

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNoLog is for callers that need an existing log, and find none under a name.
var ErrNoLog = errors.New("repository does not exist")

// Result is the verdict on a submitted operation.
type Result = logwriter.Result

// ErrOutcomeUnknown reports that an operation may take effect although its submission failed.
var ErrOutcomeUnknown = logwriter.ErrOutcomeUnknown

// Log is one process's access to the log of one repository. It is safe for
// concurrent use, and runs no goroutine or timer while nothing waits on it.
// Several Logs for one repository behave like several processes.
type Log struct {
	*Reader
	*logwriter.Writer
	checkpointer *checkpointer
	// recordHandler may be nil.
	recordHandler func(*repostate.Record)
}

// Open returns a cold Log for the repository. It sends no request.
func (c *Client) Open(name reponame.Name) *Log {
	log := &Log{}
	log.Reader = newReader(c, name, log)
	log.checkpointer = &checkpointer{reader: log.Reader, tablePermit: semaphore.NewWeighted(1)}
	log.Writer = c.writers.NewWriter(name, log.store, appender{log.Reader}, writeGuard{log.Reader, log.checkpointer})
	return log
}

// StartTask runs task in the background. Client.Close cancels its context, and waits for it.
func (l *Log) StartTask(task func(ctx context.Context)) { l.client.startTask(task) }

// Settle writes a checkpoint at the head and deletes the older ones, so that
// an idle repository stores no old state and opens in one round trip.
func (l *Log) Settle(ctx context.Context) error {
	state, err := l.ReadState(ctx, Fresh)
	if err != nil || state.Slot == 0 {
		return err
	}
	return l.checkpointer.writeCheckpoint(ctx, state, reasonSettled)
}

// StoreRefTable writes a checkpoint of state if its refs are detached, without which every reader would load them
// all. A process that may exit calls it after it has created many refs. A failure is logged, and costs only time.
func (l *Log) StoreRefTable(ctx context.Context, state *repostate.State) {
	if l.checkpointer.needsDetachedRefs(state) {
		l.checkpointer.logCheckpointError(ctx, state, l.checkpointer.writeCheckpoint(ctx, state, reasonLatest))
	}
}

func (l *Log) handleRecord(previous *repostate.State, record *repostate.Record, state *repostate.State) (followUp func()) {
	if l.recordHandler != nil {
		l.recordHandler(record)
	}
	l.DeliverVerdicts(previous, record, state)
	switch {
	case l.IsOwnSlot(record.Stamp):
		return func() { l.handleSlotWon(previous, record, state) }
	case record.Slot == l.GetProposedSlot():
		return l.client.options.OnRaceLost
	default:
		return nil
	}
}

func (l *Log) handleSlotWon(previous *repostate.State, record *repostate.Record, state *repostate.State) {
	l.checkpointer.handleSlotWon(previous, state)
	if state.Combining { // Otherwise each batch would wait a round trip for its blocks.
		l.PrefetchRefs(state.ReadRefs(repostate.RefView.RequireAll))
	}
	if onSlotWon := l.client.options.OnSlotWon; onSlotWon != nil {
		onSlotWon(l.name, record, state)
	}
}

func (l *Log) findLastRequiredSlot(state *repostate.State, target *repostate.Checkpoint) uint64 {
	return l.FindLastRequiredSlot(state, target)
}

func (l *Log) expectsSlotAfter(state *repostate.State) bool {
	return !l.IsOwnSlot(state.Stamp) || state.Combining || l.CountAnnouncements() > 0
}

func (l *Log) handleLongReplay(state *repostate.State) { l.checkpointer.startCheckpoint(state) }
