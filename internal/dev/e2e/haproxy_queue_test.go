package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHAProxyQueuesThePushesThatAnInstanceWouldRefuse(t *testing.T) {
	t.Parallel()
	const maxForwardedCount = 1000
	var receivedCount atomic.Int64
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(1, func(response http.ResponseWriter, request *http.Request) {
		receivedCount.Add(1)
		writeOK(response, request)
	}))
	connections := make([]net.Conn, maxForwardedCount+100)
	for index := range connections {
		connections[index] = dialServer(t, strings.TrimPrefix(url, "http://"))
		_, err := fmt.Fprintf(connections[index], "POST %s HTTP/1.1\r\nHost: git\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nPACK\r\n", mockPushPath)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return receivedCount.Load() >= int64(min(index+1, maxForwardedCount)) }, time.Minute, time.Millisecond)
	}
	assert.Never(t, func() bool { return receivedCount.Load() > maxForwardedCount }, time.Second, 10*time.Millisecond)
	assert.Equal(t, "ok", sendHTTPRequest(t, "POST", url+"/acme/other/git-receive-pack", "", strings.Repeat("x", 300<<10)).body)
	assert.Equal(t, "ok", sendHTTPRequest(t, "POST", url+mockPushPath, "", "small push").body)
	for _, connection := range connections {
		_, err := fmt.Fprint(connection, "0\r\n\r\n")
		require.NoError(t, err)
	}
	for _, connection := range connections {
		require.Equal(t, http.StatusOK, readStatusAndClose(t, connection))
	}
}
