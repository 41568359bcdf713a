package s3store

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// A gateway that loses its state drops the packets of every established connection.
func TestTimeoutClosesTheConnectionsThatWereIdleBeforeIt(t *testing.T) {
	const connectionCount = 4
	type connectionNumberKey struct{}
	var acceptedCount, deadCount, droppedCount atomic.Int64
	var arrivals sync.WaitGroup
	server := httptest.NewUnstartedServer(withETag(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if deadCount.Load() == 0 {
			arrivals.Done()
			arrivals.Wait()
		} else if request.Context().Value(connectionNumberKey{}).(int64) <= deadCount.Load() {
			droppedCount.Add(1)
			<-t.Context().Done()
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionNumberKey{}, acceptedCount.Add(1))
	}
	server.Start()
	t.Cleanup(server.Close)
	store, err := newClient(t.Context(), getTestOptions(server.URL))
	require.NoError(t, err)
	requests := []func() error{
		func() error { return store.Create(t.Context(), "small", nil) },
		func() error { return store.Create(admission.WithPriority(t.Context(), admission.Low), "small", nil) },
		func() error { return store.Create(t.Context(), "large", make([]byte, maxBufferedBody+1)) },
	}
	sendConcurrently := func(count int) {
		var senders sync.WaitGroup
		for index := range count * len(requests) {
			senders.Go(func() { assert.NoError(t, requests[index%len(requests)]()) })
		}
		senders.Wait()
	}
	arrivals.Add(connectionCount * len(requests))
	sendConcurrently(connectionCount)
	deadCount.Store(acceptedCount.Load())

	store.congestion.detectedAt.Store(nil) // A loaded machine can answer late.
	store.stallTimeout = 100 * time.Millisecond
	require.ErrorIs(t, requests[0](), objstore.ErrTransient)
	store.stallTimeout = defaultStallTimeout
	sendConcurrently(1)
	assert.LessOrEqual(t, droppedCount.Load(), int64(1))
}
