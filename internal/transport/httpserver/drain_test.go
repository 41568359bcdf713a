package httpserver

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainWaitsForTheFirstRequestOfAnAcceptedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, stop := startServer(t, nil)
		go func() { _ = stop() }()
		time.Sleep(1900 * time.Millisecond)
		connection, err := client.Transport.(*http.Transport).DialContext(t.Context(), "", "")
		require.NoError(t, err)
		defer connection.Close()
		time.Sleep(900 * time.Millisecond) // This is after the drain delay, and within the header timeout.
		_, err = io.WriteString(connection, "GET /livez HTTP/1.1\r\nHost: server\r\n\r\n")
		require.NoError(t, err)
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Contains(t, string(response), "200 OK")
		require.NoError(t, stop())
	})
}
