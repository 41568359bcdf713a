package e2e

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// generateWebKey returns a JSON Web Key, and a token that it verifies.
func generateWebKey(t *testing.T) (webKey, token string) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	token, err = auth.SignToken(key, &auth.Grant{Subject: "agent", Scope: auth.ScopeRead, Repositories: []string{"jwks/*"}, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	return fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "x": %q}`, base64.RawURLEncoding.EncodeToString(publicKey)), token
}

func TestKeysOfTheJWKSURLRotateWithoutARestart(t *testing.T) {
	t.Parallel()
	var document atomic.Value
	var fetchCount atomic.Int64
	provider := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fetchCount.Add(1)
		_, _ = fmt.Fprint(response, document.Load())
	}))
	t.Cleanup(provider.Close)
	oldKey, oldToken := generateWebKey(t)
	newKey, newToken := generateWebKey(t)
	document.Store(`{"keys": [` + oldKey + `]}`)
	cluster := GetSharedCluster(t)
	server := cluster.StartServerOf(t, GetBinary(t), "--jwks-url", provider.URL, "--jwks-refresh-interval", "20ms")
	for _, step := range []struct {
		document             string
		oldStatus, newStatus int
	}{
		{`{"keys": [{"kty": "RSA", "n": "AQAB", "e": "AQAB"}, ` + oldKey + `]}`, http.StatusOK, http.StatusUnauthorized},
		{`{"keys": [` + oldKey + "," + newKey + `]}`, http.StatusOK, http.StatusOK},
		{`{"error": "unavailable"}`, http.StatusOK, http.StatusOK},
		{`{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": "AQAB"}]}`, http.StatusOK, http.StatusOK},
		{`{"keys": [` + newKey + `]}`, http.StatusUnauthorized, http.StatusOK},
		{`{"keys": []}`, http.StatusUnauthorized, http.StatusUnauthorized},
	} {
		document.Store(step.document)
		expectedCount := fetchCount.Load() + 2 // The second fetch starts after the first has been applied.
		require.Eventually(t, func() bool { return fetchCount.Load() >= expectedCount }, time.Minute, 5*time.Millisecond)
		for token, expectedStatus := range map[string]int{oldToken: step.oldStatus, newToken: step.newStatus, cluster.Token: http.StatusOK} {
			require.Equal(t, expectedStatus, sendHTTPRequest(t, "GET", server.URL+"/api/v1/repositories?prefix=jwks/", token, "").status, step.document)
		}
	}
	operator := cluster.NewWorkspace(t)
	requireFailure(t, operator.TryRun("", GetBinary(t), "serve", "--listen", "127.0.0.1:0", "--jwks-url", provider.URL), "no Ed25519 key")
}
