package ingest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnePushAtATimeHoldsLargeBuffers(t *testing.T) {
	semaphore := make(chan struct{}, 1)
	newGuard := func() *bufferGuard { return &bufferGuard{maxSize: 1 << 30, semaphore: semaphore} }
	canceled, cancel := context.WithCancel(t.Context())
	cancel()

	first, second := newGuard(), newGuard()
	require.NoError(t, first.admitBuffer(t.Context(), maxSharedBufferSize+1))
	require.NoError(t, first.admitBuffer(t.Context(), maxSharedBufferSize+1))
	require.NoError(t, second.admitBuffer(canceled, maxSharedBufferSize))
	require.ErrorIs(t, second.admitBuffer(canceled, maxSharedBufferSize+1), context.Canceled)
	second.releaseBuffers()
	require.Len(t, semaphore, 1)
	first.releaseBuffers()
	require.Empty(t, semaphore)
}
