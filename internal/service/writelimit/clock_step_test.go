package writelimit

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

// countAdmittedSpacedWrites sends writeCount writes at a limit of 60 a minute, interval apart, to limiters in turn.
func countAdmittedSpacedWrites(t *testing.T, limiters []*RateLimiter, writeCount int, interval time.Duration) (admittedCount int) {
	for index := range writeCount {
		time.Sleep(interval)
		if limiters[index%len(limiters)].AdmitWrite(t.Context(), newRatePolicy(60)) == nil {
			admittedCount++
		}
	}
	return admittedCount
}

func connectLimiters(skewed *storetest.SkewedStore, count int) (limiters []*RateLimiter) {
	for range count {
		store, clock := skewed.Connect()
		limiters = append(limiters, NewRateLimiter(store, clock, slog.New(slog.DiscardHandler)))
	}
	return limiters
}

func TestClientWithinItsRateIsNotRefusedAfterABackwardStepOfTheStoreClock(t *testing.T) {
	const interval = time.Minute / 54
	for _, step := range []time.Duration{20 * time.Second, 45 * time.Second, 150 * time.Second, 10 * time.Minute} {
		for _, instanceCount := range []int{1, 4} {
			t.Run(fmt.Sprint(step, " on ", instanceCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store := storetest.NewSkewedStore(objstore.NewMemory())
					limiters := connectLimiters(store, instanceCount)
					assert.Equal(t, 600, countAdmittedSpacedWrites(t, limiters, 600, interval))
					store.SetOffset(-step)
					assert.Equal(t, 700, countAdmittedSpacedWrites(t, limiters, 700, interval))
				})
			})
		}
	}
}

func TestWriteRateStaysSharedAfterTheCorrectionOfAFastStoreClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(objstore.NewMemory())
		store.SetOffset(time.Hour)
		countAdmittedSpacedWrites(t, connectLimiters(store, 10), 60, time.Second)
		store.SetOffset(0)
		assert.LessOrEqual(t, countAdmittedSpacedWrites(t, connectLimiters(store, 10), 600, time.Second/10), 3*60)
	})
}

// countWritesAfterStepAtLimit steps the store's clock back while a subject is at its limit, and then sends writeCount writes at half the rate.
func countWritesAfterStepAtLimit(t *testing.T, step time.Duration, writeCount int) (admittedCount int) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(objstore.NewMemory())
		limiters := connectLimiters(store, 4)
		countAdmittedSpacedWrites(t, limiters, 1200, time.Second/2)
		store.SetOffset(-step)
		admittedCount = countAdmittedSpacedWrites(t, limiters, writeCount, 2*time.Second)
	})
	return admittedCount
}

func TestClientThatWasAtItsLimitIsNotRefusedAfterABackwardStepOfTheStoreClock(t *testing.T) {
	assert.Equal(t, 125, countWritesAfterStepAtLimit(t, 5*time.Minute, 125))
	assert.GreaterOrEqual(t, countWritesAfterStepAtLimit(t, 5*time.Minute, 300), 300-18, "only the last 35 s of the step refuse writes")
}

// See journal/bugs/write-rate-refuses-after-clock-step.md.
func TestClientThatWasAtItsLimitIsNotRefusedAtTheEndOfABackwardStepOfTheStoreClock(t *testing.T) {
	var violation error
	if admittedCount := countWritesAfterStepAtLimit(t, 5*time.Minute, 300); admittedCount < 295 {
		violation = fmt.Errorf("only %d of 300 writes at half the rate are admitted", admittedCount)
	}
	knownbug.ExpectFailure(t, violation, "at half the rate")
}
