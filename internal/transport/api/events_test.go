package api

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestEventStreamSendsHeartbeatsUntilItsTokenExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenTTL = 50 * time.Second
		logs := repolog.NewClient(objstore.NewMemory(), repolog.Options{})
		defer logs.Close()
		repositories := repository.NewManager(logs, nil, repository.Options{})
		defer repositories.Close()
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		expiresAt := time.Now().Add(tokenTTL)
		token, err := auth.SignToken(key, &auth.Grant{Subject: "reader", Scope: auth.ScopeRead, Repositories: []string{"*"}, ExpiresAt: expiresAt})
		require.NoError(t, err)
		_, err = repositories.Open("acme/app").Log.Submit(t.Context(), repostate.Operation{Create: &repostate.Create{}}, nil)
		require.NoError(t, err)

		handler := NewHandler(Options{Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Repositories: repositories})
		request, response := httptest.NewRequest(http.MethodGet, BasePath+"/repositories/acme/app/events/stream?after=now", nil), httptest.NewRecorder()
		request.SetBasicAuth("user", token)
		handler.ServeHTTP(response, request)

		assert.Zero(t, time.Since(expiresAt))
		assert.Greater(t, strings.Count(response.Body.String(), "id:"), int(tokenTTL/protocol.DefaultKeepaliveInterval))
		assert.Equal(t, strings.Repeat("id: 1\n\n", 1+int(tokenTTL/heartbeatInterval)), response.Body.String())
	})
}

func TestEventPagesAreLimitedInBytesAndWaitForMemory(t *testing.T) {
	const pushCount, busyTime = 40, time.Minute
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		id, options := h.createBranch(t, "main", ""), []string{strings.Repeat("x", 60_000)}
		for index := range pushCount {
			updates := []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/", index), New: id}}
			h.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates, Options: options}})
		}
		ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, busyTime)
		startedAt, eventCount := time.Now(), 0
		for after, hasMore := "1", true; hasMore; {
			response := sendRequest(ctx, h.Instance, http.MethodGet, "/events?after="+after, "")
			assert.Less(t, response.Body.Len(), 5<<20/4)
			var page struct {
				Events  []struct{}
				Next    string
				HasMore bool `json:"has_more"`
			}
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
			after, hasMore, eventCount = page.Next, page.HasMore, eventCount+len(page.Events)
		}
		assert.Equal(t, pushCount, eventCount)
		assert.GreaterOrEqual(t, time.Since(startedAt), busyTime)
	})
}

func TestFeedMarksOnlyARewoundTagAsForced(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		parent := h.createBranch(t, "main", "")
		child := h.createBranch(t, "child", "", parent)
		moveTag := func(from, to object.ID) int {
			body := fmt.Sprintf(`{"updates": [{"ref": "tags/nightly", "old": "%s", "new": "%s"}]}`, from, to)
			return sendRequest(t.Context(), h.Instance, http.MethodPost, "/refs", body).Code
		}
		countForced := func() int {
			return strings.Count(sendRequest(t.Context(), h.Instance, http.MethodGet, "/events", "").Body.String(), `"forced":true`)
		}
		require.Equal(t, http.StatusOK, moveTag(object.ID{}, parent))
		require.Equal(t, http.StatusOK, moveTag(parent, child))
		assert.Zero(t, countForced())
		require.Equal(t, http.StatusOK, moveTag(child, parent))
		assert.Equal(t, 1, countForced())

		h.Submit(testRepository, repostate.Operation{Configure: &repostate.Configure{Protect: []string{"refs/tags/*"}}})
		assert.Equal(t, http.StatusConflict, moveTag(parent, child))
	})
}

func TestFeedOfARestoredRepositoryStartsAtItsCreation(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", "")
		require.Less(t, sendRequest(t.Context(), h.Instance, http.MethodDelete, "", "").Code, http.StatusMultipleChoices)
		require.Less(t, sendRequest(t.Context(), h.Instance, http.MethodPost, "/restore", "{}").Code, http.StatusMultipleChoices)
		expected := sendRequest(t.Context(), h.Instance, http.MethodGet, "/events?after=0", "").Body.String()
		require.Contains(t, expected, `"delete"`)
		assert.Equal(t, expected, sendRequest(t.Context(), h.Instance, http.MethodGet, "/events", "").Body.String())
	})
}
