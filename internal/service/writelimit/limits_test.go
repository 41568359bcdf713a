package writelimit

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

func TestRateLimiterRefillsTheBudgetOfEachSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, policy := NewRateLimiter(), Policy{Limits: Limits{MaxWritesPerMinute: 6}, Subject: "agent"}
		for range 6 {
			require.NoError(t, limiter.AdmitWrite(policy))
		}
		exceeded, _ := errors.AsType[RateError](limiter.AdmitWrite(policy))
		assert.Equal(t, 10, exceeded.RetryAfterSeconds)
		require.NoError(t, limiter.AdmitWrite(Policy{Limits: policy.Limits, Subject: "other"}))
		time.Sleep(9 * time.Second)
		require.ErrorIs(t, limiter.AdmitWrite(policy), ErrExceeded)
		time.Sleep(time.Second)
		require.NoError(t, limiter.AdmitWrite(policy))
		require.ErrorIs(t, limiter.AdmitWrite(policy), ErrExceeded)
	})
}

// git-lfs repeats a refused upload after its Retry-After, 8 times at most.
func TestConcurrentUploadsAboveTheRateSucceedWithinTheRetriesOfGitLFS(t *testing.T) {
	const uploadCount, maxRetryCount = 100, 8
	for _, writesPerMinute := range []int64{10, 60, 90} {
		synctest.Test(t, func(t *testing.T) {
			limiter, policy := NewRateLimiter(), Policy{Limits: Limits{MaxWritesPerMinute: writesPerMinute}, Subject: "agent"}
			startedAt := time.Now()
			var uploads sync.WaitGroup
			for range uploadCount {
				uploads.Go(func() {
					for retryCount := 0; assert.LessOrEqual(t, retryCount, maxRetryCount); retryCount++ {
						exceeded, isRefused := errors.AsType[RateError](limiter.AdmitUpload(policy))
						if !isRefused {
							return
						}
						time.Sleep(time.Duration(exceeded.RetryAfterSeconds) * time.Second)
					}
				})
			}
			uploads.Wait()
			assert.NoError(t, limiter.AdmitWrite(policy), "the push that follows")
			minimum := time.Duration(uploadCount+1-writesPerMinute) * time.Minute / time.Duration(writesPerMinute)
			assert.InEpsilon(t, minimum.Seconds(), time.Since(startedAt).Seconds(), 0.15)
		})
	}
}

func TestInstancesShareTheWriteRate(t *testing.T) {
	policy := Policy{Limits: Limits{MaxWritesPerMinute: 1}, Subject: "agent"}
	require.NoError(t, NewRateLimiter().AdmitWrite(policy))
	var violation error
	if NewRateLimiter().AdmitWrite(policy) == nil {
		violation = errors.New("a second instance admits a write above the rate")
	}
	knownbug.ExpectFailure(t, violation, "above the rate")
}

func TestOnlyThePushAfterUploadsWaitsForTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, policy, startedAt := NewRateLimiter(), Policy{Limits: Limits{MaxWritesPerMinute: 60}, Subject: "agent"}, time.Now()
		for range 60 {
			require.NoError(t, limiter.AdmitUpload(policy))
		}
		require.NoError(t, limiter.AdmitPush(t.Context(), policy))
		require.ErrorIs(t, limiter.AdmitPush(t.Context(), policy), ErrExceeded)
		assert.Equal(t, time.Second, time.Since(startedAt))
	})
}
