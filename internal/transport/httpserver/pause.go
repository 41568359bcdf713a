package httpserver

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/repository/commit"
)

// resumptionMargin is how long after a pause new input may still be the rest of a request that waited during it.
const resumptionMargin = 100 * time.Millisecond

const pushPathSuffix = "/" + receivePackService

// minConnectionAge is how long the kernel may run at the end of a pause before the process does.
const minConnectionAge = 2 * time.Second

// maxUnthrottledBodySize is the largest body that fits the initial receive window, and so has wholly arrived before the first read.
const maxUnthrottledBodySize = 32 << 10

// pauseBacklog records whether a connection had unread input at the end of a pause of the process.
type pauseBacklog struct {
	getLastInputTime func() time.Time
	// countSegments returns the number of the data segments that the connection has received. It may be nil.
	countSegments func() uint32
	// segmentCount is its result at the start of the previous request.
	segmentCount atomic.Uint32
	// connectedAt is zero unless the kernel established the connection during a pause. None of its requests arrived earlier.
	connectedAt time.Time
	// firstInputAt is nil, or the start of a connection that had input when it was accepted after a pause. Its first request takes it.
	firstInputAt atomic.Pointer[time.Time]
	// resumedAt is nil, or the end of that pause.
	resumedAt atomic.Pointer[time.Time]
}

// pauseBacklogKey leads from a request to its connection, for which net/http has no other way.
type pauseBacklogKey struct{}

// pauseTracker tells which requests may have waited during a pause of the process.
type pauseTracker struct {
	detector *pause.Detector
	// probeResumedAt is the end of the last pause in which git's probe waited. Git sends a
	// chunked push only after the response to that, possibly on another connection.
	probeResumedAt atomic.Value
}

// withPauseBacklog takes a socket that was just accepted, because a TLS handshake would renew the time of its last input.
func (t *pauseTracker) withPauseBacklog(ctx context.Context, socket net.Conn) context.Context {
	backlog := &pauseBacklog{getLastInputTime: func() time.Time { return getLastInputTime(socket) }}
	backlog.countSegments = func() uint32 { return countInputSegments(socket) }
	if pausedAt, resumedAt := t.detector.GetRecentInterval(); !pausedAt.IsZero() {
		backlog.detectWaitingInput(resumedAt)
		if hasReceivedInput(socket) {
			backlog.firstInputAt.Store(new(getConnectionTime(socket)))
		}
		// The handshake of a later connection may have waited for the end of the pause, as in a suspended virtual machine.
		if connectedAt := getConnectionTime(socket); connectedAt.Before(resumedAt.Add(-minConnectionAge)) {
			backlog.connectedAt = connectedAt
		}
	}
	return context.WithValue(ctx, pauseBacklogKey{}, backlog)
}

// detectWaitingInput reports whether this call or an earlier one found input that may precede resumedAt.
func (b *pauseBacklog) detectWaitingInput(resumedAt time.Time) bool {
	if b.getLastInputTime().Before(resumedAt.Add(resumptionMargin)) {
		b.resumedAt.Store(&resumedAt)
	}
	recorded := b.resumedAt.Load()
	return recorded != nil && recorded.Equal(resumedAt)
}

// isSingleSegment reports whether request, which has just begun, is all that its connection has received since the
// previous one began, and came in one segment. The last input is then also its first. Each request calls it once.
func (b *pauseBacklog) isSingleSegment(request *http.Request) bool {
	if b.countSegments == nil || request.ProtoMajor != 1 {
		return false
	}
	count := b.countSegments()
	return count-b.segmentCount.Swap(count) == 1
}

// getArrival returns the PausedAt and SentAt of a request that may have waited during a pause, or the
// ArrivedAt of one whose last input shows a shorter wait. Otherwise it returns the zero value.
func (t *pauseTracker) getArrival(request *http.Request) commit.Precondition {
	pausedAt := t.getPauseStart(request)
	arrival := commit.Precondition{PausedAt: pausedAt, SentAt: pausedAt}
	backlog, found := request.Context().Value(pauseBacklogKey{}).(*pauseBacklog)
	if !found {
		return arrival
	}
	isSingleSegment := backlog.isSingleSegment(request)
	if pausedAt.IsZero() && request.Method != http.MethodGet {
		if inputAt := backlog.getLastInputTime(); time.Since(inputAt) >= commit.MinStallDuration {
			arrival.ArrivedAt = inputAt
		}
	}
	// On a reused connection, the last input shows when the request was sent, unless it belongs to another
	// stream, to the rest of a large body, or to a push that followed its probe.
	sentAt := backlog.firstInputAt.Swap(nil)
	if pausedAt.IsZero() || request.ContentLength < 0 && strings.HasSuffix(request.URL.Path, pushPathSuffix) {
		return arrival
	}
	if sentAt == nil && request.ProtoMajor == 1 && request.ContentLength >= 0 && request.ContentLength <= maxUnthrottledBodySize {
		sentAt = new(backlog.getLastInputTime())
	}
	if sentAt != nil && sentAt.After(pausedAt) {
		arrival.SentAt = *sentAt
		_, resumedAt := t.detector.GetRecentInterval() // Input near its end may have waited in the network, as for a suspended virtual machine.
		if earliest := sentAt.Add(-pause.MaxStartError); isSingleSegment && earliest.After(pausedAt) && sentAt.Before(resumedAt.Add(-minConnectionAge)) {
			arrival.PausedAt = earliest
		}
	}
	return arrival
}

// getPauseStart returns the earliest arrival of a request that may have waited during a pause, and otherwise the zero time.
func (t *pauseTracker) getPauseStart(request *http.Request) time.Time {
	backlog, found := request.Context().Value(pauseBacklogKey{}).(*pauseBacklog)
	pausedAt, resumedAt := t.detector.GetRecentInterval()
	if !found || pausedAt.IsZero() {
		return pausedAt
	}
	hasWaited, isPush := backlog.detectWaitingInput(resumedAt), strings.HasSuffix(request.URL.Path, pushPathSuffix)
	if request.ProtoMajor == 1 { // The next request follows this response, whereas several HTTP/2 streams may have waited.
		backlog.resumedAt.Store(nil)
	}
	if hasWaited && isPush && isProbe(request) {
		t.probeResumedAt.Store(resumedAt)
	}
	switch connectedAt := backlog.connectedAt.Add(-pause.MaxStartError); {
	case isPush && request.ContentLength < 0 && t.probeResumedAt.Load() == any(resumedAt):
		return pausedAt
	case !hasWaited:
		return time.Time{}
	case connectedAt.After(pausedAt):
		return connectedAt
	default:
		return pausedAt
	}
}
