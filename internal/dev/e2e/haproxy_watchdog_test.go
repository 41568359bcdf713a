package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// holdingInstance answers its first fetch only once released is closed.
type holdingInstance struct {
	released           <-chan struct{}
	server             atomic.Pointer[http.Server]
	isPaused, isCutOff atomic.Bool
	// arrivals receives the instance for its first fetch, and nil for later ones.
	arrivals chan<- *holdingInstance
}

func (i *holdingInstance) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	switch {
	case request.Method == http.MethodPost && i.server.CompareAndSwap(nil, request.Context().Value(http.ServerContextKey).(*http.Server)):
		i.arrivals <- i
		<-i.released
	case request.Method == http.MethodPost:
		i.arrivals <- nil
	case i.isPaused.Load():
		<-i.released
	case request.URL.Path == "/storez" && i.isCutOff.Load():
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = io.WriteString(response, "ok")
}

// holdOneFetchPerInstance returns the client's connection of each instance's fetch.
func holdOneFetchPerInstance(t *testing.T, instances []*holdingInstance) map[*holdingInstance]net.Conn {
	arrivals := make(chan *holdingInstance, 1)
	var handlers []http.Handler
	for _, instance := range instances {
		instance.arrivals, handlers = arrivals, append(handlers, instance)
	}
	url := startHAProxyWithoutCheckTimeouts(t, handlers)
	connections := map[*holdingInstance]net.Conn{}
	for index := 0; len(connections) < len(instances); index++ {
		connection := dialServer(t, strings.TrimPrefix(url, "http://"))
		_, err := fmt.Fprintf(connection, "POST /acme/app-%d/git-upload-pack HTTP/1.1\r\nHost: git\r\nContent-Length: 0\r\n\r\n", index)
		require.NoError(t, err)
		if instance := <-arrivals; instance != nil {
			connections[instance] = connection
		}
	}
	return connections
}

func TestHAProxyEndsAFetchOnlyIfItsInstanceIsPaused(t *testing.T) {
	t.Parallel()
	for backend, isStoreDown := range map[string]bool{"connected": false, "ready": true} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			released := make(chan struct{})
			instances := make([]*holdingInstance, 4)
			for index := range instances {
				instances[index] = &holdingInstance{released: released}
				instances[index].isCutOff.Store(isStoreDown)
			}
			connections := holdOneFetchPerInstance(t, instances)
			paused, draining, cutOff := instances[0], instances[1], instances[2]
			go func() { _ = draining.server.Load().Shutdown(t.Context()) }() // It closes the port.
			cutOff.isCutOff.Store(true)
			time.Sleep(3 * time.Second) // Exceeds the interval of the checks, so that a wrong abort would precede the expected one.
			paused.isPaused.Store(true)

			require.NoError(t, connections[paused].SetReadDeadline(time.Now().Add(time.Minute)))
			_, err := connections[paused].Read(make([]byte, 1))
			close(released)
			assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			for _, instance := range instances[1:] {
				assert.Equal(t, http.StatusOK, readStatusAndClose(t, connections[instance]))
			}
		})
	}
}

// With its port closed, a paused instance looks like a draining one whose fetch is slow.
func TestHAProxyEndsAFetchWhoseDrainingInstanceIsPaused(t *testing.T) {
	t.Parallel()
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(1, func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodPost {
			_ = request.Context().Value(http.ServerContextKey).(*http.Server).Shutdown(t.Context()) // It waits for this request.
		}
		writeOK(response, request)
	}), "timeout server 90s", "timeout server 20s")
	var violation error
	if sendHTTPRequest(t, "POST", url+"/acme/app/git-upload-pack", "", "0000").status == http.StatusGatewayTimeout {
		violation = errors.New("the fetch ended only with the server timeout")
	}
	knownbug.ExpectFailure(t, violation, "only with the server timeout")
}

// Each check of a paused instance holds a connection of "watchdog" for 15 s.
func TestHAProxyChecksEveryInstanceWhileManyArePaused(t *testing.T) {
	t.Parallel()
	const instanceCount = 150
	var isPaused atomic.Bool
	var heldCheckCount atomic.Int64
	released := make(chan struct{})
	startHAProxyWithoutCheckTimeouts(t, slices.Repeat([]http.Handler{http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Host == "watchdog" && isPaused.Load() {
			heldCheckCount.Add(1)
			<-released
		}
		writeOK(response, request)
	})}, instanceCount), "timeout server 15s", "timeout server 1h", "timeout check 1m", "timeout check 1h", "inter 200ms", "inter 1m", "inter 500ms", "inter 1m")
	defer close(released)
	isPaused.Store(true)
	waitUntil(t, "every instance has a check", func() bool { return heldCheckCount.Load() == instanceCount })
}
