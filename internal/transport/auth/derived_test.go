package auth_test

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func TestDerivedCredentialIsRevokedExactlyWithItsOrigin(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator, expiresAt := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), time.Now().Add(time.Hour)
	authenticateLFS := func(headerName, value string) *auth.Grant {
		grant, err := authenticator.AuthenticateLFSRequest(&http.Request{Header: http.Header{headerName: {value}}})
		require.NoError(t, err)
		return grant
	}
	for _, patterns := range [][]string{{"*"}, {"acme*/app"}, {"acme/app"}, {"acme/*", "globex/*"}, {"*", "globex/app"}} {
		origin := &auth.Grant{Subject: "agent", Scope: auth.ScopeWrite, Repositories: patterns, Refs: []string{"refs/heads/a"}}
		token, err := auth.SignToken(key, origin.DeriveLFSGrant("acme/app", auth.ScopeRead, expiresAt))
		require.NoError(t, err)
		transfer, err := auth.SignTransfer(&http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}},
			auth.Transfer{Scope: auth.ScopeRead, Repository: "acme/app", OID: "abc", ExpiresAt: expiresAt})
		require.NoError(t, err)
		for _, derived := range []*auth.Grant{authenticateLFS("Authorization", "Bearer "+token), authenticateLFS(auth.LFSTransferHeader, transfer)} {
			assert.False(t, derived.WithTokenRepositories().Allows("globex/app", auth.ScopeRead))
			for _, target := range []revocation.Target{
				revocation.NewNamespaceTarget("acme"), revocation.NewNamespaceTarget("globex"), revocation.NewSubjectTarget("agent"),
			} {
				revocations := loadRevocations(t, target, revocation.Entry{RevokedAt: time.Now()})
				assert.Equal(t, revocations.FinishCheck(t.Context(), origin), revocations.FinishCheck(t.Context(), derived), "%v after the revocation of %s", patterns, target)
			}
		}
	}
}

func TestLFSTokenCoversHundredsOfNamespaces(t *testing.T) {
	publicKey, key := generateKey(t)
	origin := &auth.Grant{Subject: "runner", Scope: auth.ScopeRead, Repositories: []string{"acme/*"}}
	signWithNamespaces := func(namespaceCount int) (string, error) {
		for index := len(origin.Repositories); index < namespaceCount; index++ {
			origin.Repositories = append(origin.Repositories, fmt.Sprintf("customer-project-%d/*", index))
		}
		return auth.SignToken(key, origin.DeriveLFSGrant("acme/app", auth.ScopeRead, time.Now().Add(time.Hour)))
	}
	token, err := signWithNamespaces(800)
	require.NoError(t, err)
	request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
	derived, err := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).AuthenticateLFSRequest(request)
	require.NoError(t, err)
	for namespace, isRevoked := range map[string]bool{"acme": true, "customer-project-799": true, "customer-project-800": false} {
		revocations := loadRevocations(t, revocation.NewNamespaceTarget(namespace), revocation.Entry{RevokedAt: time.Now()})
		assert.Equal(t, isRevoked, revocations.FinishCheck(t.Context(), derived) != nil, namespace)
	}
	_, err = signWithNamespaces(1000)
	assert.ErrorContains(t, err, "the token is too long")
}

func TestLFSTokenOfTheLastReleaseIsRevokedWithItsOrigin(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticate := func(claims jwt.MapClaims) (*auth.Grant, error) {
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
		require.NoError(t, err)
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
		return auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).AuthenticateLFSRequest(request)
	}
	origin := &auth.Grant{Subject: "runner", Scope: auth.ScopeRead, Repositories: []string{"acme/*", "globex/*"}}
	token, err := auth.SignToken(key, origin.DeriveLFSGrant("acme/app", auth.ScopeRead, time.Now().Add(time.Hour)))
	require.NoError(t, err)
	claims := jwt.MapClaims{}
	_, _, err = jwt.NewParser().ParseUnverified(token, claims)
	require.NoError(t, err)

	withoutIssuer := maps.Clone(claims)
	delete(withoutIssuer, "iss")
	_, err = authenticate(withoutIssuer)
	require.ErrorContains(t, err, `unsupported claim "origin_namespaces"`)

	claims["jti"] = fmt.Sprint(claims["jti"], ":", claims["origin_namespaces"])
	delete(claims, "origin_namespaces")
	derived, err := authenticate(claims)
	require.NoError(t, err)
	assert.Error(t, loadRevocations(t, revocation.NewNamespaceTarget("globex"), revocation.Entry{RevokedAt: time.Now()}).FinishCheck(t.Context(), derived))
}
