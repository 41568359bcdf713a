// Package httpclient builds the clients for HTTP endpoints that the operator configures or allows.
package httpclient

import (
	"net/http"
	"time"
)

// New returns a client that follows no redirect, and has at most maxConnectionCount connections to a host.
//
// Over HTTP/2, timeout resets only the stream of a request. So the client sends pings, and closes
// a connection that has been silent for timeout. Otherwise every later request would use it again.
func New(timeout time.Duration, maxConnectionCount int) *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost, transport.MaxIdleConns = maxConnectionCount, maxConnectionCount, 0
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: timeout / 2, PingTimeout: timeout / 2}
	return &http.Client{
		Transport: transport, Timeout: timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
