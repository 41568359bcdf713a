package httpserver

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ConnectInMemory runs server until ctx ends, and returns a connection on which synctest's clock governs deadlines.
func ConnectInMemory(ctx context.Context, t *testing.T, server *Server) net.Conn {
	server.options.HeaderTimeout, server.options.IdleTimeout, server.options.DrainTimeout = time.Second, testIdleTimeout, time.Hour
	listener, result := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}, make(chan error, 1)
	go func() { result <- server.Serve(ctx, listener) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	connection, err := listener.dial(ctx, "", "")
	require.NoError(t, err)
	return connection
}
