package auth_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestRepositoryPatternWithAnEmptyComponentIsRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	for _, pattern := range []string{"/*", "*/", "/*/", " /*", "/ *", "//*", "/*.git", "/app", "acme/", "/"} {
		_, err := auth.SignToken(key, &auth.Grant{Subject: "s", Scope: auth.ScopeRead, Repositories: []string{pattern}})
		assert.ErrorContains(t, err, "invalid repository pattern", pattern)

		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"sub": "s", "aud": "packlog", "exp": time.Now().Unix() + 3600, "scope": "read", "repositories": []string{pattern},
		}).SignedString(key)
		require.NoError(t, err)
		_, err = authenticator.Authenticate(token)
		assert.ErrorIs(t, err, auth.ErrUnauthenticated, pattern)
	}
}

func TestTokenThatRelease040SignedForAnEmptyNamespaceIsRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	// These are the claims of "token create --repository '/*'" in 0.4.0, and also those of --repository '*'.
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"sub": "s", "aud": []string{"packlog"}, "exp": time.Now().Unix() + 3600, "iat": time.Now().Unix(), "jti": "ANRS7UEBDQCAXS", "scope": "read", "repositories": []string{"*"},
	}).SignedString(key)
	require.NoError(t, err)
	var violation error
	if grant, err := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).Authenticate(token); err == nil && grant.Authorize("other/app", auth.ScopeRead) == nil {
		violation = errors.New("the token reads another namespace")
	}
	knownbug.ExpectFailure(t, violation, "another namespace")
}
