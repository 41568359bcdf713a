package auth_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func generateKey(t testing.TB) (ed25519.PublicKey, ed25519.PrivateKey) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return publicKey, privateKey
}

func signToken(t testing.TB, key ed25519.PrivateKey, expiresAt time.Time) string {
	token, err := auth.SignToken(key, &auth.Grant{
		Subject: "agent-7", Scope: auth.ScopeWrite, Repositories: []string{"Acme/*"},
		Refs: []string{"refs/heads/agent-7/*"}, ExpiresAt: expiresAt,
	})
	require.NoError(t, err)
	return token
}

func TestEveryActiveKeyVerifiesTokens(t *testing.T) {
	oldPublicKey, oldKey := generateKey(t)
	newPublicKey, newKey := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{oldPublicKey, newPublicKey}, auth.ScopeNone)
	expiresAt := time.Unix(time.Now().Unix()+3600, 0)
	for _, key := range []ed25519.PrivateKey{oldKey, newKey} {
		grant, err := authenticator.Authenticate(signToken(t, key, expiresAt))
		require.NoError(t, err)
		assert.Equal(t, &auth.Grant{
			Subject: "agent-7", Scope: auth.ScopeWrite, Repositories: []string{"acme/*"},
			Refs: []string{"refs/heads/agent-7/*"}, ExpiresAt: expiresAt, TokenID: grant.TokenID,
		}, grant)
	}
}

func TestCachedTokenExpires(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	now := time.Now()
	authenticator.SetClock(func() time.Time { return now })
	token := signToken(t, key, now.Add(time.Hour))
	_, err := authenticator.Authenticate(token)
	require.NoError(t, err)

	now = now.Add(time.Hour)
	_, err = authenticator.Authenticate(token)
	require.ErrorContains(t, err, "the token expired")
}

func TestInvalidTokensAreRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	_, inactiveKey := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeRead)
	expiresAt := time.Now().Add(time.Hour)
	signClaims := func(method jwt.SigningMethod, key any, omittedClaim string) string {
		claims := jwt.MapClaims{"sub": "s", "aud": "packlog", "exp": expiresAt.Unix(), "scope": "admin", "repositories": []string{"*"}}
		delete(claims, omittedClaim)
		token, err := jwt.NewWithClaims(method, claims).SignedString(key)
		require.NoError(t, err)
		return token
	}
	valid := signClaims(jwt.SigningMethodEdDSA, key, "")
	_, err := authenticator.Authenticate(valid)
	require.NoError(t, err)
	other := signToken(t, key, expiresAt)

	for name, token := range map[string]string{
		"not a JWT":          "password",
		"truncated":          valid[:len(valid)-3],
		"too long":           strings.Repeat("a", 10_000),
		"other signature":    valid[:strings.LastIndex(valid, ".")] + other[strings.LastIndex(other, "."):],
		"inactive key":       signToken(t, inactiveKey, expiresAt),
		"expired":            signToken(t, key, time.Now().Add(-time.Second)),
		"algorithm none":     signClaims(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, ""),
		"symmetric":          signClaims(jwt.SigningMethodHS256, []byte(publicKey), ""),
		"without expiry":     signClaims(jwt.SigningMethodEdDSA, key, "exp"),
		"without audience":   signClaims(jwt.SigningMethodEdDSA, key, "aud"),
		"without subject":    signClaims(jwt.SigningMethodEdDSA, key, "sub"),
		"without scope":      signClaims(jwt.SigningMethodEdDSA, key, "scope"),
		"without repository": signClaims(jwt.SigningMethodEdDSA, key, "repositories"),
	} {
		_, err := authenticator.Authenticate(token)
		require.ErrorIs(t, err, auth.ErrUnauthenticated, name)
		assert.NotContains(t, err.Error(), token[len(token)-8:], name)
	}
}

func TestClaimThatWouldRestrictNothingIsRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	authenticateWithClaim := func(name string, value any) error {
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"sub": "s", "aud": "packlog", "exp": time.Now().Unix() + 3600, "iat": 1, "nbf": 1, "iss": "issuer", "jti": "1",
			"scope": "write", "repositories": []string{"*"}, name: value,
		}).SignedString(key)
		require.NoError(t, err)
		_, err = authenticator.Authenticate(token)
		return err
	}
	patterns := []string{"refs/heads/agent-7/*"}
	require.NoError(t, authenticateWithClaim("refs", patterns))
	require.ErrorContains(t, authenticateWithClaim("refs", []string{}), `claim "refs" is empty`)
	require.ErrorContains(t, authenticateWithClaim("refs", nil), `claim "refs" is empty`)
	require.ErrorContains(t, authenticateWithClaim("scope", "openid read"), `claim "scope" is invalid`)
	require.ErrorContains(t, authenticateWithClaim("refs", "main"), `claim "refs" is invalid`)
	require.ErrorContains(t, authenticateWithClaim("exp", "tomorrow"), `claim "exp" is invalid`)
	require.ErrorContains(t, authenticateWithClaim("refs", []string{""}), "invalid ref pattern")
	for _, name := range []string{"ref", "Refs", "branches"} {
		require.ErrorContains(t, authenticateWithClaim(name, patterns), `unsupported claim "`+name)
	}
}

// encodedClaims is a payload that no map can express.
type encodedClaims struct {
	jwt.RegisteredClaims
	json.RawMessage
}

func TestDuplicateClaimIsRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	authenticateWithMember := func(member string) error {
		const format = `{"sub":"s","aud":"packlog","exp":%d,"scope":"write","repositories":["a/b"],"refs":["refs/heads/a"],%s}`
		claims := encodedClaims{RawMessage: fmt.Appendf(nil, format, time.Now().Unix()+3600, member)}
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
		require.NoError(t, err)
		_, err = authenticator.Authenticate(token)
		return err
	}
	require.NoError(t, authenticateWithMember(`"iss":"issuer"`))
	for _, member := range []string{`"refs":["refs/*"]`, `"r\u0065fs":["refs/*"]`, `"repositories":["*"]`} {
		require.ErrorContains(t, authenticateWithMember(member), "occurs more than once", member)
	}
}

func authorizeRequest(authenticator *auth.Authenticator, request *http.Request, name reponame.Name, scope auth.Scope) (*auth.Grant, error) {
	grant, err := authenticator.AuthenticateRequest(request)
	if err != nil {
		return nil, err
	}
	return grant, grant.Authorize(name, scope)
}

func TestAnonymousAccess(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	_, err := authorizeRequest(auth.NewAuthenticator(nil, auth.ScopeNone), request, "a/b", auth.ScopeRead)
	require.ErrorIs(t, err, auth.ErrUnauthenticated)

	authenticator := auth.NewAuthenticator(nil, auth.ScopeRead)
	grant, err := authorizeRequest(authenticator, request, "a/b", auth.ScopeRead)
	require.NoError(t, err)
	assert.Equal(t, "anonymous", grant.Subject)
	_, err = authorizeRequest(authenticator, request, "a/b", auth.ScopeWrite)
	require.ErrorIs(t, err, auth.ErrUnauthenticated, "git sends its credentials only after a 401")
}

func TestTokenLocationsInRequest(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeWrite)
	token := signToken(t, key, time.Now().Add(time.Hour))
	for name, addToken := range map[string]func(*http.Request){
		"password":                              func(r *http.Request) { r.SetBasicAuth("anyone", token) },
		"password with CRLF":                    func(r *http.Request) { r.SetBasicAuth("", token+"\r\n") },
		"user name":                             func(r *http.Request) { r.SetBasicAuth(token, "") },
		"user name with a placeholder password": func(r *http.Request) { r.SetBasicAuth(token, "x-oauth-basic") },
		"password of a user name with dots":     func(r *http.Request) { r.SetBasicAuth("first.last@example.com", token) },
		"bearer":                                func(r *http.Request) { r.Header.Set("Authorization", "bearer  "+token) },
		"another scheme":                        func(r *http.Request) { r.Header.Set("Authorization", "token "+token) },
		"no scheme":                             func(r *http.Request) { r.Header.Set("Authorization", token) },
		"basic without encoding":                func(r *http.Request) { r.Header.Set("Authorization", "Basic "+token) },
		"basic without a colon": func(r *http.Request) {
			r.Header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(token+"\n")))
		},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		addToken(request)
		_, err := authorizeRequest(authenticator, request, "acme/app", auth.ScopeWrite)
		require.NoError(t, err, name)
		_, err = authorizeRequest(authenticator, request, "other/app", auth.ScopeRead)
		require.ErrorIs(t, err, auth.ErrForbidden, name)
	}
}

func TestForeignAuthorizationIsAnonymous(t *testing.T) {
	publicKey, _ := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeRead)
	for _, header := range []string{"Negotiate YIIFzw==", "Basic Og==", "Bearer", `Digest username="a.b", realm="c.d"`, "Custom 10.0.1"} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("Authorization", header)
		grant, err := authorizeRequest(authenticator, request, "a/b", auth.ScopeRead)
		require.NoError(t, err, header)
		assert.Equal(t, "anonymous", grant.Subject, header)
	}
}

func BenchmarkAuthenticate(b *testing.B) {
	publicKey, key := generateKey(b)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	token := signToken(b, key, time.Now().Add(time.Hour))
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			_, _ = authenticator.Authenticate(token)
		}
	})
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			_, _ = authenticator.VerifyToken(token)
		}
	})
}
