package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// stalledRecorder accepts no byte from the first write that contains stallText until resumesAt.
type stalledRecorder struct {
	*httptest.ResponseRecorder
	stallText string
	resumesAt time.Time
}

func (r stalledRecorder) Write(data []byte) (int, error) {
	if strings.Contains(string(data), r.stallText) {
		time.Sleep(time.Until(r.resumesAt))
	}
	return r.ResponseRecorder.Write(data)
}

// readStalledEvents requires that the response for path holds no memory while it stalls at stallText. It returns the body.
func readStalledEvents(t *testing.T, path, stallText string) (body string) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		option := strings.Repeat("x", 200_000)
		updates := []repostate.RefUpdate{{Name: "refs/heads/topic", New: h.createBranch(t, "main", "")}}
		h.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates, Options: []string{option}}})
		ctx, memory := admissiontest.NewContext(t, admission.Memory, 512<<10)
		ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
		defer cancel()
		response := stalledRecorder{httptest.NewRecorder(), stallText, time.Now().Add(2 * time.Minute)}
		time.AfterFunc(time.Minute, func() { assert.Zero(t, memory.GetUsage().Held) })

		NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: h.Node.Repositories}).
			ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, BasePath+"/repositories/"+testRepository+path, nil))

		body = response.Body.String()
		assert.Equal(t, 1, strings.Count(body, option))
	})
	return body
}

func TestStalledStreamHoldsNoContendedMemory(t *testing.T) {
	readStalledEvents(t, "/events/stream?after=1", "event:")
}

func TestStalledEventPageHoldsNoContendedMemory(t *testing.T) {
	assert.True(t, strings.HasSuffix(readStalledEvents(t, "/events?after=1", ""), "}\n"), "the body is incomplete")
}
