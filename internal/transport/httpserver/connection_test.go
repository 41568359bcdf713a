package httpserver

import (
	"bufio"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatheredWritesArriveInOrderWithoutALaterWrite(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Minute)))
	accepted, err := gatheringListener{listener}.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	connection, buffered := accepted.(*gatheringConnection), bufio.NewWriterSize(accepted, httpBufferSize)
	var unread []byte
	for _, size := range []int{1, httpBufferSize, 3 * httpBufferSize, 5, 2 * httpBufferSize, httpBufferSize + 1} {
		data := make([]byte, size)
		_, _ = rand.Read(data)
		count, err := connection.writeGathered(buffered, data)
		require.NoError(t, err)
		require.Equal(t, size, count)

		unread = append(unread, data...)
		received := make([]byte, len(unread)-buffered.Buffered())
		_, err = io.ReadFull(client, received)
		require.NoError(t, err)
		require.Equal(t, unread[:len(received)], received)
		unread = unread[len(received):]
	}
}
