package e2e

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

// pushToCrashingInstances sends one push through HAProxy. The instances of its first crashCount attempts close the connection without a response.
func pushToCrashingInstances(t *testing.T, crashCount int64) (isAccepted bool, attemptCount int64) {
	var counter atomic.Int64
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(20, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.Method == http.MethodPost && counter.Add(1) <= crashCount {
			panic(http.ErrAbortHandler)
		}
		writeOK(response, request)
	}))
	return sendHTTPRequest(t, "POST", url+mockPushPath, "", "push").body == "ok", counter.Load()
}

func TestHAProxyRetriesAPushAfterTenCrashes(t *testing.T) {
	t.Parallel()
	isAccepted, attemptCount := pushToCrashingInstances(t, 10)
	assert.True(t, isAccepted)
	assert.EqualValues(t, 11, attemptCount)
}

func TestHAProxySendsAFatalRequestToFewInstances(t *testing.T) {
	t.Parallel()
	var violation error
	if _, attemptCount := pushToCrashingInstances(t, 1000); attemptCount > 3 {
		violation = fmt.Errorf("the request had %d attempts", attemptCount)
	}
	knownbug.ExpectFailure(t, violation, "had 11 attempts")
}

func TestHAProxyRetriesEveryAPIWriteWithOneKey(t *testing.T) {
	t.Parallel()
	var seenKeys sync.Map
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		if _, isCopy := seenKeys.LoadOrStore(request.Method+request.URL.Path+request.Header.Get("Idempotency-Key"), true); !isCopy {
			panic(http.ErrAbortHandler)
		}
		writeOK(response, request)
	}))
	const repository = "/repositories/acme/app"
	for method, paths := range map[string][]string{"PATCH": {repository}, "DELETE": {repository}, "POST": {
		"/revocations", "/repositories", repository + "/fork", repository + "/rename", repository + "/restore",
		repository + "/restore-ref", repository + "/refs", repository + "/commits", repository + "/merges",
	}} {
		for _, path := range paths {
			assert.Equal(t, "ok", sendHTTPRequest(t, method, url+"/api/v1"+path, "", "{}").body, "%s %s", method, path)
		}
	}
}
