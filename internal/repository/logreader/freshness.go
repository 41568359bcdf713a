package logreader

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Freshness is what a request requires of a state. Each level costs at least as much as those before it.
type Freshness uint8

const (
	// Cached is any state, also the empty one of a cold Reader. It needs no request.
	Cached Freshness = iota
	// Loaded is a state of any age that came from the store. A cold Reader may have one a round trip before the newest.
	Loaded
	// Bounded is a state that was the newest at most MaxBoundedAge before the request, and not before Cursor.AuthorizedSince.
	Bounded
	// Recent is a state that was the newest within logruntime.RecentAge. It suits validation, which the log checks again.
	Recent
	// Fresh is a state that holds every slot from before the request. Only such a state may be advertised, or refuse a request.
	Fresh
)

// MaxBoundedAge limits the age of a Bounded state. A purge waits for that long.
const MaxBoundedAge = 10 * time.Second

// Cursor holds the state from which one request is served, and only moves forward. It is not safe for concurrent use.
type Cursor struct {
	State *repostate.State
	// AuthorizedSince, unless zero, is when the request was authorized. An older state may be that of a deleted repository.
	AuthorizedSince time.Time

	reader    *Reader
	startedAt time.Time
	// earlierRoundCount is the number of sync rounds that started before the request.
	earlierRoundCount uint64
	freshness         Freshness
}

// NewCursor returns a Cursor on the cached state, for a request that has already arrived.
func (r *Reader) NewCursor() *Cursor {
	return &Cursor{State: r.applied.getState(), reader: r, startedAt: time.Now(), earlierRoundCount: r.rounds.startedRoundCount.Load()}
}

// ReadState returns a state of the given freshness, for a request that needs only one.
func (r *Reader) ReadState(ctx context.Context, freshness Freshness) (*repostate.State, error) {
	cursor := r.NewCursor()
	err := cursor.Advance(ctx, freshness)
	return cursor.State, err
}

// AssumeAbsence makes the empty state of a cold Reader count as Loaded, and as the base of an upload that starts within a
// round trip. That upload overlaps the first sync. If the log exists, it may expire or be fenced, and is then stored again.
// It does nothing unless the store has listed a log since its last failure, because a failure after the upload leaves the outcome unknown.
func (c *Cursor) AssumeAbsence() {
	if !c.reader.checks.IsStoreAvailable() {
		return
	}
	c.freshness = max(c.freshness, Loaded)
	c.reader.applied.withPosition(func(current *Position) { current.creationAt = time.Now() })
}

// IsFresh reports whether State is known to be Fresh.
func (c *Cursor) IsFresh() bool { return c.freshness == Fresh }

// Advance moves State to at least the given freshness.
func (c *Cursor) Advance(ctx context.Context, freshness Freshness) error {
	if freshness <= c.freshness {
		return nil
	}
	state, err := c.readState(ctx, freshness)
	if err == nil {
		c.State, c.freshness = state, freshness
	}
	return err
}

// AdvanceUntil moves State to a Recent state, or to the first one on the way that isSufficient accepts.
func (c *Cursor) AdvanceUntil(ctx context.Context, isSufficient func(*repostate.State) bool) error {
	current, err := c.reader.waitForPosition(ctx, func(current Position) bool {
		return c.reader.hasRecentState(current) || isSufficient(current.State)
	})
	if err == nil {
		c.State = current.State
	}
	return err
}

// Confirm calls check on a Loaded state. If isRefusal accepts its error, it
// calls check again on a Fresh state, unless that is the same state.
func (c *Cursor) Confirm(ctx context.Context, check func() error, isRefusal func(error) bool) error {
	if err := c.Advance(ctx, Loaded); err != nil {
		return err
	}
	checkedSlot := c.State.Slot // check may advance c.
	checkErr := check()
	if !isRefusal(checkErr) {
		return checkErr
	}
	if err := c.Advance(ctx, Fresh); err != nil {
		return err
	}
	if c.State.Slot == checkedSlot {
		return checkErr
	}
	return check()
}

func (c *Cursor) readState(ctx context.Context, freshness Freshness) (*repostate.State, error) {
	r := c.reader
	switch freshness {
	case Loaded:
		current, err := r.waitForPosition(ctx, func(current Position) bool { return current.State.Slot > 0 || r.hasRecentState(current) })
		return current.State, err
	case Bounded:
		return c.readStateSince(ctx, c.startedAt.Add(-min(MaxBoundedAge, c.startedAt.Sub(c.AuthorizedSince))))
	case Recent:
		current, err := r.waitForPosition(ctx, r.hasRecentState)
		return current.State, err
	default:
		state, err := c.readStateSince(ctx, c.startedAt)
		if err != nil {
			return state, err
		}
		return state, r.checks.ConfirmSuspects(ctx)
	}
}

func (r *Reader) hasRecentState(current Position) bool {
	return current.Head == current.State.Slot && current.hasRecentHead(r.runtime.ToDuration(logruntime.RecentAge))
}

// readStateSince returns a state that holds every slot that was created before instant, which
// is not after c.startedAt. It sends no request if one that was sent after instant found the head.
func (c *Cursor) readStateSince(ctx context.Context, instant time.Time) (*repostate.State, error) {
	r := c.reader
	r.activity.observeRead()
	isCompleted := r.rounds.completedRoundNumber.Load() > c.earlierRoundCount // The position is read afterwards, so it includes that round.
	current, _ := r.applied.watchPosition()
	if isCompleted || current.isCurrentSince(instant) {
		return current.State, nil
	}
	defer trace.StartWait(ctx, trace.PhaseSync)()
	return r.awaitRound(ctx, r.rounds.joinRoundAfter(c.earlierRoundCount))
}
