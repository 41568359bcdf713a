package faultproxy

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

func TestParseDurationRange(t *testing.T) {
	for text, expected := range map[string]string{
		"30ms-80ms": "30ms-80ms", "30-80ms": "30ms-80ms", "30MS - 1s": "30ms-1s", "0-1s": "0s-1s", "50ms": "50ms", "0": "0s",
	} {
		var parsed DurationRange
		require.NoError(t, parsed.UnmarshalText([]byte(text)))
		assert.Equal(t, expected, parsed.String())
	}
	for _, text := range []string{"", "30", "80ms-30ms", "-5ms", "fast"} {
		assert.Error(t, new(DurationRange).UnmarshalText([]byte(text)), text)
	}
}

func TestThrottleHasAQuotaPerPrefixAndDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter prefixLimiter
		countAllowed := func(method, key string) (count int) {
			for limiter.allowRequest(&storeRequest{head: &httprelay.Head{Method: method}, key: key}) {
				count++
			}
			return count
		}
		assert.Equal(t, maxReadsPerSecond, countAllowed(http.MethodGet, "log/acme/app/0/1"))
		assert.Zero(t, countAllowed(http.MethodGet, "log/acme/app/9/9"))
		assert.Equal(t, maxWritesPerSecond, countAllowed(http.MethodPut, "log/acme/app/0/1"))
		assert.Equal(t, maxReadsPerSecond, countAllowed(http.MethodGet, "log/acme/other/0/1"))
		time.Sleep(100 * time.Millisecond)
		assert.Equal(t, maxReadsPerSecond/10, countAllowed(http.MethodGet, "log/acme/app/0/1"))
	})
}
