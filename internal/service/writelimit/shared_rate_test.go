package writelimit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

const storeLatency = 50 * time.Millisecond

func newLimiters(store objstore.Store, count int) []*RateLimiter {
	limiters := make([]*RateLimiter, count)
	for index := range limiters {
		limiters[index] = NewRateLimiter(store, new(objstore.Clock), slog.New(slog.DiscardHandler))
	}
	return limiters
}

func newRatePolicy(writesPerMinute int64) Policy {
	return Policy{Limits: Limits{MaxWritesPerMinute: writesPerMinute}, Subject: "agent"}
}

func TestInstancesShareTheWriteRate(t *testing.T) {
	for _, writesPerMinute := range []int64{1, 7, 60} {
		synctest.Test(t, func(t *testing.T) {
			const minuteCount = 5
			var admittedCount atomic.Int64
			var clients sync.WaitGroup
			end := time.Now().Add(minuteCount * time.Minute)
			for _, limiter := range newLimiters(storetest.NewRecorder(objstore.NewMemory(), storeLatency), 20) {
				clients.Go(func() {
					for ; time.Now().Before(end); time.Sleep(time.Second) {
						if limiter.AdmitWrite(t.Context(), newRatePolicy(writesPerMinute)) == nil {
							admittedCount.Add(1)
						}
					}
				})
			}
			clients.Wait()
			assert.LessOrEqual(t, admittedCount.Load(), (2+minuteCount)*writesPerMinute)
			assert.GreaterOrEqual(t, admittedCount.Load(), (1+minuteCount)*writesPerMinute)
		})
	}
}

// The client sends a full budget at once, and then writes at exactly its rate.
func TestClientWithinItsRateIsNeverRefused(t *testing.T) {
	for _, writesPerMinute := range []int64{1, 2, 7, 300} {
		for _, instanceCount := range []int{1, 200} {
			t.Run(fmt.Sprint(writesPerMinute, " on ", instanceCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					limiters := newLimiters(storetest.NewRecorder(objstore.NewMemory(), storeLatency), instanceCount)
					var writes sync.WaitGroup
					for index := range 5 * writesPerMinute {
						if index >= writesPerMinute {
							time.Sleep(time.Minute/time.Duration(writesPerMinute) + time.Microsecond)
						}
						writes.Go(func() {
							startedAt := time.Now()
							assert.NoError(t, limiters[rand.N(instanceCount)].AdmitWrite(t.Context(), newRatePolicy(writesPerMinute)))
							assert.Less(t, time.Since(startedAt), 3*time.Second)
						})
					}
					writes.Wait()
				})
			})
		}
	}
}

func TestRefusalByTheSharedBudgetHasATrueRetryTimeAndIsCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			requestCount++
			return send(ctx)
		})
		limiters, policy := newLimiters(store, 3), newRatePolicy(1)
		time.Sleep(20 * time.Second)
		require.NoError(t, limiters[0].AdmitWrite(t.Context(), policy))
		require.NoError(t, limiters[1].AdmitWrite(t.Context(), policy))
		require.ErrorIs(t, limiters[2].AdmitPush(t.Context(), policy), ErrExceeded)
		requestCount = 0
		exceeded, _ := errors.AsType[RateError](limiters[2].AdmitWrite(t.Context(), policy))
		assert.Equal(t, 40, exceeded.RetryAfterSeconds)
		assert.Zero(t, requestCount)
		time.Sleep(40 * time.Second)
		assert.NoError(t, limiters[2].AdmitWrite(t.Context(), policy))
	})
}

func TestBudgetOfTheInstanceAppliesAloneWhileTheStoreHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, _ objstore.Sender) (objstore.Response, error) {
			<-ctx.Done()
			return objstore.Response{}, ctx.Err()
		})
		limiter, startedAt := newLimiters(store, 1)[0], time.Now()
		require.NoError(t, limiter.AdmitPush(t.Context(), newRatePolicy(1)))
		require.ErrorIs(t, limiter.AdmitPush(t.Context(), newRatePolicy(1)), ErrExceeded)
		assert.Equal(t, claimTimeout, time.Since(startedAt))
	})
}

func TestSharedBudgetSurvivesABackwardStepOfTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters, policy := newLimiters(objstore.NewMemory(), 3), newRatePolicy(1)
		require.NoError(t, limiters[0].AdmitWrite(t.Context(), policy))
		require.NoError(t, limiters[1].AdmitWrite(t.Context(), policy))
		require.ErrorIs(t, limiters[2].AdmitWrite(t.Context(), policy), ErrExceeded)
		limiters[2].clock.AddSample(time.Now().Add(-time.Hour), time.Now())
		assert.NoError(t, limiters[2].AdmitWrite(t.Context(), policy))
	})
}

func TestUploadsToManyInstancesSucceedWithinTheRetriesOfGitLFS(t *testing.T) {
	const uploadCount, maxRetryCount = 150, 8
	for _, writesPerMinute := range []int64{10, 60} {
		for _, instanceCount := range []int{2, 4, 200} {
			t.Run(fmt.Sprint(writesPerMinute, " on ", instanceCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					limiters, policy := newLimiters(storetest.NewRecorder(objstore.NewMemory(), storeLatency), instanceCount), newRatePolicy(writesPerMinute)
					var uploads sync.WaitGroup
					for range uploadCount {
						uploads.Go(func() {
							for retryCount := 0; assert.LessOrEqual(t, retryCount, maxRetryCount); retryCount++ {
								exceeded, isRefused := errors.AsType[RateError](limiters[rand.N(instanceCount)].AdmitUpload(t.Context(), policy))
								if !isRefused {
									return
								}
								time.Sleep(time.Duration(exceeded.RetryAfterSeconds) * time.Second)
							}
						})
					}
					uploads.Wait()
					assert.NoError(t, limiters[rand.N(instanceCount)].AdmitPush(t.Context(), policy), "the push that follows")
				})
			})
		}
	}
}

// countAdmittedWrites sends writeCount concurrent writes to random instances.
func countAdmittedWrites(t *testing.T, limiters []*RateLimiter, policy Policy, writeCount int64) int64 {
	var admittedCount atomic.Int64
	var writes sync.WaitGroup
	for range writeCount {
		writes.Go(func() {
			if limiters[rand.N(len(limiters))].AdmitWrite(t.Context(), policy) == nil {
				admittedCount.Add(1)
			}
		})
	}
	writes.Wait()
	return admittedCount.Load()
}

// See journal/bugs/shared-write-rate-admits-double-burst.md.
func TestInstancesAdmitABurstOfOneMinute(t *testing.T) {
	const writesPerMinute = 10
	var violation error
	synctest.Test(t, func(t *testing.T) {
		admittedCount := 0
		for _, limiter := range newLimiters(objstore.NewMemory(), 3*writesPerMinute) {
			if limiter.AdmitWrite(t.Context(), newRatePolicy(writesPerMinute)) == nil {
				admittedCount++
			}
		}
		if admittedCount > writesPerMinute {
			violation = fmt.Errorf("%d writes were admitted at once, at a rate of %d", admittedCount, writesPerMinute)
		}
	})
	knownbug.ExpectFailure(t, violation, "^20 writes were admitted at once")
}

// The client sends half a budget at once, and 20 s later all that its budget then holds.
func TestSecondBurstWithinTheRateIsAdmitted(t *testing.T) {
	const writesPerMinute = 120
	synctest.Test(t, func(t *testing.T) {
		limiters, policy := newLimiters(storetest.NewRecorder(objstore.NewMemory(), storeLatency), 200), newRatePolicy(writesPerMinute)
		assert.EqualValues(t, 60, countAdmittedWrites(t, limiters, policy, 60))
		time.Sleep(20 * time.Second)
		assert.EqualValues(t, 100, countAdmittedWrites(t, limiters, policy, 100))
	})
}

// The first instance dies after it has admitted the last write of the client's budget, and a proxy repeats the push.
func TestRepetitionOfTheLastWriteWithinTheRateIsAdmitted(t *testing.T) {
	for _, writesPerMinute := range []int64{1, 5} {
		synctest.Test(t, func(t *testing.T) {
			limiters, policy := newLimiters(objstore.NewMemory(), 2), newRatePolicy(writesPerMinute)
			assert.Equal(t, writesPerMinute, countAdmittedWrites(t, limiters[:1], policy, writesPerMinute))
			assert.NoError(t, limiters[1].AdmitPush(t.Context(), policy))
		})
	}
}
