package faultproxy

import (
	"net/http"
	"slices"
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

func TestS3LatencyHasTheMeasuredMediansAndTails(t *testing.T) {
	var latency Latency
	require.NoError(t, latency.UnmarshalText([]byte("S3")))
	assert.Equal(t, "s3", latency.String())
	for _, test := range []struct {
		kind                                 string
		tailPercentile                       int
		medianMilliseconds, tailMilliseconds float64
	}{{http.MethodGet, 95, 27, 75}, {kindList, 99, 24, 46}, {http.MethodPut, 99, 40, 117}} {
		samples, total := make([]float64, 100_000), 0.0
		for index := range samples {
			samples[index] = latency.DrawDelay(test.kind).Seconds() * 1000
			total += samples[index]
		}
		slices.Sort(samples)
		assert.InEpsilon(t, test.medianMilliseconds, samples[len(samples)/2], 0.05, test.kind)
		assert.InEpsilon(t, test.tailMilliseconds, samples[len(samples)*test.tailPercentile/100], 0.05, test.kind)
		assert.InEpsilon(t, total/float64(len(samples)), latency.getMean(test.kind).Seconds()*1000, 0.05, test.kind)
	}
}

func TestProxiesShareOneQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, other := newPrefixLimiter(), newPrefixLimiter()
		for range maxReadsPerSecond / 2 {
			require.True(t, owner.allowRequest(quota{}) && other.allowRequest(quota{}))
		}
		other.adoptBacklogs(owner.chargeUsage(other.takeUsage()))
		assert.False(t, owner.allowRequest(quota{}) || other.allowRequest(quota{}))
	})
}

func TestThrottleHasAQuotaPerPrefixAndDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newPrefixLimiter()
		isBucketWide := false
		countAllowed := func(method, key string) (count int) {
			for limiter.chargeRequest(&storeRequest{head: &httprelay.Head{Method: method}, key: key}, isBucketWide) == FaultNone {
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
		isBucketWide = true
		assert.Equal(t, maxReadsPerSecond, countAllowed(http.MethodGet, "log/acme/app/0/1"))
		assert.Zero(t, countAllowed(http.MethodGet, "uploads/acme/other/0/1"))
	})
}
