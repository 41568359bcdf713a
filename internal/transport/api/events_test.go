package api

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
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
		assert.Equal(t, strings.Repeat("id: 1\n\n", 1+int(tokenTTL/heartbeatInterval)), response.Body.String())
	})
}
