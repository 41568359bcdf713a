package logreader

import (
	"context"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// A log is polled every activePollInterval, and every idlePollInterval once its last slot is minIdleTime old.
	activePollInterval = 500 * time.Millisecond
	idlePollInterval   = time.Second
	minIdleTime        = time.Minute
	// maxPollSyncAge bounds the time between the syncs of a quiet log. Only those detect lost slots.
	maxPollSyncAge = 10 * time.Second
)

// Poll is one check for new slots, which all watchers of a log share.
type Poll struct {
	// Done is closed when State and Err are set.
	Done  <-chan struct{}
	State *repostate.State
	Err   error
}

// Poller follows a log for its watchers, at a cost that does not depend on their number. It sends no request without one.
type Poller struct {
	reader *Reader

	mutex sync.Mutex
	// pending is the Poll that has not ended yet, or nil.
	pending *Poll
	// dueAt is the start of the last scheduled Poll.
	dueAt time.Time
}

// NewPoller returns the Poller of reader.
func NewPoller(reader *Reader) *Poller { return &Poller{reader: reader} }

// JoinPoll returns the next Poll. Its state is not Fresh: it may lack the slots of the last interval.
func (p *Poller) JoinPoll() *Poll {
	current, _ := p.reader.WatchPosition()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pending != nil {
		return p.pending
	}
	interval := activePollInterval
	if time.Since(current.WrittenAt) >= minIdleTime {
		interval = idlePollInterval
	}
	if p.dueAt = p.dueAt.Add(interval); p.dueAt.Before(time.Now()) {
		p.dueAt = time.Now().Add(max(0, interval-time.Since(current.FreshAt)))
	}
	done, delay := make(chan struct{}), time.Until(p.dueAt)
	poll := &Poll{Done: done}
	p.pending = poll
	p.reader.runtime.StartTask(func(ctx context.Context) {
		defer close(done)
		ctxtime.Sleep(ctx, delay)
		poll.State, poll.Err = p.readNewerState(ctx)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.pending = nil
	})
	return poll
}

// readNewerState syncs, unless one probe shows that a quiet log has no new slot. A sync of that age would list the log.
func (p *Poller) readNewerState(ctx context.Context) (*repostate.State, error) {
	r := p.reader
	if current, _ := r.applied.watchPosition(); !r.activity.isBusy(current) && time.Since(current.FreshAt) < maxPollSyncAge {
		singleAttempt := objstore.WithRetryCondition(ctx, func(error) bool { return false }) // The sync handles failures.
		if r.store.IsSlotAbsent(singleAttempt, current.State.Slot+1) {
			return r.applied.getState(), nil
		}
	}
	return r.ReadState(ctx, Fresh)
}
