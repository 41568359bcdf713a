package faultproxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fixture is a proxy in front of a store that echoes each request's body.
type fixture struct {
	*Client
	url         string
	effectCount atomic.Int64
}

func startFixture(t *testing.T, faults Faults) *fixture {
	f := &fixture{}
	store := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		f.effectCount.Add(1)
		_, _ = response.Write(body)
	}))
	t.Cleanup(store.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := New(store.Listener.Addr().String(), Faults{})
	go proxy.Serve(t.Context(), listener)
	control := httptest.NewServer(proxy.NewControlHandler())
	t.Cleanup(control.Close)
	f.Client, f.url = NewClient(control.URL+StatsPath), "http://"+listener.Addr().String()
	require.NoError(t, f.SetFaults(t.Context(), faults))
	return f
}

// sendRequest returns status 0 if no response arrives.
func (f *fixture) sendRequest(ctx context.Context, method, target, body string) (status int, responseBody string) {
	request, _ := http.NewRequestWithContext(ctx, method, f.url+target, strings.NewReader(body))
	request.Header = http.Header{"If-None-Match": {"*"}, "User-Agent": {"packlog app/instance-1"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func (f *fixture) getStats(t *testing.T) Stats {
	stats, err := f.GetStats(t.Context())
	require.NoError(t, err)
	return stats
}

func TestFaultsWithAReplyOrReset(t *testing.T) {
	for fault, test := range map[Fault]struct {
		faults                              Faults
		expectedStatus, expectedEffectCount int
	}{
		FaultUnavailable: {Faults{UnavailableRate: 1}, http.StatusServiceUnavailable, 0},
		FaultConflict:    {Faults{ConflictRate: 1}, http.StatusConflict, 0},
		FaultReset:       {Faults{ResetRate: 1}, 0, 0},
		FaultOutage:      {Faults{Outage: true}, 0, 0},
		FaultLostReply:   {Faults{LostReplyRate: 1}, 0, 1},
	} {
		proxy := startFixture(t, test.faults)
		status, _ := proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/key", "data")
		assert.Equal(t, test.expectedStatus, status, fault)
		assert.EqualValues(t, test.expectedEffectCount, proxy.effectCount.Load(), fault)
		assert.Equal(t, map[Fault]int64{fault: 1}, proxy.getStats(t).Faults)

		require.NoError(t, proxy.SetFaults(t.Context(), Faults{CutOffClients: []string{"instance-2"}}))
		status, _ = proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/key", "data")
		assert.Equal(t, http.StatusOK, status, fault)
	}
}

func TestDelayedWriteTakesEffectAfterItsClientLeaves(t *testing.T) {
	proxy := startFixture(t, Faults{DelayedEffectRate: 1})
	proxy.abandonRequest(t, FaultDelayedEffect)
	require.Eventually(t, func() bool { return proxy.effectCount.Load() == 1 }, time.Minute, time.Millisecond)
}

func TestCutOffClientGetsNoReply(t *testing.T) {
	startFixture(t, Faults{CutOffClients: []string{"instance-1"}}).abandonRequest(t, FaultCutOff)
}

func TestHeldReplyArrivesAfterTheFaultEnds(t *testing.T) {
	proxy := startFixture(t, Faults{HeldReplyPrefix: "uploads/"})
	statuses := make(chan int, 1)
	go func() {
		status, _ := proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/uploads/key", "data")
		statuses <- status
	}()
	require.Eventually(t, func() bool { return proxy.effectCount.Load() == 1 }, time.Minute, time.Millisecond)
	status, _ := proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/log/key", "data")
	assert.Equal(t, http.StatusOK, status)
	assert.Empty(t, statuses)
	require.NoError(t, proxy.SetFaults(t.Context(), Faults{}))
	assert.Equal(t, http.StatusOK, <-statuses)
}

// abandonRequest sends a write, waits until it has met fault without effect, and cancels it.
func (f *fixture) abandonRequest(t *testing.T, fault Fault) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go f.sendRequest(ctx, http.MethodPut, "/bucket/key", "data")
	require.Eventually(t, func() bool { return f.getStats(t).Faults[fault] == 1 }, time.Minute, time.Millisecond)
	assert.Zero(t, f.effectCount.Load())
}

func TestStatsAndTrace(t *testing.T) {
	const latency = 20 * time.Millisecond
	proxy := startFixture(t, Faults{Latency: NewUniformLatency(latency, latency)})
	require.NoError(t, proxy.StartTrace(t.Context()))
	body := strings.Repeat("0123456789", 100_000)
	_, echoed := proxy.sendRequest(t.Context(), http.MethodPut, "/bucket/a/b", body)
	require.Zero(t, strings.Compare(body, echoed))
	proxy.sendRequest(t.Context(), http.MethodGet, "/bucket/a/b", "")
	proxy.sendRequest(t.Context(), http.MethodGet, "/bucket?list-type=2&prefix=a%2F", "")
	proxy.sendRequest(t.Context(), http.MethodPost, "/bucket/?delete=", "")

	require.Eventually(t, func() bool { return proxy.getStats(t).RoundTripCount == 4 }, time.Minute, time.Millisecond)
	stats := proxy.getStats(t)
	assert.Equal(t, map[string]int64{"PUT": 1, "GET": 1, "LIST": 1, "DELETE": 1}, stats.Requests)
	assert.EqualValues(t, len(body), stats.BytesRead)
	assert.EqualValues(t, len(body), stats.BytesWritten)
	assert.GreaterOrEqual(t, stats.GetMeanRoundTrip(), latency)
	assert.Zero(t, stats.Subtract(stats).Requests["PUT"])

	trace, err := proxy.StopTrace(t.Context())
	require.NoError(t, err)
	var traced []string
	for _, entry := range trace {
		traced = append(traced, entry.Client+" "+entry.Kind+" "+entry.Key)
	}
	assert.ElementsMatch(t, []string{"instance-1 PUT a/b", "instance-1 GET a/b", "instance-1 LIST a/", "instance-1 DELETE "}, traced)
}

func TestInvalidRateIsRefused(t *testing.T) {
	assert.ErrorContains(t, startFixture(t, Faults{}).SetFaults(t.Context(), Faults{ResetRate: 5}), "not between 0 and 1")
}
