package faultproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// StatsPath is the path of the control endpoint's Stats.
const StatsPath = "/stats"

const (
	clockPath      = "/clock"
	faultsPath     = "/faults"
	startTracePath = "/trace/start"
	stopTracePath  = "/trace/stop"
)

// NewControlHandler returns the HTTP API that Client uses.
func (p *Proxy) NewControlHandler() http.Handler {
	mux := http.NewServeMux()
	handleJSON := func(pattern string, getResult func() any) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(response).Encode(getResult())
		})
	}
	handleJSON("GET "+StatsPath, func() any { return p.recorder.getStats() })
	handleJSON("GET "+clockPath, func() any { return time.Now() })
	handleJSON("GET "+faultsPath, func() any { return p.faults.Load() })
	handleJSON("POST "+startTracePath, func() any { return p.recorder.resetTrace(true) })
	handleJSON("POST "+stopTracePath, func() any { return p.recorder.resetTrace(false) })
	mux.HandleFunc("PUT "+faultsPath, p.handleSetFaults)
	mux.HandleFunc("POST "+quotaPath, p.serveQuotaExchange)
	mux.HandleFunc("POST "+stallPath, p.serveStall)
	return mux
}

func (p *Proxy) handleSetFaults(response http.ResponseWriter, request *http.Request) {
	var faults Faults
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&faults)
	if err == nil {
		err = faults.validate()
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	p.faults.Store(&faults)
}

// Client controls a running proxy.
type Client struct{ controlURL string }

// NewClient returns a client for the control endpoint at url, which may also be the URL of its stats.
func NewClient(url string) *Client {
	return &Client{controlURL: strings.TrimSuffix(strings.TrimRight(url, "/"), StatsPath)}
}

// GetStats returns the counts since the proxy started.
func (c *Client) GetStats(ctx context.Context) (stats Stats, err error) {
	err = c.sendRequest(ctx, http.MethodGet, StatsPath, nil, &stats)
	return stats, err
}

// ReadClock returns the time on the proxy's machine.
func (c *Client) ReadClock(ctx context.Context) (now time.Time, err error) {
	err = c.sendRequest(ctx, http.MethodGet, clockPath, nil, &now)
	return now, err
}

// GetFaults returns the current faults.
func (c *Client) GetFaults(ctx context.Context) (faults Faults, err error) {
	err = c.sendRequest(ctx, http.MethodGet, faultsPath, nil, &faults)
	return faults, err
}

// SetFaults replaces all faults, including the latency.
func (c *Client) SetFaults(ctx context.Context, faults Faults) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return c.sendRequest(ctx, http.MethodPut, faultsPath, body, nil)
}

// StartTrace starts a new trace of every request.
func (c *Client) StartTrace(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodPost, startTracePath, nil, nil)
}

// StopTrace returns the requests that have completed since StartTrace.
func (c *Client) StopTrace(ctx context.Context) (trace []TraceEntry, err error) {
	err = c.sendRequest(ctx, http.MethodPost, stopTracePath, nil, &trace)
	return trace, err
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	response, err := c.startRequest(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	if result == nil {
		return nil
	}
	return json.NewDecoder(response).Decode(result)
}

// startRequest returns the body of a successful response.
func (c *Client) startRequest(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.controlURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("fault proxy: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("fault proxy: %s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(message))
	}
	return response.Body, nil
}
