package e2e

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func getInstanceAddress(request *http.Request) string {
	return request.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
}

func TestHAProxySendsEveryRequestOfARepositoryToOneInstance(t *testing.T) {
	t.Parallel()
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(20, func(response http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(response, getInstanceAddress(request))
	}))
	allInstances := map[string]bool{}
	for index := range 40 {
		instances := map[string]bool{}
		for pathFormat, method := range map[string]string{
			"/acme/app%d/info/refs?service=git-receive-pack": "GET",
			"/acme/app%d.git/git-receive-pack":               "POST",
			"/Acme/App%d.git/git-upload-pack":                "POST",
			"/api/v1/repositories/acme/app%d":                "GET",
			"/api/v1/repositories/acme/app%d/merges":         "POST",
		} {
			instance := sendHTTPRequest(t, method, url+fmt.Sprintf(pathFormat, index), "", "").body
			instances[instance], allInstances[instance] = true, true
		}
		assert.Len(t, instances, 1)
	}
	assert.Greater(t, len(allInstances), 10)
}

// holdRequests starts requestCount requests for path that never end, and returns the count of each instance that got any.
func holdRequests(t *testing.T, path string, instanceCount, requestCount int) []int {
	url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(instanceCount, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Instance", getInstanceAddress(request))
		writeAndFlush(response, "pack")
		<-request.Context().Done()
	}))
	activeCounts := map[string]int{}
	for range requestCount {
		response, err := http.Post(url+path, "", nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		activeCounts[response.Header.Get("Instance")]++
	}
	return slices.Collect(maps.Values(activeCounts))
}

func TestHAProxySpreadsABusyRepositoryOverFewInstances(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/acme/app/git-upload-pack", "/api/v1/repositories/acme/app/events/stream"} {
		assert.Len(t, holdRequests(t, path, 20, 31), 1)
		assert.Len(t, holdRequests(t, path, 20, 63), 2)
		assert.Len(t, holdRequests(t, path, 3, 400), 3)
	}
}

func TestHAProxyRetriesOnOtherInstancesThanTheHashedOne(t *testing.T) {
	t.Parallel()
	for name, failRequest := range map[string]func(http.ResponseWriter){
		"closed connection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"overload":          func(response http.ResponseWriter) { response.WriteHeader(http.StatusServiceUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The first two instances that get the push always fail it, and pass their health checks.
			var mutex sync.Mutex
			isFailing := map[string]bool{}
			url := startHAProxyWithoutCheckTimeouts(t, newHealthyHandlers(20, func(response http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if instance := getInstanceAddress(request); len(isFailing) < 2 || isFailing[instance] {
					isFailing[instance] = true
					failRequest(response)
					return
				}
				writeOK(response, request)
			}))
			assert.Equal(t, "ok", sendHTTPRequest(t, "POST", url+mockPushPath, "", "push").body)
		})
	}
}
