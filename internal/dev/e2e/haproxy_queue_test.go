package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// HAProxy does not see the close of a client while its push is queued. The instance must see it, or the push could undo a rollback.
func TestHAProxyForwardsTheCloseOfAQueuedPush(t *testing.T) {
	const bodySize = 330 << 10 // It exceeds HAProxy's buffer.
	arrivals, released := make(chan string, 4), make(chan struct{})
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			_, _ = io.Copy(io.Discard, request.Body)
			if request.URL.RawQuery == "abandoned" {
				<-request.Context().Done()
				return
			}
			arrivals <- request.URL.RawQuery
			<-released
		}
		_, _ = io.WriteString(response, "ok")
	})
	url := startHAProxyWithoutCheckTimeouts(t, []http.Handler{handler}, "sc1_conn_cur gt 500", "sc1_conn_cur gt 1", `" maxconn 500`, `" maxconn 1`)
	sendPush := func(name string) net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST /acme/web.git/git-receive-pack?%s HTTP/1.1\r\nHost: git\r\nContent-Length: %d\r\n\r\n%s", name, bodySize, strings.Repeat("x", bodySize))
		require.NoError(t, err)
		return connection
	}
	for _, name := range []string{"direct", "forwarded"} {
		sendPush(name)
		require.Equal(t, name, <-arrivals)
	}
	require.NoError(t, sendPush("abandoned").Close())
	sendPush("queued")
	time.Sleep(300 * time.Millisecond)
	assert.Empty(t, arrivals)

	close(released)
	select {
	case <-arrivals:
	case <-time.After(time.Minute):
		t.Fatal("the abandoned push still holds the only connection of the queue")
	}
}
