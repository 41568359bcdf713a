package rawsocket

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectSockets(t *testing.T) (local, peer *net.TCPConn, stream Stream) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	local, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	peer, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), peer.Close() })
	return local, peer, NewStream(local)
}

func TestWriteLargerThanSocketBufferArrivesWhole(t *testing.T) {
	local, peer, stream := connectSockets(t)
	expected := bytes.Repeat([]byte("0123456"), 2<<20)
	go func() {
		defer local.Close()
		length, err := stream.Write(expected)
		assert.NoError(t, err)
		assert.Equal(t, len(expected), length)
	}()
	received, err := io.ReadAll(NewStream(peer))
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, received))
	assert.False(t, NewStream(peer).IsIdle())
}

func TestErrorsEqualThoseOfConnection(t *testing.T) {
	local, peer, stream := connectSockets(t)
	assert.True(t, stream.IsIdle())
	for _, step := range []struct {
		run      func() error
		expected error
	}{
		{func() error { return local.SetReadDeadline(time.Unix(0, 0)) }, os.ErrDeadlineExceeded},
		{func() error { _, _ = local.SetReadDeadline(time.Time{}), peer.SetLinger(0); return peer.Close() }, syscall.ECONNRESET},
		{local.Close, net.ErrClosed},
	} {
		require.NoError(t, step.run())
		_, err := stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, step.expected)
	}
}
