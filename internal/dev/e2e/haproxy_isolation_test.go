package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

func TestHAProxyServesOtherRepositoriesWhileSomeHoldTheirRequests(t *testing.T) {
	t.Parallel()
	const connectionLimit, heldRepositoryCount = 40, 3
	var heldCount atomic.Int64
	released := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/acme/held-") {
			heldCount.Add(1)
			<-released
		}
		writeOK(response, request)
	}), scaleConnectionLimits(connectionLimit)...)
	defer close(released)
	for index := range heldRepositoryCount {
		previousCount := heldCount.Load()
		for range connectionLimit {
			_, err := fmt.Fprintf(dialServer(t, strings.TrimPrefix(url, "http://")), "GET /acme/held-%d.git/info/refs HTTP/1.1\r\nHost: git\r\n\r\n", index)
			require.NoError(t, err)
		}
		waitUntil(t, "an instance has a request of the next repository", func() bool { return heldCount.Load() > previousCount })
	}
	assert.Equal(t, "ok", sendHTTPRequest(t, "GET", url+"/acme/app.git/info/refs", "", "").body)
	assert.Equal(t, "ok", sendHTTPRequest(t, "POST", url+mockPushPath, "", "push").body)
}

// scaleConnectionLimits returns the replacements that give the backend "retrying" connectionLimit shared connections and as many reserved ones, "overflow" 2, and "spare" none.
func scaleConnectionLimits(connectionLimit int) []string {
	return []string{
		"1400", fmt.Sprint(connectionLimit), "1480", fmt.Sprint(2 * connectionLimit), "gt 700", fmt.Sprint("gt ", connectionLimit/2),
		"maxconn 600", "maxconn 2", "lt 600", "lt 2", "lt 7300", "lt 0", "le 600", "le 0",
	}
}

func TestHAProxyServesAnotherRepositoryAfterSeveralHaveUsedTheSharedConnections(t *testing.T) {
	t.Parallel()
	const connectionLimit, heldRepositoryCount = 40, 8
	released := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/acme/held-") {
			<-released
		}
		writeOK(response, request)
	}), append(scaleConnectionLimits(connectionLimit), "timeout queue 90s", "timeout queue 10s")...)
	defer close(released)
	for index := range heldRepositoryCount {
		for range connectionLimit {
			_, err := fmt.Fprintf(dialServer(t, strings.TrimPrefix(url, "http://")), "GET /acme/held-%d.git/info/refs HTTP/1.1\r\nHost: git\r\n\r\n", index)
			require.NoError(t, err)
		}
		require.Equal(t, "ok", sendHTTPRequest(t, "GET", url+"/acme/app.git/info/refs", "", "").body, "after %d held repositories", index+1)
	}
}

func TestHAProxyForwardsABurstBesideARepositoryThatFillsTheOverflow(t *testing.T) {
	t.Parallel()
	const connectionLimit, burstSize = 40, 16
	var heldCount atomic.Int64
	released := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(http.ResponseWriter, *http.Request) {
		heldCount.Add(1)
		<-released
	}), scaleConnectionLimits(connectionLimit)...)
	defer close(released)
	sendRequests := func(repository string, count int, expectedHeldCount int64) {
		for range count {
			_, err := fmt.Fprintf(dialServer(t, strings.TrimPrefix(url, "http://")), "GET /%s.git/info/refs HTTP/1.1\r\nHost: git\r\n\r\n", repository)
			require.NoError(t, err)
		}
		waitUntil(t, "the instances have the requests of "+repository, func() bool { return heldCount.Load() >= expectedHeldCount })
	}
	for index := range int64(connectionLimit/2 + 2) { // One at a time, so that each sees the counts of the earlier ones.
		sendRequests("acme/throttled", 1, index+1)
	}
	sendRequests("acme/burst", burstSize, heldCount.Load()+burstSize)
}

// A slow store fails a check of every idle instance that gets a request.
func TestHAProxyDoesNotAbortTheLastAttempt(t *testing.T) {
	t.Parallel()
	const retryCount = 10
	var instances mockInstances
	for range retryCount {
		instances.attempts = append(instances.attempts, func(http.ResponseWriter, *http.Request, func()) { panic(http.ErrAbortHandler) })
	}
	instances.attempts = append(instances.attempts, func(response http.ResponseWriter, request *http.Request, _ func()) {
		instances.failingAddress.Store(getInstanceAddress(request))
		assert.Eventually(t, func() bool { return instances.failingAddress.Load() == "" }, time.Minute, 10*time.Millisecond)
		ctxtime.Sleep(request.Context(), time.Second)
		_, _ = io.WriteString(response, "ok")
	})
	assert.Equal(t, "ok", sendHTTPRequest(t, "POST", startHAProxyWithoutCheckTimeouts(t, slices.Repeat([]http.Handler{&instances}, 20))+mockPushPath, "", "push").body)
}

// libgit2 sends every push with chunked encoding.
func TestHAProxyRetriesAChunkedPushOnlyUpToTheSizeLimit(t *testing.T) {
	t.Parallel()
	for bodySize, expectedAttemptCount := range map[int]int{100: 2, 256 << 10: 2, 256<<10 + 1: 1, 4 << 20: 1} {
		t.Run(fmt.Sprint(bodySize), func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Int64
			url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
				size, _ := io.Copy(io.Discard, request.Body)
				assert.EqualValues(t, bodySize, size)
				if attemptCount.Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
				writeOK(response, request)
			}))
			connection := dialServer(t, strings.TrimPrefix(url, "http://"))
			_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: git\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n", mockPushPath)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
			_, err = fmt.Fprintf(connection, "%x\r\n%s\r\n0\r\n\r\n", bodySize-1, strings.Repeat("x", bodySize-1))
			require.NoError(t, err)
			assert.Equal(t, expectedAttemptCount > 1, readStatusAndClose(t, connection) == http.StatusOK)
			assert.EqualValues(t, expectedAttemptCount, attemptCount.Load())
		})
	}
}

// sendAdvertisementRequests opens requestCount connections for each of the repositories NAMESPACE/0 to NAMESPACE/repositoryCount-1.
func sendAdvertisementRequests(t *testing.T, url, namespace string, repositoryCount, requestCount int) {
	for index := range repositoryCount * requestCount {
		_, err := fmt.Fprintf(dialServer(t, strings.TrimPrefix(url, "http://")), "GET /%s/%d.git/info/refs HTTP/1.1\r\nHost: git\r\n\r\n", namespace, index/requestCount)
		require.NoError(t, err)
	}
}

// It uses the shipped connection limits. The instances answer no request.
func TestHAProxyForwardsRequestsBesideHundredsOfStalledRepositories(t *testing.T) {
	t.Parallel()
	var heldCount, otherCount atomic.Int64
	released := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(_ http.ResponseWriter, request *http.Request) {
		if heldCount.Add(1); !strings.HasPrefix(request.URL.Path, "/stalled/") {
			otherCount.Add(1)
		}
		<-released
	}), "timeout server 90s", "timeout server 1h", "timeout queue 90s", "timeout queue 1h")
	defer close(released)
	sendAdvertisementRequests(t, url, "stalled", 140, 10)
	waitUntil(t, `"retrying" has no shared connection left`, func() bool { return heldCount.Load() == 1400 })
	time.Sleep(4 * time.Second) // Two periods of conn_rate.
	sendAdvertisementRequests(t, url, "stalled", 140, 7)
	waitUntil(t, `"overflow" is nearly full`, func() bool { return heldCount.Load() >= 1900 })

	sendAdvertisementRequests(t, url, "small", 100, 2)
	waitUntil(t, "the instances have both requests of each further repository", func() bool { return otherCount.Load() == 200 })
	sendAdvertisementRequests(t, url, "burst", 1, 200)
	waitUntil(t, "the instances have every request of the burst", func() bool { return otherCount.Load() == 400 })
}

// Requests that have only just arrived do not show that their repository is stalled.
func TestHAProxyForwardsABurstBesideRepositoriesThatStallAtOnce(t *testing.T) {
	t.Parallel()
	const connectionLimit, burstSize = 40, 8
	var burstCount atomic.Int64
	released := make(chan struct{})
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(_ http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/burst/") {
			burstCount.Add(1)
		}
		<-released
	}), append([]string{"le 600", "le 20"}, scaleConnectionLimits(connectionLimit)...)...)
	defer close(released)
	sendAdvertisementRequests(t, url, "stalled", 8, connectionLimit)
	time.Sleep(time.Second)
	sendAdvertisementRequests(t, url, "burst", 1, burstSize)
	time.Sleep(2 * time.Second)
	var violation error
	if count := burstCount.Load(); count < burstSize {
		violation = fmt.Errorf("the instances have %d of %d requests", count, burstSize)
	}
	knownbug.ExpectIntermittentFailure(t, violation, "the instances have")
}
