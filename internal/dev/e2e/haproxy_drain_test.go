package e2e

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	mockAdvertisementPath  = "/acme/app/info/refs?service=git-receive-pack"
	largeAdvertisementSize = 1 << 20
)

// After its drain delay an instance closes its port, so its health checks fail.
func TestHAProxyLeavesALargeAdvertisementToADrainingInstance(t *testing.T) {
	t.Parallel()
	var isPortClosed atomic.Bool
	var failedCheckCount atomic.Int64
	markedDown := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, []http.Handler{http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.RequestURI() == mockAdvertisementPath:
			_, _ = response.Write(make([]byte, largeAdvertisementSize))
			select {
			case <-markedDown:
				_, _ = response.Write(make([]byte, largeAdvertisementSize))
			case <-request.Context().Done():
			}
		case isPortClosed.Load():
			if request.URL.Path == "/readyz" && failedCheckCount.Add(1) == 12 { // Three backends check it.
				close(markedDown)
			}
			panic(http.ErrAbortHandler)
		default:
			writeOK(response, request)
		}
	})}, "set-timeout server 5s", "set-timeout server 60s")
	response, err := http.Get(url + mockAdvertisementPath)
	require.NoError(t, err)
	defer response.Body.Close()
	isPortClosed.Store(true)
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, 2*largeAdvertisementSize, size)
}

func TestHAProxyRetriesALargeAdvertisementThatDoesNotStart(t *testing.T) {
	t.Parallel()
	var isPaused atomic.Bool
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		if isPaused.Swap(false) {
			<-request.Context().Done()
			panic(http.ErrAbortHandler)
		}
		_, _ = response.Write(make([]byte, largeAdvertisementSize))
	}))
	for _, pausesFirstAttempt := range []bool{false, true} {
		isPaused.Store(pausesFirstAttempt)
		response := sendHTTPRequest(t, "GET", url+mockAdvertisementPath, "", "")
		require.Equal(t, [2]int{http.StatusOK, largeAdvertisementSize}, [2]int{response.status, len(response.body)})
	}
}

func TestHAProxyRetriesALargeAdvertisementThatIsRefused(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int64
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, _ *http.Request) {
		if refusalCount.Add(-1) >= 0 {
			http.Error(response, "overloaded", http.StatusServiceUnavailable)
			return
		}
		_, _ = response.Write(make([]byte, largeAdvertisementSize))
	}))
	for _, count := range []int64{0, 3} {
		refusalCount.Store(count)
		require.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", url+mockAdvertisementPath, "", "").status)
	}
	refusalCount.Store(1000)
	response := sendHTTPRequest(t, "GET", url+mockAdvertisementPath, "", "")
	require.Equal(t, http.StatusServiceUnavailable, response.status)
	require.Contains(t, response.body, "overloaded")
}

// In a rolling restart of two instances, HAProxy can notice the drain of one before the start of the other.
func TestHAProxyUsesADrainingInstanceWhileNoOtherIsReady(t *testing.T) {
	t.Parallel()
	var isDraining atomic.Bool
	var drainingCheckCount atomic.Int64
	url := startHAProxyWithoutCheckTimeouts(t, []http.Handler{http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case isDraining.Load() && request.URL.Path == "/readyz":
			drainingCheckCount.Add(1)
			response.WriteHeader(http.StatusServiceUnavailable)
		case isDraining.Load() && request.URL.Path == "/storez":
			_, _ = io.WriteString(response, "draining")
		default:
			writeOK(response, request)
		}
	})})
	isDraining.Store(true)
	waitUntil(t, "HAProxy has seen the drain", func() bool { return drainingCheckCount.Load() >= 12 })
	assert.Equal(t, "ok", sendHTTPRequest(t, "GET", url+mockAdvertisementPath, "", "").body)
	for _, bodySize := range []int{1 << 10, 1 << 20} {
		assert.Equal(t, "ok", sendHTTPRequest(t, "POST", url+mockPushPath, "", strings.Repeat("x", bodySize)).body, "bodySize %d", bodySize)
	}
}
