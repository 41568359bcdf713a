package faultproxy

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

func formatDeletedKeys(key string, count int) string {
	return strings.Repeat("<Object><Key>"+key+"</Key></Object>", count)
}

func TestBatchDeletionIsChargedPerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newPrefixLimiter()
		deletion := parseStoreRequest(&httprelay.Head{Method: http.MethodPost, Target: "/bucket?delete="})
		deletion.body = []byte("<Delete>" + formatDeletedKeys("uploads/acme/app/key", maxWritesPerSecond+2) + formatDeletedKeys("packs/acme/app/key", 1) + "</Delete>")
		assert.Equal(t, FaultKeyThrottle, limiter.chargeRequest(deletion, false))
		assert.Equal(t, []string{"uploads/acme/app/key", "uploads/acme/app/key"}, deletion.throttledKeys)
		for key, expected := range map[string]Fault{"uploads/acme/app/new": FaultThrottle, "packs/acme/app/new": FaultNone} {
			assert.Equal(t, expected, limiter.chargeRequest(&storeRequest{head: &httprelay.Head{Method: http.MethodPut}, key: key}, false), key)
		}
		deletion.body, deletion.throttledKeys = []byte("<Delete>"+formatDeletedKeys("uploads/acme/app/key", 2)+"</Delete>"), nil
		assert.Equal(t, FaultThrottle, limiter.chargeRequest(deletion, false))
	})
}

func TestThrottledKeysAreReportedInsideStatus200(t *testing.T) {
	proxy := startFixture(t, Faults{ThrottleBucket: true})
	status, body := proxy.sendRequest(t.Context(), http.MethodPost, "/bucket?delete=", "<Delete>"+formatDeletedKeys("a&amp;b", 10*maxWritesPerSecond)+"</Delete>")
	require.Equal(t, http.StatusOK, status)
	var result deleteResult
	require.NoError(t, xml.Unmarshal([]byte(body), &result))
	require.NotEmpty(t, result.Errors)
	assert.Equal(t, keyError{Key: "a&b", Code: "SlowDown"}, result.Errors[0])
	assert.LessOrEqual(t, len(result.Errors), 9*maxWritesPerSecond)
	assert.EqualValues(t, 1, proxy.effectCount.Load())
}
