package httpserver

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/pause"
)

func TestOnlyRequestsThatWaitedDateFromThePause(t *testing.T) {
	for _, protocolVersion := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			detector, stopHeartbeats := pause.StartDetector(t.Context())
			stopHeartbeats()
			pausedAt := time.Now()
			time.Sleep(time.Minute)
			var inputAt time.Time
			pauses := &pauseTracker{detector: detector}
			sendRequest := func(backlog *pauseBacklog, sentAt time.Time) time.Time {
				request := httptest.NewRequestWithContext(context.WithValue(t.Context(), pauseBacklogKey{}, backlog), http.MethodPost, "/", nil)
				request.ProtoMajor, inputAt = protocolVersion, sentAt
				return pauses.getPauseStart(request)
			}
			getInputTime := func() time.Time { return inputAt }
			waiting, idle := &pauseBacklog{getLastInputTime: getInputTime}, &pauseBacklog{getLastInputTime: getInputTime}
			require.Equal(t, pausedAt, sendRequest(waiting, pausedAt.Add(time.Second)))
			time.Sleep(resumptionMargin)
			require.Zero(t, sendRequest(idle, time.Now()))
			require.Equal(t, protocolVersion == 1, sendRequest(waiting, time.Now()).IsZero())
		})
	}
}

func TestLastInputTimeDoesNotAdvanceWithARead(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Write([]byte("ab"))
	require.NoError(t, err)
	accepted, err := gatheringListener{listener}.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
	deadline := time.Now().Add(resumptionMargin)
	time.Sleep(10 * resumptionMargin)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
	require.WithinRange(t, getLastInputTime(accepted), deadline.Add(-time.Hour), deadline.Add(5*resumptionMargin))
}

func TestChunkedPushDatesFromThePauseOfItsProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector, stopHeartbeats := pause.StartDetector(t.Context())
		stopHeartbeats()
		pausedAt := time.Now()
		time.Sleep(time.Minute)
		detectedAt, _ := detector.GetRecentInterval()
		require.Equal(t, pausedAt, detectedAt)
		time.Sleep(resumptionMargin)
		pauses := &pauseTracker{detector: detector}
		sendPush := func(contentLength int64, sentAt time.Time) time.Time {
			backlog := &pauseBacklog{getLastInputTime: func() time.Time { return sentAt }}
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), pauseBacklogKey{}, backlog), http.MethodPost, "/acme/app/git-receive-pack", nil)
			request.ContentLength = contentLength
			return pauses.getPauseStart(request)
		}
		require.Zero(t, sendPush(-1, time.Now()))
		sendPush(4, pausedAt)
		require.Equal(t, pausedAt, sendPush(-1, time.Now()))
		require.Zero(t, sendPush(1000, time.Now()))
	})
}

func TestWaitingRequestDatesFromItsConnectionUnlessItFollowsAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector, stopHeartbeats := pause.StartDetector(t.Context())
		stopHeartbeats()
		pausedAt := time.Now()
		connectedAt := pausedAt.Add(30 * time.Second)
		time.Sleep(time.Minute)
		pauses := &pauseTracker{detector: detector}
		sendPush := func(contentLength int64) time.Time {
			backlog := &pauseBacklog{connectedAt: connectedAt, getLastInputTime: func() time.Time { return connectedAt }}
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), pauseBacklogKey{}, backlog), http.MethodPost, "/acme/app/git-receive-pack", nil)
			request.ContentLength = contentLength
			return pauses.getPauseStart(request)
		}
		require.Equal(t, connectedAt.Add(-pause.MaxStartError), sendPush(4))
		require.Equal(t, pausedAt, sendPush(-1))
	})
}

func TestConnectionTimePrecedesInputAndAccept(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	dialedAt := time.Now()
	time.Sleep(time.Second)
	_, err = client.Write([]byte("a"))
	require.NoError(t, err)
	accepted, err := gatheringListener{listener}.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	// A scheduling delay can only make the result earlier.
	require.WithinRange(t, getConnectionTime(accepted), dialedAt.Add(-time.Hour), dialedAt.Add(500*time.Millisecond))
}

func TestWaitingRequestWasSentAtItsLastInputIfThatIsItsOwn(t *testing.T) {
	const inputDelay, pauseDuration = 10 * time.Second, time.Minute
	for name, test := range map[string]struct {
		protocolVersion                            int
		contentLength                              int64
		firstInputDelay, inputDelay, expectedDelay time.Duration
	}{
		"small body":                       {1, 100, 0, inputDelay, inputDelay},
		"small body at the resumption":     {1, 100, 0, pauseDuration, pauseDuration},
		"large body that may be slow":      {1, 1 << 20, 0, inputDelay, 0},
		"large body that continued":        {1, 1 << 20, 0, pauseDuration, 0},
		"large body on a new connection":   {1, 1 << 20, inputDelay, pauseDuration, inputDelay},
		"push after a probe":               {1, -1, inputDelay, inputDelay, 0},
		"stream of a shared connection":    {2, 100, 0, inputDelay, 0},
		"first stream of a new connection": {2, 100, inputDelay, pauseDuration, inputDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			detector, stopHeartbeats := pause.StartDetector(t.Context())
			stopHeartbeats()
			pausedAt := time.Now()
			time.Sleep(pauseDuration)
			backlog := &pauseBacklog{getLastInputTime: func() time.Time { return pausedAt.Add(test.inputDelay) }}
			if test.firstInputDelay > 0 {
				backlog.firstInputAt.Store(new(pausedAt.Add(test.firstInputDelay)))
			}
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), pauseBacklogKey{}, backlog), http.MethodPost, "/acme/app/git-receive-pack", nil)
			request.ProtoMajor, request.ContentLength = test.protocolVersion, test.contentLength
			arrival := (&pauseTracker{detector: detector}).getArrival(request)
			require.Equal(t, pausedAt, arrival.PausedAt, name)
			require.Equal(t, pausedAt.Add(test.expectedDelay), arrival.SentAt, name)
		})
	}
}
