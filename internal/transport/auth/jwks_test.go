package auth_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// NewJWKSEndpoint only parses its argument, and sends no request.
func TestJWKSURLNeedsHTTPSOrALoopbackAddress(t *testing.T) {
	for text, isValid := range map[string]bool{
		"https://keys.invalid/jwks": true, "http://localhost:1/jwks": true, "http://[::1]:1": true,
		"http://keys.invalid/jwks": false, "keys.invalid/jwks": false, "ftp://localhost/jwks": false,
	} {
		_, err := auth.NewJWKSEndpoint(text)
		assert.Equal(t, isValid, err == nil, text)
	}
}

func TestJWKSIgnoresOtherKeysOfAnyForm(t *testing.T) {
	publicKey, _ := generateKey(t)
	for _, otherKey := range []string{`{"kty": "RSA", "kid": 1}`, `{"kty": "EC", "x": [1], "crv": 7}`, `{"kty": {}, "use": ["sig"]}`, `null`, `"text"`} {
		provider := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(response, `{"keys": [%s, {"kty": "OKP", "crv": "Ed25519", "kid": 2, "x": %q}]}`, otherKey, base64.RawURLEncoding.EncodeToString(publicKey))
		}))
		t.Cleanup(provider.Close)
		endpoint, err := auth.NewJWKSEndpoint(provider.URL)
		require.NoError(t, err)
		keys, err := endpoint.FetchKeys(t.Context())
		require.NoError(t, err, otherKey)
		assert.Equal(t, []ed25519.PublicKey{publicKey}, keys, otherKey)
	}
}
