package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// streamRecorder also records the longest interval between two writes.
type streamRecorder struct {
	*httptest.ResponseRecorder
	writtenAt   time.Time
	maxInterval time.Duration
}

func (r *streamRecorder) Write(data []byte) (int, error) {
	r.writtenAt, r.maxInterval = time.Now(), max(r.maxInterval, time.Since(r.writtenAt))
	return r.ResponseRecorder.Write(data)
}

// streamDuringPushes runs one stream for each of durations, on one Handler, while pushCount branches are created.
func (h *literalHistory) streamDuringPushes(ctx context.Context, t *testing.T, pushCount int, durations []time.Duration) (responses []*streamRecorder) {
	id := h.createBranch(t, "main", "")
	handler := NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: h.Node.Repositories})
	var streams sync.WaitGroup
	for _, duration := range durations {
		response := &streamRecorder{ResponseRecorder: httptest.NewRecorder(), writtenAt: time.Now()}
		responses = append(responses, response)
		streams.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, duration)
			defer cancel()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, BasePath+"/repositories/"+testRepository+"/events/stream?after=now", nil))
		})
	}
	time.Sleep(time.Second)
	for index := range pushCount {
		h.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/", index), New: id}}}})
	}
	streams.Wait()
	return responses
}

func TestStreamsShareTheirReadsOfSlots(t *testing.T) {
	const streamCount, pushCount = 100, 20
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		for _, response := range h.streamDuringPushes(t.Context(), t, pushCount, slices.Repeat([]time.Duration{15 * time.Second}, streamCount)) {
			assert.Equal(t, pushCount, strings.Count(response.Body.String(), "event: push"))
		}
		assert.Less(t, h.Recorder.GetStats().Counts[objstore.KindGet], streamCount*pushCount/4)
	})
}

// The streams end one by one while their shared page waits, whichever of them reads it.
func TestStreamSendsHeartbeatsWhileItsPageWaits(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, 30*time.Second)
		response := h.streamDuringPushes(ctx, t, 1, []time.Duration{5 * time.Second, 10 * time.Second, 40 * time.Second, 15 * time.Second, 20 * time.Second})[2]
		assert.Less(t, response.maxInterval, protocol.DefaultKeepaliveInterval)
		assert.Regexp(t, `^(id: 1\n\n)+id: 2\.0\nevent: push\n.*\n\n(id: 2\n\n)+$`, response.Body.String())
	})
}
