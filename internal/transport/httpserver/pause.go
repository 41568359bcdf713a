package httpserver

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/process/pause"
)

// resumptionMargin is how long after a pause new input may still be the rest of a request that waited during it.
const resumptionMargin = 100 * time.Millisecond

// minConnectionAge is how long the kernel may run at the end of a pause before the process does.
const minConnectionAge = 2 * time.Second

// pauseBacklog records whether a connection had unread input at the end of a pause of the process.
type pauseBacklog struct {
	getLastInputTime func() time.Time
	// connectedAt is zero unless the kernel established the connection during a pause. None of its requests arrived earlier.
	connectedAt time.Time
	// resumedAt is nil, or the end of that pause.
	resumedAt atomic.Pointer[time.Time]
}

type pauseBacklogKey struct{}

// withPauseBacklog takes a socket that was just accepted, because a TLS handshake would renew the time of its last input.
func withPauseBacklog(ctx context.Context, socket net.Conn) context.Context {
	backlog := &pauseBacklog{getLastInputTime: func() time.Time { return getLastInputTime(socket) }}
	if pausedAt, resumedAt := pause.GetRecentInterval(ctx); !pausedAt.IsZero() {
		backlog.detectWaitingInput(resumedAt)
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

// markPausedRequests makes pause.GetRecentStart report a pause only to the requests that may have waited during it.
func markPausedRequests(next http.Handler) http.Handler {
	// Git sends a chunked push only after the response to a probe, possibly on another connection.
	var probeResumedAt atomic.Value
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		backlog, found := ctx.Value(pauseBacklogKey{}).(*pauseBacklog)
		if pausedAt, resumedAt := pause.GetRecentInterval(ctx); found && !pausedAt.IsZero() {
			hasWaited, isPush := backlog.detectWaitingInput(resumedAt), strings.HasSuffix(request.URL.Path, "/git-receive-pack")
			if hasWaited && isPush && request.ContentLength == int64(len(pktline.FlushPacket)) {
				probeResumedAt.Store(resumedAt)
			}
			if mayFollowProbe := isPush && request.ContentLength < 0 && probeResumedAt.Load() == any(resumedAt); !hasWaited && !mayFollowProbe {
				pausedAt = time.Time{}
			} else if connectedAt := backlog.connectedAt.Add(-pause.MaxStartError); !mayFollowProbe && connectedAt.After(pausedAt) {
				pausedAt = connectedAt
			}
			if request.ProtoMajor == 1 { // The next request follows this response, whereas several HTTP/2 streams may have waited.
				backlog.resumedAt.Store(nil)
			}
			request = request.WithContext(pause.WithStart(ctx, pausedAt))
		}
		next.ServeHTTP(response, request)
	})
}
