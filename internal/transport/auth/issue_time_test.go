package auth_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func checkAfterRevocation(t *testing.T, issuedAt time.Time) error {
	revocations := loadRevocations(t, revocation.NewSubjectTarget("agent-7"), revocation.Entry{RevokedAt: time.Now()})
	return revocations.FinishCheck(t.Context(), &auth.Grant{Subject: "agent-7", IssuedAt: issuedAt})
}

func TestRevocationCoversAnIssueTimeInMilliseconds(t *testing.T) {
	require.ErrorIs(t, checkAfterRevocation(t, time.Unix(time.Now().UnixMilli(), 0)), auth.ErrUnauthenticated)
}

// The token equals one that is issued after the revocation. See journal/bugs/revocation-misses-token-of-fast-clock.md.
func TestRevocationCoversATokenFromAnotherHostWithAFastClock(t *testing.T) {
	var violation error
	if checkAfterRevocation(t, time.Now().Add(time.Hour)) == nil {
		violation = errors.New("the earlier token is accepted")
	}
	knownbug.ExpectFailure(t, violation, "earlier token is accepted")
}

func TestTokenThatIsNeverValidIsRefused(t *testing.T) {
	publicKey, key := generateKey(t)
	for _, notBefore := range []any{int64(math.MaxInt64), 1e30, "9223372036854775807"} {
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"sub": "s", "aud": "packlog", "exp": time.Now().Unix() + 3600, "nbf": notBefore, "scope": "read", "repositories": []string{"*"},
		}).SignedString(key)
		require.NoError(t, err)
		_, err = auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).Authenticate(token)
		require.ErrorContains(t, err, "not valid yet", notBefore)
	}
}

func TestRefusedTokensCorrectAWrongSampleOfTheStoreClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := new(objstore.Clock)
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			clock.AddSample(time.Now(), time.Now())
			return send(ctx)
		})
		revocations, err := auth.LoadRevocations(t.Context(), store, clock)
		require.NoError(t, err)
		publicKey, key := generateKey(t)
		authenticator, token := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), signToken(t, key, time.Now().Add(time.Hour))
		authenticator.SetClock(revocations.ReadTime)

		clock.AddSample(time.Now().Add(2*time.Hour), time.Now())
		for range 10 {
			time.Sleep(time.Second)
			_, err = authenticator.Authenticate(token)
		}
		require.NoError(t, err)
	})
}

func TestRevocationOnAFastInstanceCoversOnlyEarlierTokens(t *testing.T) {
	for _, lead := range []time.Duration{0, 20 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			clock, readStoreTime := new(objstore.Clock), func() time.Time { return time.Now().Add(-lead).Truncate(time.Second) }
			clock.AddSample(readStoreTime(), time.Now())
			revocations := auth.NewRevocations(objstore.NewMemory(), clock)
			earlier := &auth.Grant{Subject: "agent", IssuedAt: clock.ReadTime()}
			_, err := revocations.Revoke(t.Context(), auth.RevocationRequest{Subject: "agent", TTL: time.Minute, IsFromRemoteHost: true})
			require.NoError(t, err)
			require.ErrorIs(t, revocations.FinishCheck(t.Context(), earlier), auth.ErrUnauthenticated, lead)
			require.NoError(t, revocations.FinishCheck(t.Context(), &auth.Grant{Subject: "agent", IssuedAt: readStoreTime()}), lead)
		})
	}
}
