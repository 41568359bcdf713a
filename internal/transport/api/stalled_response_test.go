package api

import (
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

// delayedRecorder accepts no byte before resumesAt.
type delayedRecorder struct {
	*httptest.ResponseRecorder
	resumesAt time.Time
}

func (r delayedRecorder) Write(data []byte) (int, error) {
	time.Sleep(time.Until(r.resumesAt))
	return r.ResponseRecorder.Write(data)
}

func TestStalledEventPageHoldsNoContendedMemory(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		option := strings.Repeat("x", 200_000)
		updates := []repostate.RefUpdate{{Name: "refs/heads/topic", New: h.createBranch(t, "main", "")}}
		h.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates, Options: []string{option}}})
		ctx, memory := admissiontest.NewContext(t, admission.Memory, 512<<10)
		response := delayedRecorder{httptest.NewRecorder(), time.Now().Add(2 * time.Minute)}
		time.AfterFunc(time.Minute, func() { assert.Zero(t, memory.GetUsage().Held) })

		NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: h.Node.Repositories}).
			ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, BasePath+"/repositories/"+testRepository+"/events?after=1", nil))

		assert.Equal(t, 1, strings.Count(response.Body.String(), option))
		assert.True(t, strings.HasSuffix(response.Body.String(), "}\n"), "the body is incomplete")
	})
}
