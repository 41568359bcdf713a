package sshserver

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
)

// channelListener accepts the connections that are sent to it.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return nil }

func TestOnlyConnectionsWithoutACommandAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, maxPendingCount = 200, 128
		server, _, _ := newRepositoryServer(t)
		listener := make(channelListener)
		server.options.MemoryLimit = 64 << 20
		ctx, stop := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- server.Serve(ctx, listener) }()
		accept := func(socket net.Conn) { listener <- socket }
		authenticated, unused, finished := connectClientTo(t, server, accept), connectClientTo(t, server, accept), connectClientTo(t, server, accept)
		startCommand(t, authenticated, "git-upload-pack")
		session, stdin, _ := startCommand(t, finished, "git-upload-pack")
		_, err := io.WriteString(stdin, "0000")
		require.NoError(t, errors.Join(err, session.Wait()))
		synctest.Wait()
		var closedCount atomic.Int64
		for range connectionCount {
			client, socket := net.Pipe()
			accept(socket)
			go func() {
				_, _ = io.Copy(io.Discard, client)
				closedCount.Add(1)
			}()
		}
		time.Sleep(server.options.HandshakeTimeout / 2)

		assert.EqualValues(t, connectionCount-maxPendingCount, closedCount.Load())
		for _, idle := range []*ssh.Client{unused, finished} {
			_, err = idle.NewSession()
			assert.Error(t, err)
			_ = idle.Close()
		}
		_, err = authenticated.NewSession()
		require.NoError(t, err)
		require.NoError(t, authenticated.Close())
		require.NoError(t, connectClientTo(t, server, accept).Close())
		stop()
		require.NoError(t, <-result)
	})
}
