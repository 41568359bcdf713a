package httpserver

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainWaitsForTheEndOfAnHTTP2ResponseThatTheKernelHolds(t *testing.T) {
	ctx, stopServer := context.WithCancel(t.Context())
	download := startSlowHTTP2Download(ctx, t, 40*time.Millisecond)
	stopServer()
	require.NoError(t, <-download.served)
	const maxReceiveBufferBytes = 64 << 10
	require.Greater(t, download.receivedBytes.Load(), int64(slowResponseSize-maxReceiveBufferBytes), "bytes that the client has when the process may exit")
	size, err := io.Copy(io.Discard, download.body)
	require.NoError(t, err)
	require.EqualValues(t, slowResponseSize, size)
}
