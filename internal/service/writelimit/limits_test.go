package writelimit

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestRateLimiterRefillsTheBudgetOfEachSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, policy := newLimiters(objstore.NewMemory(), 1)[0], Policy{Limits: Limits{MaxWritesPerMinute: 6}, Subject: "agent"}
		for range 6 {
			require.NoError(t, limiter.AdmitWrite(t.Context(), policy))
		}
		exceeded, _ := errors.AsType[RateError](limiter.AdmitWrite(t.Context(), policy))
		assert.Equal(t, 10, exceeded.RetryAfterSeconds)
		require.NoError(t, limiter.AdmitWrite(t.Context(), Policy{Limits: policy.Limits, Subject: "other"}))
		time.Sleep(9 * time.Second)
		require.ErrorIs(t, limiter.AdmitWrite(t.Context(), policy), ErrExceeded)
		time.Sleep(time.Second)
		require.NoError(t, limiter.AdmitWrite(t.Context(), policy))
		require.ErrorIs(t, limiter.AdmitWrite(t.Context(), policy), ErrExceeded)
	})
}

// git-lfs repeats a refused upload after its Retry-After, 8 times at most.
func TestConcurrentUploadsAboveTheRateSucceedWithinTheRetriesOfGitLFS(t *testing.T) {
	const uploadCount, maxRetryCount = 100, 8
	for _, writesPerMinute := range []int64{10, 60, 90} {
		synctest.Test(t, func(t *testing.T) {
			limiter, policy := newLimiters(objstore.NewMemory(), 1)[0], Policy{Limits: Limits{MaxWritesPerMinute: writesPerMinute}, Subject: "agent"}
			startedAt := time.Now()
			var uploads sync.WaitGroup
			for range uploadCount {
				uploads.Go(func() {
					for retryCount := 0; assert.LessOrEqual(t, retryCount, maxRetryCount); retryCount++ {
						exceeded, isRefused := errors.AsType[RateError](limiter.AdmitUpload(t.Context(), policy))
						if !isRefused {
							return
						}
						time.Sleep(time.Duration(exceeded.RetryAfterSeconds) * time.Second)
					}
				})
			}
			uploads.Wait()
			assert.NoError(t, limiter.AdmitWrite(t.Context(), policy), "the push that follows")
			minimum := time.Duration(uploadCount+1-writesPerMinute) * time.Minute / time.Duration(writesPerMinute)
			assert.InEpsilon(t, minimum.Seconds(), time.Since(startedAt).Seconds(), 0.15)
		})
	}
}

func TestOnlyThePushAfterUploadsWaitsForTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, policy, startedAt := newLimiters(objstore.NewMemory(), 1)[0], Policy{Limits: Limits{MaxWritesPerMinute: 60}, Subject: "agent"}, time.Now()
		for range 60 {
			require.NoError(t, limiter.AdmitUpload(t.Context(), policy))
		}
		require.NoError(t, limiter.AdmitPush(t.Context(), policy))
		require.ErrorIs(t, limiter.AdmitPush(t.Context(), policy), ErrExceeded)
		assert.Equal(t, time.Second, time.Since(startedAt))
	})
}
