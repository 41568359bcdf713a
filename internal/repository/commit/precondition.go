package commit

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Precondition tells which slots a request can have observed. A write applies only if
// nothing that it depends on has changed after them. The zero value suits a request that arrives now.
type Precondition struct {
	// ObservedSlot, unless nil, is the slot that the client states. No clock is then involved.
	ObservedSlot *uint64
	// ArrivedAt is when the process began to serve the request, or when it had reached the machine if that is known to be much earlier.
	ArrivedAt time.Time
	// PausedAt, unless zero, is the start of a pause of the process, during which the request may have waited unread.
	PausedAt time.Time
	// SentAt, unless zero, replaces ArrivedAt for a request that waited during that pause. A later change follows the request.
	SentAt time.Time

	// head is set by Committer.BindPrecondition, unless ObservedSlot is.
	head *firstHead
}

// AtSlot returns the Precondition of a request that has observed slot.
func AtSlot(slot uint64) Precondition { return Precondition{ObservedSlot: &slot} }

// ParseObservedSlot parses the slot that a client states.
func ParseObservedSlot(text string) (*uint64, error) {
	slot, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return nil, fmt.Errorf("invalid observed slot %.40q: expected a slot number", text)
	}
	return &slot, nil
}

// BindPrecondition binds precondition to the repository, and records the first head that its log reads from now until ctx
// ends. It sends no store request. The earlier it is called, the fewer slots are of unproven order.
// If precondition was bound to another repository, as before a redirect, the result keeps its arrival.
func (c *Committer) BindPrecondition(ctx context.Context, precondition Precondition) Precondition {
	isArriving := precondition.ArrivedAt.IsZero()
	if isArriving {
		precondition.ArrivedAt = time.Now()
	}
	if precondition.ObservedSlot != nil {
		precondition.head = nil
	} else if precondition.head == nil || precondition.head.log != c.log {
		precondition.head = watchFirstHead(ctx, c.log, precondition, isArriving)
	}
	return precondition
}

// WithFreshState returns p, whose first head is then final. The caller has read state after Committer.BindPrecondition.
func (p Precondition) WithFreshState(state *repostate.State) Precondition {
	if p.head != nil {
		p.head.advance(state.Slot, true)
	}
	return p
}

// getSlot returns the stated slot or the first head.
func (p Precondition) getSlot() (slot uint64, isFinal bool) {
	if p.ObservedSlot != nil {
		return *p.ObservedSlot, true
	}
	return p.head.refresh()
}

// getEarliestArrival returns an instant before which the request had not reached the machine.
func (p Precondition) getEarliestArrival() time.Time {
	if p.PausedAt.IsZero() {
		return p.ArrivedAt
	}
	return p.PausedAt
}

// getLatestArrival returns the instant after which a change follows the request.
func (p Precondition) getLatestArrival() time.Time {
	if p.SentAt.IsZero() {
		return p.ArrivedAt
	}
	return p.SentAt
}

// WatchWait reads the first head during a wait of the request, if that lasts a round trip. The caller ends it with stop.
func (p Precondition) WatchWait() (stop func()) { return p.head.scheduleSync(1) }

// WatchBody is WatchWait until the end of body.
func (p Precondition) WatchBody(body io.ReadCloser) io.ReadCloser {
	return watchedBody{body, p.WatchWait()}
}

type watchedBody struct {
	io.ReadCloser
	stop func()
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil {
		b.stop()
	}
	return count, err
}

// startAttempt is WatchWait for an attempt, because the log reads nothing while an upload is queued or, if it is paced, sent.
// end takes the slot of the verdict, or 0. That slot follows the arrival, whatever the clocks say.
func (p Precondition) startAttempt() (end func(verdictSlot uint64)) {
	if p.head == nil {
		return func(uint64) {}
	}
	p.head.recordUpload()
	stop := p.head.scheduleSync(maxUploadRoundTrips / 2)
	return func(verdictSlot uint64) {
		if stop(); verdictSlot > 0 {
			p.head.limitSlot(verdictSlot - 1)
		}
	}
}

// CheckStatedSlot rejects a stated slot after the head, which would hide every change up to it.
func (w *Write) CheckStatedSlot(ctx context.Context) (repostate.Verdict, error) {
	stated := w.request.Precondition.ObservedSlot
	if head, _ := w.log.Reader.WatchPosition(); stated == nil || *stated <= head.Head {
		return repostate.Verdict{}, nil
	}
	state, err := w.ReadState(ctx)
	if err != nil || *stated <= state.Slot {
		return repostate.Verdict{}, err
	}
	message := fmt.Sprintf("observed slot %d does not exist: the repository's last slot is %d", *stated, state.Slot)
	return repostate.Verdict{Code: repostate.Invalid, Message: message}, nil
}
