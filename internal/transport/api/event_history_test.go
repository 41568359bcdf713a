package api

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestLaterTokenReadsOnlyTheDeletionOfAPurgedRepository(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		handler := NewHandler(Options{Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Repositories: h.Node.Repositories})
		readsRefName := func(issuedAt time.Time, query string) bool {
			token, err := auth.SignToken(key, &auth.Grant{Subject: "reader", Scope: auth.ScopeRead, Repositories: []string{"*"}, IssuedAt: issuedAt, ExpiresAt: time.Now().Add(time.Hour)})
			require.NoError(t, err)
			request, response := httptest.NewRequest(http.MethodGet, BasePath+"/repositories/"+string(testRepository)+"/events"+query, nil), httptest.NewRecorder()
			request.SetBasicAuth("user", token)
			handler.ServeHTTP(response, request)
			require.Contains(t, response.Body.String(), `"kind":"delete"`)
			return strings.Contains(response.Body.String(), "confidential")
		}
		earlier := time.Now()
		h.createBranch(t, "confidential", "")
		h.Submit(testRepository, repostate.Operation{Delete: &repostate.Delete{}})
		time.Sleep(2 * time.Second)
		assert.True(t, readsRefName(time.Now(), ""), "the repository can be restored")

		h.RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})

		for _, query := range []string{"", "?after=0"} {
			assert.True(t, readsRefName(earlier, query))
			assert.False(t, readsRefName(time.Now(), query))
		}
	})
}
