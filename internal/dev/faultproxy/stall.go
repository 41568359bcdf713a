package faultproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

const stallPath = "/stall"

// Stall stops a sequence of writes in the middle, as a pause of its author would.
type Stall struct {
	// Client and KeySubstring select the writes.
	Client       string `json:"client"`
	KeySubstring string `json:"key_substring"`
	// The sequence starts with the first write under StartPrefix whose body lacks IgnoredContent.
	StartPrefix    string `json:"start_prefix"`
	IgnoredContent string `json:"ignored_content"`
	// AppliedCount writes take effect. The reply to the last of them, and all later writes, wait for the end of the stall.
	AppliedCount int64 `json:"applied_count"`
}

type activeStall struct {
	Stall
	writeCount atomic.Int64
	reached    chan struct{}
	ended      <-chan struct{}
}

// serveStall keeps a stall until its requester disconnects, and sends one byte when the stall is reached.
func (p *Proxy) serveStall(response http.ResponseWriter, request *http.Request) {
	stall := &activeStall{reached: make(chan struct{}), ended: request.Context().Done()}
	if err := json.NewDecoder(request.Body).Decode(&stall.Stall); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	p.stalls.Store(stall, nil)
	defer p.stalls.Delete(stall)
	controller := http.NewResponseController(response)
	_ = controller.Flush() // A broken connection closes stall.ended.
	select {
	case <-stall.reached:
		_, _ = io.WriteString(response, "\n")
		_ = controller.Flush()
		<-stall.ended
	case <-stall.ended:
	}
}

func (s *activeStall) matchesRequest(request *storeRequest) bool {
	return request.isWrite() && request.client == s.Client && strings.Contains(request.key, s.KeySubstring) &&
		(s.writeCount.Load() > 0 || strings.HasPrefix(request.key, s.StartPrefix) && !bytes.Contains(request.body, []byte(s.IgnoredContent)))
}

// runWithStall calls apply, and waits before or after it if a stall matches request.
func (p *Proxy) runWithStall(request *storeRequest, apply func()) {
	for key := range p.stalls.Range {
		if stall := key.(*activeStall); stall.matchesRequest(request) {
			stall.runWrite(apply)
			return
		}
	}
	apply()
}

func (s *activeStall) runWrite(apply func()) {
	writeCount := s.writeCount.Add(1)
	if writeCount == 1 && s.AppliedCount == 0 {
		close(s.reached)
	}
	if writeCount > s.AppliedCount {
		<-s.ended
	}
	apply()
	if writeCount == s.AppliedCount {
		close(s.reached)
		<-s.ended
	}
}

// StartStall injects stall until ctx ends. It closes reached when the first write or reply waits.
func (c *Client) StartStall(ctx context.Context, stall Stall) (reached <-chan struct{}, _ error) {
	body, err := json.Marshal(stall)
	if err != nil {
		return nil, err
	}
	response, err := c.startRequest(ctx, http.MethodPost, stallPath, body)
	if err != nil {
		return nil, err
	}
	signal := make(chan struct{})
	go func() {
		defer response.Close()
		if _, err := io.CopyN(io.Discard, response, 1); err == nil {
			close(signal)
			<-ctx.Done()
		}
	}()
	return signal, nil
}
