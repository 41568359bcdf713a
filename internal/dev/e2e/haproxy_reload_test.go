package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// startHeldPost sends a POST to path, and returns once the only instance has it. The instance answers it only after released is closed, and any copy at once.
// While it holds the POST, it also answers no check of "watchdog".
func startHeldPost(t *testing.T, path string, released <-chan struct{}, replacements ...string) (net.Conn, *exec.Cmd) {
	var hasArrived atomic.Bool
	url, haproxy := startHAProxyProcess(t, []http.Handler{http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && !hasArrived.Swap(true) || request.Host == "watchdog" && hasArrived.Load() {
			<-released
		}
		writeOK(response, request)
	})}, removeCheckTimeouts(replacements...)...)
	connection := dialServer(t, strings.TrimPrefix(url, "http://"))
	_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: git\r\nContent-Length: 0\r\n\r\n", path)
	require.NoError(t, err)
	waitUntil(t, "the instance has the POST", hasArrived.Load)
	return connection, haproxy
}

// The instance passes the checks that abort an attempt, which has the same effect as their absence in the old process of a reload.
func TestHAProxyRetriesASilentPushWithoutAFailedCheck(t *testing.T) {
	t.Parallel()
	connection, _ := startHeldPost(t, mockPushPath, t.Context().Done(), "set-timeout server 17s", "set-timeout server 2s", "timeout server 90s", "timeout server 12s")
	assert.Equal(t, http.StatusOK, readStatusAndClose(t, connection))
}

// A reload sends SIGUSR1 to the old process, which then finishes its requests without health checks.
func TestHAProxyEndsAFetchWhoseInstanceIsPausedAfterAReload(t *testing.T) {
	t.Parallel()
	connection, haproxy := startHeldPost(t, "/acme/app/git-upload-pack", t.Context().Done(), "timeout server 15s", "timeout server 4s", "timeout server 90s", "timeout server 10s")
	require.NoError(t, haproxy.Process.Signal(syscall.SIGUSR1))
	var violation error
	if readStatusAndClose(t, connection) == http.StatusGatewayTimeout {
		violation = errors.New("the fetch ended only with the server timeout")
	}
	knownbug.ExpectIntermittentFailure(t, violation, "only with the server timeout") // Under load, the watchdog may precede the signal.
}

// The failure depends on the version of HAProxy.
func TestHAProxyFinishesItsRequestsWhenANewProcessReplacesIt(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	connection, haproxy := startHeldPost(t, "/acme/app/git-upload-pack", released, "timeout server 15s", "timeout server 1h")
	time.AfterFunc(3*time.Second, func() { close(released) })
	replacement := exec.CommandContext(t.Context(), haproxy.Path, "-f", "haproxy.cfg", "-sf", strconv.Itoa(haproxy.Process.Pid))
	replacement.Dir = haproxy.Dir
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() }) // The end of the test's context has killed it.
	_, violation := connection.Read(make([]byte, 1))
	knownbug.ExpectIntermittentFailure(t, violation, "EOF|connection reset")
}
