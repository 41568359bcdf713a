package httpserver

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/pause"
)

// Linux wakes a blocked writer only after the client has accepted a third of this queue, which must take less than one idle timeout.
func TestKernelQueuesFewUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.(*net.TCPConn).SetReadBuffer(32<<10))
	accepted, err := (&Server{options: Options{MemoryLimit: testMemoryLimit}}).limitConnections(gatheringListener{listener}).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	detector, stopDetector := pause.StartDetector(t.Context())
	defer stopDetector()
	withConnection(t.Context(), accepted, &pauseTracker{detector: detector})
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))

	queuedBytes, err := accepted.Write(make([]byte, 16<<20))

	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, queuedBytes, 3*maxWriteSize)
}
