package sshserver

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDrainingConnectionAcceptsOnlyItsFirstSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, draining, closedAt := newTestServer(t), make(chan struct{}), make(chan time.Time, 1)
		client := connectClientTo(t, server, func(socket net.Conn) {
			server.serveConnection(t.Context(), socket, draining)
			closedAt <- time.Now()
		})
		close(draining)
		synctest.Wait()

		first, err := client.NewSession()
		require.NoError(t, err)
		_, err = client.NewSession()
		require.ErrorContains(t, err, "draining")
		time.Sleep(time.Minute)
		require.NoError(t, first.Setenv("GIT_PROTOCOL", "version=2"))
		require.NoError(t, first.Close())

		idleSince := time.Now()
		for range 20 {
			time.Sleep(drainingIdleTimeout * 3 / 10)
			_, err = client.NewSession()
			require.Error(t, err)
		}
		assert.Equal(t, drainingIdleTimeout, (<-closedAt).Sub(idleSince), "a rejected session must not restart the idle timeout")
	})
}
