package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// heartbeatInterval is below the interval of git's keepalives, which a balancer must tolerate.
const heartbeatInterval = 1800 * time.Millisecond

// openFeed returns the fresh state, and the position that text names: "now",
// an event ID, a slot, or "" for the creation of the current repository. A
// deleted or renamed repository keeps its feed, whose last event says so.
func (c *call) openFeed(text string) (after logevent.Position, state *repostate.State, err error) {
	if text != "" && text != "now" {
		if after, err = logevent.ParsePosition(text); err != nil {
			return after, nil, newBadRequest("%w", err)
		}
	}
	state, err = c.readFeedState(c.ctx)
	switch {
	case err != nil:
		return after, nil, err
	case state.Status == repostate.Absent:
		return after, nil, &repository.MissingError{Name: c.repo.Name}
	case text == "":
		after = logevent.GetEndOfSlot(0) // ReadPage skips the slots of former repositories.
	case text == "now":
		after = logevent.GetEndOfSlot(state.Slot)
	case after.Slot > state.Slot:
		return after, state, newBadRequest("position %s is past the newest slot, %d", after, state.Slot)
	}
	after, err = c.skipPurgedHistory(after, state)
	return after, state, err
}

// readFeedState returns a fresh state whose log holds the redirect if other reads already report a new name.
func (c *call) readFeedState(ctx context.Context) (*repostate.State, error) {
	state, err := c.repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return c.redirectFeedState(ctx, state)
}

// redirectFeedState is RedirectIfMoved. The feed of a read-only instance ends with the freeze until another one writes the redirect.
func (c *call) redirectFeedState(ctx context.Context, state *repostate.State) (*repostate.State, error) {
	if state.Status != repostate.Frozen || errors.Is(c.grant.Authorize(c.repo.Name, auth.ScopeWrite), auth.ErrReadOnly) {
		return state, nil
	}
	return c.repo.RedirectIfMoved(ctx, state)
}

func (c *call) getEventFilter() logevent.Filter {
	return logevent.Filter{Actor: c.query.Get("actor"), RefPattern: refname.Qualify(c.query.Get("ref"))}
}

func listEvents(c *call) error {
	request, err := c.parsePageRequest()
	if err != nil {
		return err
	}
	after, state, err := c.openFeed(c.query.Get("after"))
	if err != nil {
		return err
	}
	page, err := c.readEventPage(c.ctx, state, eventQuery{after: after, lastSlot: state.Slot, limit: request.limit})
	if err != nil {
		return err
	}
	c.writeEncoded(http.StatusOK, page.encoded.formatPage(c.getEventFilter().SelectEvents(page.Page)))()
	return nil
}

// streamEvents sends server-sent events until the client disconnects, its
// credential expires or is revoked, the server stops or the store fails. The client then
// resumes with Last-Event-ID, on any instance.
func streamEvents(c *call) error {
	after, state, err := c.openFeed(cmp.Or(c.request.Header.Get("Last-Event-ID"), c.query.Get("after")))
	if err != nil {
		return err
	}
	if err := c.repo.Account.AdmitStream(c.ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if !c.grant.ExpiresAt.IsZero() {
		defer time.AfterFunc(c.Authenticator.GetRemainingTime(c.grant.ExpiresAt), cancel).Stop()
	}
	c.response.Header().Set("Content-Type", "text/event-stream")
	c.response.Header().Set("X-Accel-Buffering", "no")
	if c.request.Method == http.MethodHead {
		return nil
	}
	stream := &eventStream{call: c, position: after}
	if err := stream.run(ctx, state); ctx.Err() == nil {
		c.abortOnError(err)
	}
	return nil
}

type eventStream struct {
	*call
	// mutex guards the response, the changes of position, and isEnded.
	mutex     sync.Mutex
	position  logevent.Position
	heartbeat *time.Timer
	isEnded   bool
}

// startHeartbeats sends one at once, and further ones from a timer, since a page may wait for the store or for memory.
func (s *eventStream) startHeartbeats() (stop func(), _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heartbeat = time.AfterFunc(heartbeatInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !s.isEnded {
			_ = s.sendHeartbeatLocked() // net/http cancels the request after a failed write.
		}
	})
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isEnded = true
		s.heartbeat.Stop()
	}, s.sendHeartbeatLocked()
}

func (s *eventStream) run(ctx context.Context, state *repostate.State) error {
	if err := s.confirmAccess(); err != nil {
		return err
	}
	stopHeartbeats, err := s.startHeartbeats()
	defer stopHeartbeats()
	if err != nil {
		return err
	}
	for {
		hasMore, err := s.sendNextPage(ctx, state)
		if err != nil {
			return err
		}
		if state, err = s.awaitNextState(ctx, state, hasMore); state == nil || err != nil {
			return err
		}
	}
}

// awaitNextState returns the state for the next page: state itself if that hasMore events, and otherwise
// that of the repository's next poll. It returns nil after an error, if the server is stopping, or if the state has outgrown the memory.
func (s *eventStream) awaitNextState(ctx context.Context, state *repostate.State, hasMore bool) (*repostate.State, error) {
	// Opening it again keeps the repository in memory, shared with other requests.
	previous := s.repo
	if s.repo = s.Repositories.Open(previous.Name); s.repo != previous {
		return s.readFeedState(ctx)
	}
	if isAdmitted := s.repo.Account.AdmitStream(ctx) == nil; !isAdmitted {
		return nil, nil
	}
	if hasMore {
		select {
		case <-s.Stopping:
			return nil, nil
		default:
			return state, nil
		}
	}
	poll := s.repo.Log.Poller.JoinPoll()
	select {
	case <-s.Stopping:
		return nil, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-poll.Done:
	}
	if poll.Err != nil {
		return nil, poll.Err
	}
	if poll.State.Slot < state.Slot { // The poll read the log before this stream did.
		return state, nil
	}
	return s.redirectFeedState(ctx, poll.State)
}

func (s *eventStream) sendNextPage(ctx context.Context, state *repostate.State) (hasMore bool, _ error) {
	defer s.reservation.Release()
	message, page, err := s.encodeNextPage(ctx, state)
	if err == nil {
		err = s.confirmAccess()
	}
	if err != nil {
		return false, err
	}
	s.reservation.Shrink(int64(len(message)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.position = page.Next; len(message) == 0 {
		return page.HasMore, nil
	}
	return page.HasMore, s.sendMessageLocked(message)
}

// encodeNextPage returns the page without its events, which take several times the memory of message.
func (s *eventStream) encodeNextPage(ctx context.Context, state *repostate.State) (message []byte, _ logevent.Page, _ error) {
	page, err := s.readEventPage(ctx, state, s.newStreamQuery(s.position, state))
	if err != nil {
		return nil, logevent.Page{}, err
	}
	message = page.encoded.formatMessage(s.getEventFilter().SelectEvents(page.Page).Events)
	page.Events = nil
	return message, page.Page, nil
}

// sendHeartbeatLocked sends an ID without data, which only updates the client's Last-Event-ID.
func (s *eventStream) sendHeartbeatLocked() error {
	return s.sendMessageLocked(fmt.Appendf(nil, "id: %s\n\n", s.position))
}

func (s *eventStream) sendMessageLocked(message []byte) error {
	s.heartbeat.Stop()
	defer s.heartbeat.Reset(heartbeatInterval)
	if len(message) > maxUnreservedPageSize {
		output, err := s.writeReserved(message)
		return cmp.Or(err, output.Flush(), output.Drain())
	}
	if _, err := s.response.Write(message); err != nil {
		return err
	}
	return http.NewResponseController(s.response).Flush()
}
