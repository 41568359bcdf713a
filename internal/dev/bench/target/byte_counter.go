package target

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
)

// ByteCounter is a reverse proxy on loopback that counts the bytes of request and response bodies.
type ByteCounter struct {
	*httptest.Server
	requestBytes, responseBytes atomic.Int64
}

// StartByteCounter forwards requests to serverURL until Close.
func StartByteCounter(serverURL string) (*ByteCounter, error) {
	upstream, err := url.Parse(serverURL)
	if err != nil {
		return nil, err
	}
	counter := &ByteCounter{}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			if request.SetURL(upstream); request.Out.Body != nil {
				request.Out.Body = countedBody{request.Out.Body, &counter.requestBytes}
			}
		},
		ModifyResponse: func(response *http.Response) error {
			response.Body = countedBody{response.Body, &counter.responseBytes}
			return nil
		},
	}
	counter.Server = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(response).EnableFullDuplex() // A push may get keepalives before its body has ended.
		proxy.ServeHTTP(response, request)
	}))
	return counter, nil
}

// TakeCounts returns the bytes since the last call.
func (c *ByteCounter) TakeCounts() (requestBytes, responseBytes int64) {
	return c.requestBytes.Swap(0), c.responseBytes.Swap(0)
}

type countedBody struct {
	io.ReadCloser
	byteCount *atomic.Int64
}

func (b countedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}
