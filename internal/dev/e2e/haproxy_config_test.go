package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/deploy"
)

const mockPushPath = "/acme/app/git-receive-pack"

// startHAProxyWithoutCheckTimeouts keeps the load of the machine from failing a health check.
func startHAProxyWithoutCheckTimeouts(t *testing.T, handlers []http.Handler, replacements ...string) (url string) {
	return startHAProxyWithHandlers(t, handlers, removeCheckTimeouts(replacements...)...)
}

func removeCheckTimeouts(replacements ...string) []string {
	return append(replacements, "timeout check 550ms", "", "timeout connect 500ms", "timeout connect 60s\ntimeout check 60s")
}

// newHealthyHandlers returns count instances that pass every health check, and give the other requests to serve.
func newHealthyHandlers(count int, serve http.HandlerFunc) []http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", writeOK)
	mux.HandleFunc("/storez", writeOK)
	mux.HandleFunc("/", serve)
	return slices.Repeat([]http.Handler{mux}, count)
}

func writeOK(response http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	_, _ = io.WriteString(response, "ok")
}

func writePushHeader(t *testing.T, connection net.Conn, bodySize int) {
	_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: git\r\nContent-Length: %d\r\n\r\n", mockPushPath, bodySize)
	require.NoError(t, err)
}

func readStatusAndClose(t *testing.T, connection net.Conn) int {
	defer connection.Close()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestHAProxyForwardsResponsesAboveItsBufferSize(t *testing.T) {
	t.Parallel()
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.URL.RawQuery)
		response.Header().Set("Content-Length", request.URL.RawQuery)
		_, _ = response.Write(make([]byte, size))
	}))
	for size := 280 << 10; size <= 310<<10; size += 500 {
		for method, path := range map[string]string{"GET": "/acme/app/info/refs", "POST": mockPushPath} {
			response := sendHTTPRequest(t, method, fmt.Sprint(url, path, "?", size), "", "")
			require.Equal(t, [2]int{http.StatusOK, size}, [2]int{response.status, len(response.body)})
		}
	}
}

func TestHAProxyForwardsTheCloseOfAClientAndDoesNotRetry(t *testing.T) {
	t.Parallel()
	for _, bodySize := range []int{1 << 10, 300 << 10} {
		t.Run(strconv.Itoa(bodySize), func(t *testing.T) {
			t.Parallel()
			var receivedCount, canceledCount atomic.Int64
			url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				receivedCount.Add(1)
				<-request.Context().Done()
				canceledCount.Add(1)
				panic(http.ErrAbortHandler)
			}), "timeout server 90s", "timeout server 1h")
			connection := dialServer(t, strings.TrimPrefix(url, "http://"))
			writePushHeader(t, connection, bodySize)
			_, err := connection.Write(make([]byte, bodySize))
			require.NoError(t, err)
			waitUntil(t, "an instance has the push", func() bool { return receivedCount.Load() > 0 })
			require.NoError(t, connection.Close())
			waitUntil(t, "the instance cancels the push", func() bool { return canceledCount.Load() > 0 })
			assert.Never(t, func() bool { return receivedCount.Load() > 1 }, 2*time.Second, 10*time.Millisecond)
		})
	}
}

func TestHAProxyRetriesAPushWhenHalfOfTheInstancesFail(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		failedCount int
		staysReady  bool
	}{"one of two paused": {1, false}, "two of four paused": {2, false}, "one of two cut off": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasFailed atomic.Bool
			var failing http.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				switch isReadinessCheck := request.URL.Path == "/readyz"; {
				case !hasFailed.Load(), isReadinessCheck && fault.staysReady:
					writeOK(response, request)
					return
				case isReadinessCheck:
					time.Sleep(500 * time.Millisecond)
				case request.URL.Path == mockPushPath:
					<-t.Context().Done()
				}
				panic(http.ErrAbortHandler)
			})
			url := startHAProxyWithoutCheckTimeouts(t, append(slices.Repeat([]http.Handler{failing}, fault.failedCount), newHealthyHandlers(fault.failedCount, writeOK)...))
			hasFailed.Store(true)
			connections := make([]net.Conn, 60)
			for index := range connections {
				connections[index] = dialServer(t, strings.TrimPrefix(url, "http://"))
				writePushHeader(t, connections[index], 0)
				time.Sleep(20 * time.Millisecond)
			}
			for _, connection := range connections {
				require.Equal(t, http.StatusOK, readStatusAndClose(t, connection))
			}
		})
	}
}

func TestHAProxyLimitsOnlyTheTimeForTheHeaderOfASmallPush(t *testing.T) {
	t.Parallel()
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, writeOK))
	connection := dialServer(t, strings.TrimPrefix(url, "http://"))
	const bodySize = 33 // One byte per second exceeds "timeout http-request".
	writePushHeader(t, connection, bodySize)
	for range bodySize {
		time.Sleep(time.Second)
		_, err := connection.Write([]byte{0})
		require.NoError(t, err)
	}
	assert.Equal(t, http.StatusOK, readStatusAndClose(t, connection))
}

func TestHAProxyQueuesClientsAboveItsConnectionLimit(t *testing.T) {
	t.Parallel()
	const scaleDivisor = 20
	var replacements []string
	for _, match := range regexp.MustCompile(`maxconn (\d+)`).FindAllStringSubmatch(deploy.HAProxyConfig, -1) {
		limit, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		replacements = append(replacements, match[0], fmt.Sprint("maxconn ", limit/scaleDivisor))
	}
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, writeOK), replacements...)
	connections := make([]net.Conn, 10_000/scaleDivisor)
	for index := range connections {
		connections[index] = dialServer(t, strings.TrimPrefix(url, "http://"))
	}
	var clients sync.WaitGroup
	for _, connection := range connections {
		writePushHeader(t, connection, 0)
		clients.Go(func() { assert.Equal(t, http.StatusOK, readStatusAndClose(t, connection)) })
	}
	clients.Wait()
}

func TestHAProxyDeniesPrivatePaths(t *testing.T) {
	t.Parallel()
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, writeOK))
	for _, path := range []string{"/metrics", "/storez/", "/debug/pprof", "/debug/pprof/", "/debug/pprof/heap", "/debug/%70prof/profile?seconds=1"} {
		assert.Equal(t, http.StatusForbidden, sendHTTPRequest(t, "GET", url+path, "", "").status, path)
	}
	for _, path := range []string{"/debug/pprof/info/refs", "/debug/pprof/git-upload-pack"} { // The repository debug/pprof.
		assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", url+path, "", "").status, path)
	}
}
