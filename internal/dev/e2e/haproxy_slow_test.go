package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHAProxyAvoidsSlowInstancesUnlessHalfAreSlowAndAbortsNoPush(t *testing.T) {
	t.Parallel()
	const instanceCount = 4
	var slowCount, heldCount atomic.Int64
	released := make(chan struct{})
	var handlers []http.Handler
	for index := range int64(instanceCount) {
		handlers = append(handlers, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			switch {
			case request.URL.Path == "/storez" && index < slowCount.Load():
				_, _ = io.WriteString(response, "slow\n")
			case request.URL.Path == "/storez" || request.URL.Path == "/readyz":
				writeOK(response, request)
			case len(body) == 1:
				heldCount.Add(1)
				<-released
			default:
				_, _ = fmt.Fprint(response, index)
			}
		}))
	}
	url := startHAProxyWithoutCheckTimeouts(t, handlers)
	const repositoryCount = 40
	findFirstUsedInstance := func(service string) int {
		firstIndex := instanceCount
		for repository := range repositoryCount {
			index, err := strconv.Atoi(sendHTTPRequest(t, "POST", fmt.Sprintf("%s/acme/app-%d/%s", url, repository, service), "", "push").body)
			require.NoError(t, err)
			firstIndex = min(firstIndex, index)
		}
		return firstIndex
	}
	waitForFirstUsedInstance := func(expected int) {
		waitUntil(t, fmt.Sprint("the first instance in use is ", expected), func() bool {
			return findFirstUsedInstance("git-receive-pack") == expected && findFirstUsedInstance("git-upload-pack") == expected
		})
	}
	statuses := make(chan int, repositoryCount)
	for repository := range repositoryCount {
		connection := dialServer(t, strings.TrimPrefix(url, "http://"))
		_, err := fmt.Fprintf(connection, "POST /acme/app-%d/git-receive-pack HTTP/1.1\r\nHost: git\r\nContent-Length: 1\r\n\r\n0", repository)
		require.NoError(t, err)
		go func() { statuses <- readStatusAndClose(t, connection) }()
	}
	waitUntil(t, "the instances hold the pushes", func() bool { return heldCount.Load() == repositoryCount })

	slowCount.Store(1)
	waitForFirstUsedInstance(1)
	close(released)
	for range repositoryCount {
		assert.Equal(t, http.StatusOK, <-statuses)
	}
	assert.EqualValues(t, repositoryCount, heldCount.Load(), "no push is repeated")
	slowCount.Store(instanceCount / 2)
	waitForFirstUsedInstance(0)
	slowCount.Store(1)
	waitForFirstUsedInstance(1)
	slowCount.Store(0)
	waitForFirstUsedInstance(0)
}
