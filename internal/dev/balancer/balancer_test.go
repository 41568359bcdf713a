package balancer

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startInstance serves handler at /test, and is ready unless draining is set.
func startInstance(t *testing.T, handler http.HandlerFunc) (server *httptest.Server, draining *atomic.Bool) {
	draining = new(atomic.Bool)
	mux := http.NewServeMux()
	mux.Handle("/test", handler)
	mux.HandleFunc("/readyz", func(response http.ResponseWriter, _ *http.Request) {
		if draining.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	server = httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server, draining
}

func startBalancer(t *testing.T, instances ...*httptest.Server) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var addresses []string
	for _, instance := range instances {
		addresses = append(addresses, instance.Listener.Addr().String())
	}
	go Serve(t.Context(), listener, addresses)
	return "http://" + listener.Addr().String() + "/test"
}

func replyWith(text string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, text) }
}

func sendPost(t *testing.T, url, body string) (status int, responseBody string) {
	response, err := http.Post(url, "text/plain", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func countReplies(t *testing.T, url string) map[string]int {
	counts := make(map[string]int)
	for range 100 {
		_, reply := sendPost(t, url, "")
		counts[reply]++
	}
	return counts
}

func TestSkipsStoppedAndDrainingInstances(t *testing.T) {
	first, _ := startInstance(t, replyWith("first"))
	second, secondDraining := startInstance(t, replyWith("second"))
	third, _ := startInstance(t, replyWith("third"))
	url := startBalancer(t, first, second, third)
	assert.Len(t, countReplies(t, url), 3, "one connection reaches every instance")

	first.Close()
	assert.ElementsMatch(t, []string{"second", "third"}, slices.Collect(maps.Keys(countReplies(t, url))))
	secondDraining.Store(true)
	require.Eventually(t, func() bool { return countReplies(t, url)["third"] == 100 }, time.Minute, 100*time.Millisecond)
	third.Close()
	assert.Equal(t, map[string]int{"second": 100}, countReplies(t, url), "an unready instance is the last resort")
	second.Close()
	status, _ := sendPost(t, url, "")
	assert.Equal(t, http.StatusServiceUnavailable, status)
}

func TestNeverRepeatsASentRequest(t *testing.T) {
	var requestCount atomic.Int64
	abortRequest := func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	}
	first, _ := startInstance(t, abortRequest)
	second, _ := startInstance(t, abortRequest)
	status, _ := sendPost(t, startBalancer(t, first, second), "push")
	assert.Equal(t, http.StatusBadGateway, status)
	assert.EqualValues(t, 1, requestCount.Load())
}

func TestStreamsBothDirectionsAtOnce(t *testing.T) {
	instance, _ := startInstance(t, func(response http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(response)
		assert.NoError(t, controller.EnableFullDuplex())
		for lines := bufio.NewReader(request.Body); controller.Flush() == nil; {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			fmt.Fprint(response, line)
		}
	})
	requestBody, requestWriter := io.Pipe()
	response, err := http.Post(startBalancer(t, instance), "text/plain", requestBody)
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	for _, size := range []int{1, 16 << 10, 3, 1 << 20, 5000} {
		line := strings.Repeat("x", size) + "\n"
		fmt.Fprint(requestWriter, line)
		echoed, err := lines.ReadString('\n')
		require.NoError(t, err)
		require.Zero(t, strings.Compare(line, echoed), "size %d", size)
	}
	require.NoError(t, requestWriter.Close())
	_, err = lines.ReadByte()
	assert.Equal(t, io.EOF, err)
}

func TestRelaysARefusalOfAnUnreadBody(t *testing.T) {
	instance, _ := startInstance(t, func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusUnauthorized) })
	url := startBalancer(t, instance)
	for _, size := range []int{10, 8 << 20, 10} {
		status, _ := sendPost(t, url, strings.Repeat("x", size))
		assert.Equal(t, http.StatusUnauthorized, status)
	}
}

func TestTruncatedResponseStaysTruncated(t *testing.T) {
	instance, _ := startInstance(t, func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "partial")
		_ = http.NewResponseController(response).Flush()
		panic(http.ErrAbortHandler)
	})
	response, err := http.Get(startBalancer(t, instance))
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestForwardsTheCloseOfAClientAfterItsBody(t *testing.T) {
	received, isCanceled := make(chan struct{}), make(chan bool)
	instance, _ := startInstance(t, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		close(received)
		select {
		case <-request.Context().Done():
			isCanceled <- true
		case <-time.After(30 * time.Second):
			isCanceled <- false
		}
	})
	connection, err := net.Dial("tcp", strings.TrimSuffix(strings.TrimPrefix(startBalancer(t, instance), "http://"), "/test"))
	require.NoError(t, err)
	_, err = io.WriteString(connection, "POST /test HTTP/1.1\r\nHost: test\r\nContent-Length: 4\r\n\r\nbody")
	require.NoError(t, err)
	<-received
	require.NoError(t, connection.Close())
	assert.True(t, <-isCanceled)
}
