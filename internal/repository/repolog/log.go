package repolog

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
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

// Cursor holds the state from which one request is served.
type Cursor = logreader.Cursor

// The levels of logreader.Freshness.
const (
	Loaded  = logreader.Loaded
	Bounded = logreader.Bounded
	Recent  = logreader.Recent
	Fresh   = logreader.Fresh
)

// Log is one process's access to the log of one repository. It is safe for
// concurrent use, and runs no goroutine or timer while nothing waits on it.
// Several Logs for one repository behave like several processes.
type Log struct {
	Runtime *logruntime.Runtime
	// StoreClock is Options.StoreClock.
	StoreClock *objstore.Clock
	// Store and History read stored objects, and never change the state.
	Store   *logstore.Store
	History *logstore.History

	Reader       *logreader.Reader
	Activity     *logreader.Activity
	Refs         *logreader.Refs
	Poller       *logreader.Poller
	RecentPushes RecentPushes

	Writer   *logwriter.Writer
	Verdicts *logguard.VerdictChecks

	client        *Client
	guard         *logguard.Guard
	prober        *logreader.Prober
	tail          *tailWriter
	checkpointer  *checkpointer
	tableFollower tableFollower
	// recordHandler may be nil.
	recordHandler func(*repostate.SlotRecord)
}

// Open returns a cold Log for the repository. It sends no request.
func (c *Client) Open(name reponame.Name) *Log {
	guard := logguard.New(c.runtime, &c.interruptions, c.bucket, name)
	l := &Log{Runtime: c.runtime, StoreClock: c.options.StoreClock, Store: guard.Store, History: guard.History, client: c, guard: guard}
	l.RecentPushes.runtime, l.RecentPushes.history = c.runtime, l.History
	l.Reader, l.Activity = c.readers.NewReader(guard, slotListener{l})
	l.Refs, l.Poller, l.prober = logreader.NewRefs(l.Reader), logreader.NewPoller(l.Reader), logreader.NewProber(l.Reader)
	l.tableFollower.refs = l.Refs

	checks := guard.NewWriteChecks(l.prober)
	l.tail = &tailWriter{runtime: c.runtime, store: l.Store, reader: l.Reader, checks: guard.Reads}
	l.checkpointer = &checkpointer{
		runtime: c.runtime, store: l.Store, reader: l.Reader, refs: l.Refs, checks: checks,
		maxInlineRefCount: c.options.MaxInlineRefCount, tablePermit: semaphore.NewWeighted(1),
	}
	writerLog := &writerLog{log: l}
	writerLog.appender = &appender{runtime: c.runtime, store: l.Store, reader: l.Reader, prober: l.prober, checks: checks, tail: l.tail}
	l.Verdicts = guard.NewVerdictChecks(verdictLog{l})
	l.Writer = c.writers.NewWriter(name, l.Store.Bucket, writerLog, l.Verdicts)
	return l
}

// NewCursor returns a Cursor on the cached state, for a request that has already arrived.
func (l *Log) NewCursor() *Cursor { return l.Reader.NewCursor() }

// ReadState returns a state of the given freshness, for a request that needs only one.
func (l *Log) ReadState(ctx context.Context, freshness logreader.Freshness) (*repostate.State, error) {
	return l.Reader.ReadState(ctx, freshness)
}

// ReadRefs is logreader.Refs.ReadRefs.
func (l *Log) ReadRefs(ctx context.Context, state *repostate.State, read func(repostate.RefView)) error {
	return l.Refs.ReadRefs(ctx, state, read)
}

// Submit is logwriter.Writer.Submit. A write of a client goes through package commit instead.
func (l *Log) Submit(ctx context.Context, operation repostate.Operation, storedPack *io.SectionReader) (Result, error) {
	return l.Writer.Submit(ctx, operation, storedPack)
}

// IsOutdated reports whether the store has lost an applied slot, or a Reset has replaced the state. The caller then opens a new Log.
func (l *Log) IsOutdated() bool { return l.guard.IsOutdated() || l.Reader.IsReplaced() }

// SetRecordHandler must precede the first read. handler receives each applied record in order, and must not call the Log.
func (l *Log) SetRecordHandler(handler func(*repostate.SlotRecord)) { l.recordHandler = handler }

// Settle writes a checkpoint at the head and deletes the older ones, so that
// an idle repository stores no old state and opens in one round trip.
func (l *Log) Settle(ctx context.Context) error {
	state, err := l.ReadState(ctx, Fresh)
	if err != nil || state.Slot == 0 {
		return err
	}
	return l.checkpointer.writeCheckpoint(ctx, state, reasonSettled)
}

// SettleAfterReset is Settle for the writer of record, which holds a Reset. It reads no earlier slot.
func (l *Log) SettleAfterReset(ctx context.Context, record *repostate.SlotRecord) error {
	l.prober.PublishReset(record)
	return l.Settle(ctx)
}

// NeedsRefFile reports whether a fork with refCount refs stores them in a repostate.RefFile.
func (l *Log) NeedsRefFile(refCount int) bool {
	return refCount >= l.client.options.MinRefFileCount
}

// StoreRefTable writes a checkpoint of state if its refs are detached, without which every reader would load them
// all. A process that may exit calls it after it has created many refs. A failure is logged, and costs only time.
func (l *Log) StoreRefTable(ctx context.Context, state *repostate.State) {
	if l.checkpointer.needsDetachedRefs(state) {
		l.checkpointer.logCheckpointError(ctx, state, l.checkpointer.writeCheckpoint(ctx, state, reasonLatest))
	}
}
