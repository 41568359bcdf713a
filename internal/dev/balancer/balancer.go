// Package balancer sends each HTTP request to a random instance, as a load
// balancer without sticky routing does. It is a development tool.
package balancer

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

const (
	healthCheckInterval = 500 * time.Millisecond
	healthCheckTimeout  = 2 * time.Second
	// Health checks stop after idlePeriod without a request, so that an unused
	// balancer does not wake 200 instances twice a second.
	idlePeriod = 10 * time.Second
)

type backend struct {
	pool httprelay.Pool
	// unready is set while the instance is draining, paused or down.
	unready atomic.Bool
}

type balancer struct {
	backends      []*backend
	lastRequestAt atomic.Pointer[time.Time]
}

// Serve balances the requests of listener over addresses (HOST:PORT) until ctx
// is canceled. It skips the instances that refuse connections or fail /readyz.
// It never repeats a request that it has begun to send, because a repeated
// push could be rejected although the first one was applied.
func Serve(ctx context.Context, listener net.Listener, addresses []string) {
	var b balancer
	var healthChecks sync.WaitGroup
	defer healthChecks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{}, Timeout: healthCheckTimeout}
	defer client.CloseIdleConnections()
	for _, address := range addresses {
		instance := &backend{pool: httprelay.Pool{Address: address}}
		b.backends = append(b.backends, instance)
		healthChecks.Go(func() { b.watchReadiness(ctx, client, instance) })
	}
	httprelay.Serve(ctx, listener, b.handleRequest)
}

func (b *balancer) watchReadiness(ctx context.Context, client *http.Client, instance *backend) {
	for delay := rand.N(healthCheckInterval); ; delay = healthCheckInterval {
		select {
		case <-time.After(delay):
			lastRequestAt := b.lastRequestAt.Load()
			isActive := lastRequestAt != nil && time.Since(*lastRequestAt) < idlePeriod
			instance.unready.Store(isActive && !IsReady(ctx, client, "http://"+instance.pool.Address+"/readyz"))
		case <-ctx.Done():
			return
		}
	}
}

// IsReady reports whether a GET of url returns status 200.
func IsReady(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode == http.StatusOK
}

func (b *balancer) handleRequest(client *httprelay.Connection, request *httprelay.Head) bool {
	if request.Target != "/livez" { // A check of the balancer itself is not traffic.
		b.lastRequestAt.Store(new(time.Now()))
	}
	instance, upstream := b.connectToBackend()
	if instance == nil {
		_ = client.WriteResponse(http.StatusServiceUnavailable, "no instance accepts connections\n", false)
		return false
	}
	keepAlive := relayExchange(client, upstream, request)
	instance.pool.Release(upstream, keepAlive)
	return keepAlive
}

// connectToBackend prefers a ready instance, but takes any that accepts a connection:
// readiness is known only as of the last health check.
func (b *balancer) connectToBackend() (*backend, *httprelay.Connection) {
	order := rand.Perm(len(b.backends))
	for _, acceptUnready := range []bool{false, true} {
		for _, index := range order {
			instance := b.backends[index]
			if instance.unready.Load() && !acceptUnready {
				continue
			}
			if upstream, err := instance.pool.Acquire(); err == nil {
				return instance, upstream
			}
			instance.unready.Store(true)
		}
	}
	return nil, nil
}

// relayExchange streams the request and the response at the same time, and
// reports whether both connections can be used again.
func relayExchange(client, upstream *httprelay.Connection, request *httprelay.Head) bool {
	requestErr, isAbandoned := make(chan error, 1), make(chan bool, 1)
	sendRequest := func() {
		_, err := upstream.ForwardMessage(request, client)
		requestErr <- err
		// Without the close, a paused instance would apply an abandoned write.
		isClosed := err != nil || request.HasBody() && client.WaitForClose()
		if isClosed {
			upstream.CloseWrite()
		}
		isAbandoned <- isClosed
	}
	if request.HasBody() {
		go sendRequest()
	} else {
		sendRequest()
	}
	keepAlive := relayResponse(client, upstream, request) && <-requestErr == nil
	if !keepAlive {
		upstream.Close()
	}
	client.InterruptRead()
	defer client.ResumeRead()
	return !<-isAbandoned && keepAlive
}

func relayResponse(client, upstream *httprelay.Connection, request *httprelay.Head) (keepAlive bool) {
	for {
		response, err := upstream.ReadResponse(request)
		if err != nil {
			_ = client.WriteResponse(http.StatusBadGateway, "the instance did not answer; the request may have taken effect\n", false)
			return false
		}
		if _, err := client.ForwardMessage(response, upstream); err != nil {
			return false
		}
		if response.Status >= http.StatusOK {
			return response.KeepAlive && request.KeepAlive
		}
	}
}
