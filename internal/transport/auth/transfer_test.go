package auth_test

import (
	"crypto/ed25519"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestTransferCredentialAllowsOnlyWhatItAndItsTokenState(t *testing.T) {
	otherPublicKey, _ := generateKey(t)
	_, inactiveKey := generateKey(t)
	publicKey, key := generateKey(t)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{otherPublicKey, publicKey}, auth.ScopeNone)
	authenticateTransfer := func(credential string) (*auth.Grant, error) {
		return authenticator.AuthenticateLFSRequest(&http.Request{Header: http.Header{auth.LFSTransferHeader: {credential}}})
	}
	signTransfer := func(token string, transfer auth.Transfer) string {
		transfer.OID = "abc"
		credential, err := auth.SignTransfer(&http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}, transfer)
		require.NoError(t, err)
		return credential
	}
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	token, download := signToken(t, key, future), auth.Transfer{Scope: auth.ScopeRead, Repository: "acme/app", ExpiresAt: future}
	credential := signTransfer(token, download)

	tokenGrant, err := authenticator.Authenticate(token)
	require.NoError(t, err)
	expected := *tokenGrant // Revocations match its TokenID, Subject and IssuedAt.
	expected.Scope, expected.Repositories, expected.TransferOID = auth.ScopeRead, []string{"acme/app"}, "abc"
	grant, err := authenticateTransfer(credential)
	require.NoError(t, err)
	assert.EqualExportedValues(t, &expected, grant)
	require.ErrorIs(t, grant.Authorize("acme/other", auth.ScopeRead), auth.ErrForbidden)
	assert.Equal(t, tokenGrant.Repositories, grant.WithTokenRepositories().Repositories)

	invalidCredentials := []string{
		"Bearer " + token,
		credential[:len(credential)-4],
		signTransfer(signToken(t, inactiveKey, future), download),
		signTransfer(signToken(t, key, past), download),
		signTransfer(token, auth.Transfer{Scope: auth.ScopeRead, Repository: "acme/app", ExpiresAt: past}),
		signTransfer(token, auth.Transfer{Scope: auth.ScopeRead, Repository: "other/app", ExpiresAt: future}),
		signTransfer(token, auth.Transfer{Scope: auth.ScopeRead, Repository: "acme/*", ExpiresAt: future}),
	}
	readToken, err := auth.SignToken(key, &auth.Grant{Subject: "reader", Scope: auth.ScopeRead, Repositories: []string{"*"}, ExpiresAt: future})
	require.NoError(t, err)
	invalidCredentials = append(invalidCredentials, signTransfer(readToken, auth.Transfer{Scope: auth.ScopeWrite, Repository: "acme/app", ExpiresAt: future}))
	for index := range credential {
		invalidCredentials = append(invalidCredentials, credential[:index]+string(credential[index]^1)+credential[index+1:])
	}
	for _, invalid := range invalidCredentials {
		_, err := authenticateTransfer(invalid)
		require.ErrorIs(t, err, auth.ErrUnauthenticated, invalid)
	}
}
