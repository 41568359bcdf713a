package faultproxy

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

func TestResponseIsPacedAtTheConnectionBandwidth(t *testing.T) {
	for bandwidth, expected := range map[int64]time.Duration{0: 0, 90e6: 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, output := time.Now(), (&Faults{ConnectionBandwidth: bandwidth}).limitBandwidth(io.Discard)
			for range 300 {
				_, err := output.Write(make([]byte, 30_000))
				require.NoError(t, err)
			}
			assert.InDelta(t, expected, time.Since(startedAt), float64(time.Millisecond))
		})
	}
}

func TestLatencyIsSplitAroundTheEffect(t *testing.T) {
	for _, test := range []struct {
		faults   Faults
		kind     string
		expected [2]int64
	}{
		{Faults{}, http.MethodPut, [2]int64{50, 50}},
		{Faults{LateVisibility: true}, http.MethodPut, [2]int64{95, 5}},
		{Faults{LateVisibility: true}, http.MethodGet, [2]int64{50, 50}},
		{Faults{ConnectionBandwidth: 1000}, http.MethodPut, [2]int64{550, 50}},
	} {
		before, after := test.faults.splitLatency(&storeRequest{head: &httprelay.Head{Method: test.kind}, body: make([]byte, 500)}, 100*time.Millisecond)
		assert.Equal(t, test.expected, [2]int64{before.Milliseconds(), after.Milliseconds()}, test)
	}
}
