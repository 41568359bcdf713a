package faultproxy

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConnectionsOfOneClientShareItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bandwidth, connectionCount, chunkSize, chunkCount = 40e6, 10, 32_000, 125
		var links clientLinks
		faults, busy, other := &Faults{ClientBandwidth: bandwidth}, &storeRequest{client: "instance-0"}, &storeRequest{client: "instance-1"}
		measureDelay := func(transfer func()) time.Duration {
			start := time.Now()
			transfer()
			return time.Since(start)
		}
		var transfers sync.WaitGroup
		start := time.Now()
		for range connectionCount {
			transfers.Go(func() {
				output := links.startResponse(busy, chunkSize*chunkCount, faults)(io.Discard)
				for range chunkCount {
					_, _ = output.Write(make([]byte, chunkSize))
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		windowTime := getTransferTime(connectionWindow, bandwidth)
		assert.InDelta(t, connectionCount*windowTime, measureDelay(func() { links.startResponse(busy, 100, faults) }), float64(windowTime))
		assert.Zero(t, measureDelay(func() { links.startResponse(other, 100, faults) }))
		assert.Zero(t, measureDelay(func() { links.transferRequest(busy, faults) }))
		busy.body = make([]byte, 4e6)
		assert.InDelta(t, 100*time.Millisecond, measureDelay(func() { links.transferRequest(busy, faults) }), float64(linkSlack))
		transfers.Wait()
		assert.InDelta(t, time.Second, time.Since(start), float64(linkSlack))
	})
}

func TestLinkCarriesRequestsAndResponsesUnchanged(t *testing.T) {
	proxy := startFixture(t, Faults{ClientBandwidth: 40e6})
	body, start := strings.Repeat("0123456789", 100_000), time.Now()
	_, echoed := proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/key", body)
	require.Zero(t, strings.Compare(body, echoed))
	assert.GreaterOrEqual(t, time.Since(start), 2*(25*time.Millisecond-linkSlack))
}

func TestSlowClientHasTenTimesTheLatency(t *testing.T) {
	faults := Faults{Latency: NewUniformLatency(time.Millisecond, time.Millisecond), SlowClients: []string{"instance-1"}}
	assert.Equal(t, time.Millisecond, faults.drawLatency(&storeRequest{client: "instance-0"}))
	assert.Equal(t, 10*time.Millisecond, faults.drawLatency(&storeRequest{client: "instance-1"}))
}
