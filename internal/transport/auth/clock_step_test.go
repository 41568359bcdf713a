package auth_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// revokeAtOffset sends request from a new process, while the clock of store has offset.
func revokeAtOffset(t *testing.T, store *storetest.SkewedStore, offset time.Duration, request auth.RevocationRequest) auth.Revocation {
	store.SetOffset(offset)
	result, err := auth.NewRevocations(store.Connect()).Revoke(t.Context(), request)
	require.NoError(t, err)
	return result
}

func TestRevocationEntryIsDroppedOnlyAfterItsExpiryByBothClocks(t *testing.T) {
	for _, isFromRemoteHost := range []bool{false, true} {
		for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				memory := objstore.NewMemory()
				store := storetest.NewSkewedStore(memory)
				first := revokeAtOffset(t, store, min(offset, 0), auth.RevocationRequest{Subject: "agent", TTL: time.Hour, IsFromRemoteHost: isFromRemoteHost})
				isStoredAfterRevocation := func() bool {
					revokeAtOffset(t, store, offset, auth.RevocationRequest{Subject: "other", IsFromRemoteHost: isFromRemoteHost})
					list, err := revocation.NewCache(memory).LoadRecentList(t.Context())
					require.NoError(t, err)
					return len(list.Entries[first.Target]) > 0
				}
				assert.True(t, isStoredAfterRevocation(), offset)
				time.Sleep(time.Hour + time.Minute)
				assert.False(t, isStoredAfterRevocation(), offset)
			})
		}
	}
}

func TestKeyOfARevocationLastsItsLifetimeAcrossAStepOfTheStoreClock(t *testing.T) {
	const step = 2 * time.Hour
	for _, offsets := range [][2]time.Duration{{-step, 0}, {0, step}, {-step, -step}, {step, step}} {
		synctest.Test(t, func(t *testing.T) {
			store := storetest.NewSkewedStore(objstore.NewMemory())
			request := auth.RevocationRequest{Subject: "agent", IsFromRemoteHost: true, ID: 1}
			first := revokeAtOffset(t, store, offsets[0], request)
			time.Sleep(10 * time.Minute)
			assert.Equal(t, first.RevokedAt, revokeAtOffset(t, store, offsets[1], request).RevokedAt, offsets)
			time.Sleep(2*time.Minute + max(0, offsets[0]))
			assert.NotEqual(t, first.RevokedAt, revokeAtOffset(t, store, offsets[1], request).RevokedAt, offsets)
		})
	}
}

// isRevokedAtOffset reports whether a new process refuses an authorized key of subject, while the clock of store has offset.
func isRevokedAtOffset(t *testing.T, store *storetest.SkewedStore, offset time.Duration, subject string) bool {
	store.SetOffset(offset)
	err := auth.NewRevocations(store.Connect()).FinishCheck(t.Context(), &auth.Grant{Subject: subject})
	if err != nil {
		require.ErrorIs(t, err, auth.ErrUnauthenticated)
	}
	return err != nil
}

// See journal/bugs/slow-store-clock-shortens-revocation.md.
func TestRevocationLastsItsTTLIfTheStoreClockWasBehind(t *testing.T) {
	var violation error
	for _, isFromRemoteHost := range []bool{false, true} {
		for _, offsets := range [][2]time.Duration{{-2 * time.Hour, 0}, {-20 * time.Minute, 0}, {-2 * time.Hour, -2 * time.Hour}} {
			synctest.Test(t, func(t *testing.T) {
				store := storetest.NewSkewedStore(objstore.NewMemory())
				revokeAtOffset(t, store, offsets[0], auth.RevocationRequest{Subject: "agent", TTL: time.Hour, IsFromRemoteHost: isFromRemoteHost})
				isRevokedAtStart := isRevokedAtOffset(t, store, offsets[1], "agent")
				// This revision must keep the first entry, although its own has a later ExpiresAt after the correction.
				revokeAtOffset(t, store, offsets[1], auth.RevocationRequest{Subject: "agent", TTL: time.Minute, IsFromRemoteHost: isFromRemoteHost})
				time.Sleep(59 * time.Minute)
				if !isRevokedAtStart || !isRevokedAtOffset(t, store, offsets[1], "agent") {
					assert.NotEqual(t, offsets[0], offsets[1], "the revocation has ended before its TTL without a step of the store's clock")
					violation = errors.New("the revocation has ended before its TTL")
				}
				time.Sleep(2 * time.Minute)
				assert.False(t, isRevokedAtOffset(t, store, offsets[1], "agent"), offsets)
			})
		}
	}
	knownbug.ExpectFailure(t, violation, "ended before its TTL")
}

func TestExpiredRevocationStaysExpiredIfItsWriterClockWasAhead(t *testing.T) {
	for _, isFromRemoteHost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := storetest.NewSkewedStore(objstore.NewMemory())
			revokeAtOffset(t, store, -2*time.Hour, auth.RevocationRequest{Subject: "agent", TTL: 10 * time.Minute, IsFromRemoteHost: isFromRemoteHost})
			for _, offset := range []time.Duration{-time.Hour, time.Minute} {
				assert.False(t, isRevokedAtOffset(t, store, offset, "agent"), offset)
			}
		})
	}
}

func TestReplaceEndsARevocationThatWasWrittenWhileTheStoreClockWasBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(objstore.NewMemory())
		revokeAtOffset(t, store, -2*time.Hour, auth.RevocationRequest{Subject: "agent", TTL: time.Hour})
		revokeAtOffset(t, store, 0, auth.RevocationRequest{Subject: "agent", TTL: time.Minute, ReplacesEarlier: true})
		time.Sleep(2 * time.Minute)
		assert.False(t, isRevokedAtOffset(t, store, 0, "agent"))
	})
}

// The instance reads the same as one whose own clock is ahead. See journal/bugs/slow-store-clock-shortens-revocation.md.
func TestRevocationThroughTheAPICoversEarlierTokensWhileTheStoreClockIsBehind(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store, earlier := storetest.NewSkewedStore(objstore.NewMemory()), &auth.Grant{Subject: "agent", IssuedAt: time.Now()}
		revokeAtOffset(t, store, -2*time.Hour, auth.RevocationRequest{Subject: "agent", IsFromRemoteHost: true})
		if auth.NewRevocations(store.Connect()).FinishCheck(t.Context(), earlier) == nil {
			violation = errors.New("the earlier token is accepted")
		}
	})
	knownbug.ExpectFailure(t, violation, "earlier token is accepted")
}
