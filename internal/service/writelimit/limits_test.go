package writelimit

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
