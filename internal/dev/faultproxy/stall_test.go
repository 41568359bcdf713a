package faultproxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

func TestStallHoldsOneSequenceOfWrites(t *testing.T) {
	for expectedCount := range int64(3) {
		proxy := New("", Faults{})
		control := httptest.NewServer(proxy.NewControlHandler())
		t.Cleanup(control.Close)
		ctx, release := context.WithCancel(t.Context())
		reached, err := NewClient(control.URL).StartStall(ctx, Stall{Client: "a", KeySubstring: "app", StartPrefix: "uploads/", IgnoredContent: "ignored", AppliedCount: expectedCount})
		require.NoError(t, err)
		var appliedCount atomic.Int64
		sendWrite := func(client, key, body string) {
			request := &storeRequest{head: &httprelay.Head{Method: http.MethodPut}, client: client, key: key, body: []byte(body)}
			proxy.runWithStall(request, func() { appliedCount.Add(1) })
		}
		sendWrite("b", "uploads/app/1", "")
		sendWrite("a", "uploads/other/1", "")
		sendWrite("a", "log/app/1", "")
		sendWrite("a", "uploads/app/1", "ignored")
		appliedCount.Store(0)

		var writer sync.WaitGroup
		writer.Go(func() {
			for _, key := range []string{"uploads/app/2", "log/app/2", "log/app/3"} {
				sendWrite("a", key, "")
			}
		})
		<-reached
		require.Equal(t, expectedCount, appliedCount.Load())
		release()
		writer.Wait()
		require.EqualValues(t, 3, appliedCount.Load())
	}
}
