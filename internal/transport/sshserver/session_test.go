package sshserver

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
)

const testIdleTimeout = 15 * time.Minute

// newTestServer returns a server that accepts every key.
func newTestServer(t *testing.T) *Server {
	key, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	server := New(Options{HostKey: key, HandshakeTimeout: time.Minute, IdleTimeout: testIdleTimeout, DrainTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	server.config.PublicKeyCallback = func(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		return &ssh.Permissions{ExtraData: map[any]any{clientKeyEntry{}: key}}, nil
	}
	return server
}

// connectClient returns an authenticated client of a server in memory.
func connectClient(t *testing.T) *ssh.Client {
	server := newTestServer(t)
	return connectClientTo(t, server, func(socket net.Conn) { server.serveConnection(t.Context(), socket, nil) })
}

func connectClientTo(t *testing.T, server *Server, accept func(net.Conn)) *ssh.Client {
	key := server.options.HostKey
	// Both sides write first, so a relay provides the buffer that net.Pipe lacks.
	clientSocket, clientRelay := net.Pipe()
	serverSocket, serverRelay := net.Pipe()
	for destination, source := range map[net.Conn]net.Conn{clientRelay: serverRelay, serverRelay: clientRelay} {
		go func() {
			defer destination.Close()
			_, _ = io.Copy(destination, source)
		}()
	}
	go accept(serverSocket)
	transport, channels, requests, err := ssh.NewClientConn(clientSocket, "", &ssh.ClientConfig{
		Auth: []ssh.AuthMethod{ssh.PublicKeys(key)}, HostKeyCallback: ssh.FixedHostKey(key.PublicKey()),
	})
	require.NoError(t, err)
	return ssh.NewClient(transport, channels, requests)
}

func TestIdleSessionClosesItsConnectionOnlyIfItIsTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectClient(t)
		older, err := client.NewSession()
		require.NoError(t, err)
		time.Sleep(testIdleTimeout - time.Minute)
		newer, err := client.NewSession()
		require.NoError(t, err)
		openedAt := time.Now()

		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, older.Setenv("GIT_PROTOCOL", "version=2"), io.EOF)
		require.NoError(t, newer.Setenv("GIT_PROTOCOL", "version=2"))

		require.Error(t, client.Wait())
		assert.Equal(t, testIdleTimeout, time.Since(openedAt))
	})
}
