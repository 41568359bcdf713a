package httpserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/process/pause"
	"github.com/veltrane/packlog/internal/repository/commit"
)

// getArrivalAfterPause returns the arrival of a small request on a reused connection, and the start of the pause. Its last segment came inputDelay after that.
func getArrivalAfterPause(t *testing.T, pauseDuration, inputDelay time.Duration, segmentCount uint32) (_ commit.Precondition, pausedAt time.Time) {
	detector, stopHeartbeats := pause.StartDetector(t.Context())
	stopHeartbeats()
	pausedAt = time.Now()
	time.Sleep(pauseDuration)
	const earlierSegmentCount = 5
	backlog := &pauseBacklog{
		getLastInputTime: func() time.Time { return pausedAt.Add(inputDelay) }, countSegments: func() uint32 { return earlierSegmentCount + segmentCount },
	}
	backlog.segmentCount.Store(earlierSegmentCount)
	request := httptest.NewRequestWithContext(context.WithValue(t.Context(), pauseBacklogKey{}, backlog), http.MethodPost, "/acme/app/git-receive-pack", nil)
	request.ContentLength = 100
	return (&pauseTracker{detector: detector}).getArrival(request), pausedAt
}

func TestRequestOfAnUndetectedPauseDatesFromItsLastInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arrival, pausedAt := getArrivalAfterPause(t, 2500*time.Millisecond, time.Second, 1)
		assert.Equal(t, commit.Precondition{ArrivedAt: pausedAt.Add(time.Second)}, arrival)
		arrival, _ = getArrivalAfterPause(t, 2500*time.Millisecond, 2400*time.Millisecond, 1)
		assert.Zero(t, arrival)
	})
}

func TestRequestInOneSegmentDidNotArriveBeforeIt(t *testing.T) {
	const inputDelay, pauseDuration = 10 * time.Second, time.Minute
	synctest.Test(t, func(t *testing.T) {
		arrival, pausedAt := getArrivalAfterPause(t, pauseDuration, inputDelay, 1)
		assert.Equal(t, pausedAt.Add(inputDelay-pause.MaxStartError), arrival.PausedAt)
		arrival, pausedAt = getArrivalAfterPause(t, pauseDuration, inputDelay, 2)
		assert.Equal(t, pausedAt, arrival.PausedAt, "two segments")
		arrival, pausedAt = getArrivalAfterPause(t, pauseDuration, pauseDuration, 1)
		assert.Equal(t, pausedAt, arrival.PausedAt, "input at the resumption")
	})
}

// The header is the first of the two segments. See journal/bugs/paused-slow-upload-reaches-next-repository.md.
func TestSlowSmallBodyOnAReusedConnectionDatesFromItsHeader(t *testing.T) {
	const headerDelay, bodyDelay = 2 * time.Second, 10 * time.Second
	var violation error
	synctest.Test(t, func(t *testing.T) {
		if arrival, pausedAt := getArrivalAfterPause(t, time.Minute, bodyDelay, 2); arrival.SentAt.Sub(pausedAt) > headerDelay {
			violation = fmt.Errorf("the request is dated %s after its header", arrival.SentAt.Sub(pausedAt)-headerDelay)
		}
	})
	knownbug.ExpectFailure(t, violation, "^the request is dated 8s after")
}

func TestInputSegmentCountFollowsTheWritesOfTheClient(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := gatheringListener{listener}.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for range 2 {
		earlierCount := countInputSegments(accepted)
		_, err = client.Write([]byte("a"))
		require.NoError(t, err)
		_, err = accepted.Read(make([]byte, 1))
		require.NoError(t, err)
		assert.Greater(t, countInputSegments(accepted), earlierCount) // A retransmission counts too.
	}
}
