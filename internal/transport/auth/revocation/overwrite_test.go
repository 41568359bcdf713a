package revocation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

// overwritingStore ignores the condition of every Create, and its listings identify it.
type overwritingStore struct {
	objstore.Store
	// createDelays has the delays of the first calls of Create.
	createDelays []time.Duration
	// createErr is the result of each Create, which takes effect nevertheless.
	createErr error
}

func newOverwritingStore(bucket objstore.Store, createDelays ...time.Duration) *overwritingStore {
	return &overwritingStore{Store: storetest.NewRecorder(bucket, roundTrip), createDelays: createDelays}
}

func (s *overwritingStore) Create(ctx context.Context, key string, data []byte) error {
	if len(s.createDelays) > 0 {
		time.Sleep(s.createDelays[0])
		s.createDelays = s.createDelays[1:]
	}
	return errors.Join(s.Put(ctx, key, objstore.NewBody(data)), s.createErr)
}

func (*overwritingStore) GetProfile() objstore.Profile { return objstore.VersityProfile }

func TestRaceOnAStoreThatIgnoresConditionsLosesNoEntry(t *testing.T) {
	const writerCount = 6
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			bucket, random := objstore.NewMemory(), rand.New(rand.NewPCG(seed, 0))
			drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(4 * roundTrip))) }
			var writers sync.WaitGroup
			for index := range writerCount {
				store := newOverwritingStore(bucket, drawDelay(), drawDelay(), drawDelay())
				writers.Go(func() { revokeTarget(t, store, NewTokenTarget(fmt.Sprint(index))) })
				time.Sleep(drawDelay())
			}
			writers.Wait()
			assert.Len(t, loadEntries(t, NewCache(bucket)), writerCount, "seed %d", seed)
		})
	}
}

func TestEntrySurvivesOneOverwriteWithAnyDelay(t *testing.T) {
	for _, createErr := range []error{nil, objstore.ErrUnavailable} {
		for delay := time.Millisecond; delay < time.Minute; delay = delay * 3 / 2 {
			synctest.Test(t, func(t *testing.T) {
				bucket := objstore.NewMemory()
				var writers sync.WaitGroup
				writers.Go(func() { revokeTarget(t, newOverwritingStore(bucket), "first") })
				delayed := newOverwritingStore(bucket, delay)
				delayed.createErr = createErr
				assert.ErrorIs(t, AddEntry(t.Context(), delayed, "delayed", Entry{RevokedAt: time.Now()}), createErr)
				writers.Wait()
				entries := loadEntries(t, NewCache(bucket))
				assert.Contains(t, entries, Target("first"), "delay %s", delay)
				if createErr == nil {
					assert.Contains(t, entries, Target("delayed"), "delay %s", delay)
				}
			})
		}
	}
}

func TestConflictingEntriesOfOneTargetAreConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		bucket, now := objstore.NewMemory(), time.Now()
		var writers sync.WaitGroup
		for _, entry := range []Entry{
			{RevokedAt: now},
			{RevokedAt: now, ExpiresAt: now.Add(time.Hour), ReplacesEarlier: true},
			{RevokedAt: now.Add(time.Second), ExpiresAt: now.Add(time.Minute), ReplacesEarlier: true},
			{RevokedAt: now.Add(2 * time.Second), ExpiresAt: now.Add(-time.Hour)},
		} {
			writers.Go(func() { assert.NoError(t, AddEntry(ctx, newOverwritingStore(bucket), "target", entry)) })
			time.Sleep(time.Millisecond)
		}
		writers.Wait()
	})
}

// See journal/bug-minio-revocation-overwritten.md.
func TestEntrySurvivesTwoDelayedOverwrites(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		bucket := objstore.NewMemory()
		var writers sync.WaitGroup
		writers.Go(func() { revokeTarget(t, newOverwritingStore(bucket, 0, time.Minute), "first") })
		revokeTarget(t, newOverwritingStore(bucket, 10*time.Second), "second")
		writers.Wait()
		if entryCount := len(loadEntries(t, NewCache(bucket))); entryCount != 2 {
			violation = fmt.Errorf("the list has %d of 2 entries", entryCount)
		}
	})
	knownbug.ExpectFailure(t, violation, "has 1 of 2 entries")
}

func TestConcurrentRevocationsOfExpiredTokensFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		bucket := objstore.NewMemory()
		var writers sync.WaitGroup
		for index, lifetime := range []time.Duration{time.Hour, -time.Hour, -time.Hour, -time.Hour, time.Millisecond} {
			entry := Entry{RevokedAt: time.Now(), ExpiresAt: time.Now().Add(lifetime)}
			writers.Go(func() {
				assert.NoError(t, AddEntry(ctx, newOverwritingStore(bucket), NewTokenTarget(fmt.Sprint(index)), entry))
			})
			time.Sleep(2*roundTrip + time.Millisecond)
		}
		writers.Wait()
		assert.Contains(t, loadEntries(t, NewCache(bucket)), NewTokenTarget("0"))
	})
}
