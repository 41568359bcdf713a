package auth_test

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func loadRevocations(t *testing.T, target revocation.Target, entry revocation.Entry) *auth.Revocations {
	store := objstore.NewMemory()
	require.NoError(t, revocation.AddEntry(t.Context(), store, target, entry))
	revocations, err := auth.LoadRevocations(t.Context(), store, new(objstore.Clock))
	require.NoError(t, err)
	return revocations
}

func TestRevocationCoversEverySpellingOfOneToken(t *testing.T) {
	publicKey, key := generateKey(t)
	authenticator, expiresAt := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), time.Now().Add(time.Hour)
	token := signToken(t, key, expiresAt)
	inspected, err := auth.InspectToken(token)
	require.NoError(t, err)
	revocations := loadRevocations(t, revocation.NewTokenTarget(inspected.TokenID), revocation.Entry{})
	checkToken := func(token string) error {
		grant, err := authenticator.Authenticate(token)
		require.NoError(t, err)
		return revocations.FinishCheck(t.Context(), grant)
	}
	require.ErrorIs(t, checkToken(token), auth.ErrUnauthenticated)
	require.ErrorIs(t, checkToken(token[:len(token)-5]+"\n"+token[len(token)-5:]), auth.ErrUnauthenticated, "base64 ignores a line break")
	require.NoError(t, checkToken(signToken(t, key, expiresAt)))
}

func TestRevocationOfASubjectSparesLaterCredentials(t *testing.T) {
	revokedAt, target := time.Unix(100, 0), revocation.NewSubjectTarget("agent-7")
	revocations := loadRevocations(t, target, revocation.Entry{RevokedAt: revokedAt})
	require.ErrorIs(t, revocations.StartCheck(&auth.Grant{Subject: "agent-7"}), auth.ErrUnauthenticated)
	require.ErrorIs(t, revocations.StartCheck(&auth.Grant{Subject: "agent-7", IssuedAt: revokedAt.Add(-time.Second)}), auth.ErrUnauthenticated)
	require.NoError(t, revocations.StartCheck(&auth.Grant{Subject: "agent-7", IssuedAt: revokedAt}))
	require.NoError(t, revocations.StartCheck(&auth.Grant{Subject: "agent-70"}))

	expired := loadRevocations(t, target, revocation.Entry{RevokedAt: revokedAt, ExpiresAt: revokedAt.Add(time.Hour)})
	require.NoError(t, expired.StartCheck(&auth.Grant{Subject: "agent-7"}))
}

func TestRequestEndsBeforeTheEntryOfItsTokenCanExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		revoked := &auth.Grant{TokenID: "revoked", ExpiresAt: time.Now().Add(time.Minute)}
		other := &auth.Grant{TokenID: "other", ExpiresAt: revoked.ExpiresAt}
		revocations := loadRevocations(t, revocation.NewTokenTarget(revoked.TokenID), revocation.Entry{ExpiresAt: revoked.ExpiresAt.Add(auth.MaxTimeAfterExpiry)})
		time.Sleep(auth.MaxTimeAfterExpiry)
		require.ErrorContains(t, revocations.FinishCheck(t.Context(), revoked), "revoked")
		require.NoError(t, revocations.FinishCheck(t.Context(), other))
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, revocations.FinishCheck(t.Context(), revoked), auth.ErrUnauthenticated)
	})
}
