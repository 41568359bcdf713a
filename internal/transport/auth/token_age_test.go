package auth_test

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestHeldSinceIsBetweenTheIssueAndTheFirstVerification(t *testing.T) {
	for delay, expectedAge := range map[time.Duration]time.Duration{time.Millisecond: 0, time.Minute: time.Minute - 600*time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			publicKey, privateKey, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			time.Sleep(400 * time.Millisecond)
			token, err := auth.SignToken(privateKey, &auth.Grant{
				Subject: "agent", Scope: auth.ScopeRead, Repositories: []string{"acme/app"}, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
			})
			require.NoError(t, err)
			time.Sleep(delay)
			grant, err := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).Authenticate(token)
			require.NoError(t, err)
			require.Equal(t, expectedAge, time.Since(grant.HeldSince))
		})
	}
}
