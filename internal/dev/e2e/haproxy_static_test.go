package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/deploy"
)

// startHAProxyWithFixedList edits the shipped configuration as docs/deployment.md describes, and sets no variable for DNS.
func startHAProxyWithFixedList(t *testing.T, addresses []string) (url string) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	config := regexp.MustCompile(`(?m)^ +server instance-0 .*\n`).ReplaceAllStringFunc(deploy.HAProxyConfig, func(line string) (lines string) {
		for index, address := range addresses {
			lines += strings.NewReplacer("instance-0", fmt.Sprint("instance-", index), "127.0.0.1:8080", address).Replace(line)
		}
		return lines
	})
	url, _ = startProxy(t, []string{"haproxy", "-f", "haproxy.cfg"}, strings.NewReplacer(removeCheckTimeouts("${PACKLOG_BIND}", "PROXY_ADDRESS")...).Replace(config))
	return url
}

func TestHAProxyWithAFixedListRoutesByRepository(t *testing.T) {
	t.Parallel()
	addresses := startMockInstances(t, newHealthyHandlers(3, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(response, getInstanceAddress(request))
	}))
	waitForInstances(t, startHAProxyWithFixedList(t, addresses), addresses)
}

func TestHAProxyWithAFixedListRepeatsThePushOfAnInstanceThatLosesTheStore(t *testing.T) {
	t.Parallel()
	var failedAddress atomic.Value
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch address := getInstanceAddress(request); {
		case request.URL.Path == mockPushPath && failedAddress.CompareAndSwap(nil, address):
			<-request.Context().Done()
		case request.URL.Path == "/storez" && failedAddress.Load() == address:
			response.WriteHeader(http.StatusServiceUnavailable)
		default:
			_, _ = io.WriteString(response, "ok")
		}
	})
	url := startHAProxyWithFixedList(t, startMockInstances(t, []http.Handler{handler, handler, handler}))
	assert.Equal(t, "ok", sendHTTPRequest(t, http.MethodPost, url+mockPushPath, "", "push").body)
	assert.NotNil(t, failedAddress.Load())
}
