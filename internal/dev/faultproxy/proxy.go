// Package faultproxy stands between packlog and an S3 store. It adds latency,
// injects the faults of a cloud store, and counts requests.
package faultproxy

import (
	"context"
	"html"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

const (
	maxRequestBodySize    = 1 << 30
	heldReplyPollInterval = 5 * time.Millisecond
)

// Proxy forwards requests to one store, unchanged, so that their signatures stay valid.
type Proxy struct {
	store      httprelay.Pool
	faults     atomic.Pointer[Faults]
	limiter    *prefixLimiter
	keyLimiter keyLimiter
	links      clientLinks
	recorder   *recorder
	// stalls has a key for each *activeStall.
	stalls sync.Map
}

// New returns a proxy for the store that serves plain HTTP at storeAddress (HOST:PORT).
func New(storeAddress string, faults Faults) *Proxy {
	proxy := &Proxy{store: httprelay.Pool{Address: storeAddress}, limiter: newPrefixLimiter(), recorder: newRecorder()}
	proxy.faults.Store(&faults)
	return proxy
}

// Serve forwards the requests of listener until ctx is canceled.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) {
	go p.shareQuotas(ctx)
	httprelay.Serve(ctx, listener, p.handleRequest)
}

func (p *Proxy) handleRequest(client *httprelay.Connection, head *httprelay.Head) bool {
	start := time.Now()
	request, received := receiveRequest(client, head)
	if !received {
		return false
	}
	faults := p.faults.Load()
	entry := &TraceEntry{
		Kind: request.kind, Key: request.key, Client: request.client, Start: start,
		Fault: faults.drawFault(request, p.limiter, &p.keyLimiter), BytesWritten: int64(len(request.body)),
		hasSlowClient: slices.Contains(faults.SlowClients, request.client),
	}
	p.recorder.recordArrival(entry)
	defer p.recorder.recordCompletion(entry)
	p.links.transferRequest(request, faults)
	if entry.Fault == FaultNone {
		return p.forwardRequest(client, request, faults, entry)
	}
	keepAlive := p.injectFault(client, request, faults, entry)
	entry.End = time.Now()
	return keepAlive
}

// receiveRequest buffers the body, so that the request can outlive its client.
func receiveRequest(client *httprelay.Connection, head *httprelay.Head) (*storeRequest, bool) {
	if head.ContentLength < 0 || head.ContentLength > maxRequestBodySize {
		_ = client.WriteResponse(http.StatusNotImplemented, formatError("NotImplemented", "a Content-Length of at most 1 GiB is required"), false)
		return nil, false
	}
	if head.HasBody() && strings.EqualFold(head.GetHeader("Expect"), "100-continue") {
		_ = client.WriteResponse(http.StatusContinue, "", true)
	}
	request := parseStoreRequest(head)
	var err error
	request.body, err = client.ReadBody(head)
	return request, err == nil
}

func (p *Proxy) forwardRequest(client *httprelay.Connection, request *storeRequest, faults *Faults, entry *TraceEntry) bool {
	beforeEffect, afterEffect := faults.splitLatency(request, faults.drawLatency(request))
	time.Sleep(beforeEffect)
	var upstream *httprelay.Connection
	var response *httprelay.Head
	var err error
	entry.ForwardedAt = time.Now()
	p.runWithStall(request, func() { upstream, response, err = p.sendToStore(request) })
	entry.AnsweredAt = time.Now()
	time.Sleep(afterEffect)
	for p.faults.Load().holdsReply(request, err == nil && response.Status < http.StatusMultipleChoices) {
		time.Sleep(heldReplyPollInterval)
	}
	if err != nil {
		entry.End = time.Now()
		return client.WriteResponse(http.StatusBadGateway, formatError("BadGateway", err.Error()), true) == nil
	}
	entry.Status = response.Status
	client.WrapOutput(p.links.startResponse(request, response.ContentLength, faults))
	entry.End = time.Now()
	entry.BytesRead, err = client.ForwardMessage(response, upstream)
	entry.DeliveredAt = time.Now()
	keepAlive := err == nil && response.KeepAlive
	p.store.Release(upstream, keepAlive && request.head.KeepAlive)
	return keepAlive
}

func (p *Proxy) injectFault(client *httprelay.Connection, request *storeRequest, faults *Faults, entry *TraceEntry) (keepAlive bool) {
	latency := faults.drawLatency(request)
	switch entry.Fault {
	case FaultUnavailable, FaultThrottle:
		time.Sleep(latency)
		return client.WriteResponse(http.StatusServiceUnavailable, formatError("SlowDown", "injected by the fault proxy"), true) == nil
	case FaultKeyThrottle:
		return p.throttleKeys(client, request, latency, entry)
	case FaultKeyRate:
		time.Sleep(latency)
		return client.WriteResponse(http.StatusTooManyRequests, formatError("TooManyRequests", "injected by the fault proxy"), true) == nil
	case FaultConflict:
		time.Sleep(latency)
		return client.WriteResponse(http.StatusConflict, formatError("ConditionalRequestConflict", "injected by the fault proxy"), true) == nil
	case FaultLostReply:
		beforeEffect, afterEffect := faults.splitLatency(request, latency)
		time.Sleep(beforeEffect)
		entry.Status = p.applyWithoutReply(request)
		time.Sleep(afterEffect)
	case FaultDelayedEffect:
		client.DiscardUntilClosed()
		time.Sleep(faults.EffectDelay.Draw())
		entry.Status = p.applyWithoutReply(request)
	case FaultCutOff:
		client.DiscardUntilClosed()
	default:
		time.Sleep(latency)
	}
	client.Reset()
	return false
}

// sendToStore returns the head of the store's final response and the connection that holds its body.
func (p *Proxy) sendToStore(request *storeRequest) (*httprelay.Connection, *httprelay.Head, error) {
	upstream, err := p.store.Acquire()
	if err != nil {
		return nil, nil, err
	}
	// A store that refuses a request early may still have sent its response.
	writeErr := upstream.WriteMessage(request.head, request.body)
	for {
		response, err := upstream.ReadResponse(request.head)
		if err != nil {
			upstream.Close()
			return nil, nil, err
		}
		if response.Status >= http.StatusOK {
			response.KeepAlive = response.KeepAlive && writeErr == nil
			return upstream, response, nil
		}
	}
}

// applyWithoutReply returns the store's status, or 0 if it gave none.
func (p *Proxy) applyWithoutReply(request *storeRequest) int {
	upstream, response, err := p.sendToStore(request)
	if err != nil {
		return 0
	}
	upstream.Close()
	return response.Status
}

func formatError(code, message string) string {
	return "<Error><Code>" + code + "</Code><Message>" + html.EscapeString(message) + "</Message></Error>"
}
