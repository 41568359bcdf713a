package connlimit

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInputWithoutPayloadBlocksNoConnection(t *testing.T) {
	for hasReader, expectedDelay := range map[bool]time.Duration{false: backlogTimeout, true: starvedReaderTimeout} {
		synctest.Test(t, func(t *testing.T) {
			client, socket := net.Pipe()
			connection := &Connection{Conn: socket, listener: &Listener{}}
			connection.lifetime, connection.cancel = context.WithCancelCause(t.Context())
			connection.LimitBacklog()
			stream, _ := io.Pipe()
			defer stream.Close()
			if hasReader {
				go func() { _, _ = connection.ReadPayload(stream, make([]byte, 1)) }()
			}
			go func() { _, _ = client.Write(make([]byte, 4*minLimitedBacklog)) }()
			synctest.Wait()
			startedAt := time.Now()

			for range 2 {
				_, err := io.ReadFull(connection, make([]byte, 2*minLimitedBacklog))
				require.NoError(t, err)
			}

			assert.Equal(t, expectedDelay, time.Since(startedAt))
			require.NoError(t, connection.Close())
			assert.Zero(t, connection.listener.backlogBytes.Load())
		})
	}
}
