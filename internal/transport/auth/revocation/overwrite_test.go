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
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

// overwritingStore ignores the condition of every Create, and its profile says so.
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
			assert.Len(t, loadEntries(t, NewCache(newOverwritingStore(bucket))), writerCount, "seed %d", seed)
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
				entries := loadEntries(t, NewCache(newOverwritingStore(bucket)))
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

// See journal/bugs/minio-revocation-overwritten.md.
func TestEntrySurvivesTwoDelayedOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := objstore.NewMemory()
		var writers sync.WaitGroup
		writers.Go(func() { revokeTarget(t, newOverwritingStore(bucket, 0, time.Minute), "first") })
		revokeTarget(t, newOverwritingStore(bucket, 10*time.Second), "second")
		writers.Wait()
		assert.Len(t, loadEntries(t, NewCache(newOverwritingStore(bucket))), 2)
	})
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
		assert.Contains(t, loadEntries(t, NewCache(newOverwritingStore(bucket))), NewTokenTarget("0"))
	})
}

func TestAcknowledgedEntryAppliesAtEveryMomentUnderAnyDelays(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			bucket, random := objstore.NewMemory(), rand.New(rand.NewPCG(seed, 0))
			drawDelay := func() time.Duration { return time.Millisecond << random.IntN(16) }
			var writers sync.WaitGroup
			for index := range 5 {
				store, target := newOverwritingStore(bucket, drawDelay(), drawDelay(), drawDelay()), NewTokenTarget(fmt.Sprint(index))
				if random.IntN(3) == 0 {
					store.createErr = objstore.ErrUnavailable
				}
				writers.Go(func() {
					if AddEntry(t.Context(), store, target, Entry{RevokedAt: time.Now()}) != nil {
						return
					}
					for range 40 {
						assert.NotZero(t, findRevocationTime(t, NewCache(store), target, 0), "seed %d", seed)
						time.Sleep(time.Second)
					}
				})
			}
			writers.Wait()
			revokeTarget(t, newOverwritingStore(bucket), "last")
			copies, err := readCopies(t.Context(), newOverwritingStore(bucket), nil)
			require.NoError(t, err)
			assert.Len(t, copies, 1)
		})
	}
}
