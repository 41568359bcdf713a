package objstore_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

const partitionWriteRate = 3500

// writePartition admits each PUT and each deleted key by admitWrite, and stores nothing.
type writePartition struct {
	objstore.Store
	admitWrite                                func() bool
	sentKeyCount, deletedKeyCount, batchCount atomic.Int64
	putCount, throttledPutCount               atomic.Int64
}

func newS3Partition() *writePartition {
	return &writePartition{admitWrite: rate.NewLimiter(partitionWriteRate, partitionWriteRate/10).Allow}
}

func (p *writePartition) openInstance() objstore.Store {
	return new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(p))
}

func (p *writePartition) Put(context.Context, string, *io.SectionReader) error {
	defer time.Sleep(priorityTestRoundTrip)
	if p.putCount.Add(1); !p.admitWrite() {
		p.throttledPutCount.Add(1)
		return objstore.ErrThrottled
	}
	return nil
}

// Delete processes 5,000 keys a second, so they compete with the PUTs of that period.
func (p *writePartition) Delete(_ context.Context, keys ...string) error {
	time.Sleep(priorityTestRoundTrip)
	var throttledKeys []string
	for index, key := range keys {
		if index%25 == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		if !p.admitWrite() {
			throttledKeys = append(throttledKeys, key)
		}
	}
	p.batchCount.Add(1)
	p.sentKeyCount.Add(int64(len(keys)))
	p.deletedKeyCount.Add(int64(len(keys) - len(throttledKeys)))
	switch len(throttledKeys) {
	case 0:
		return nil
	case len(keys):
		return objstore.ErrThrottled
	}
	return &objstore.PartialDeletionError{RemainingKeys: throttledKeys, ThrottledCount: len(throttledKeys)}
}

// runLoad sends pushRate PUTs a second through 200 instances, while deleterCount of them delete without a pause.
func (p *writePartition) runLoad(t *testing.T, pushRate float64, deleterCount int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	instances, keys, random := make([]objstore.Store, 200), newKeys(objstore.MaxPageKeys), rand.New(rand.NewPCG(1, 1))
	var group sync.WaitGroup
	for index := range instances {
		if instances[index] = p.openInstance(); index < deleterCount {
			group.Go(func() {
				for ctx.Err() == nil {
					if err := instances[index].Delete(ctx, keys...); ctx.Err() == nil {
						assert.NoError(t, err)
					}
				}
			})
		}
	}
	for ctx.Err() == nil {
		time.Sleep(time.Duration(random.ExpFloat64() / pushRate * float64(time.Second)))
		instance := instances[random.IntN(len(instances))]
		group.Go(func() { assert.NoError(t, instance.Put(t.Context(), keys[0], objstore.NewBody(nil))) })
	}
	group.Wait()
}

func newKeys(count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprint("uploads/acme/app/", index)
	}
	return keys
}

func TestDeletionsKeepUpWithPushesAndYieldToThem(t *testing.T) {
	const pushRate, seconds = 1000, 60
	for _, deleterCount := range []int{1, 10, 100} {
		synctest.Test(t, func(t *testing.T) {
			partition := newS3Partition()
			partition.runLoad(t, pushRate, deleterCount, seconds*time.Second)
			deletionRate, throttledShare := partition.deletedKeyCount.Load()/seconds, float64(partition.throttledPutCount.Load())/float64(partition.putCount.Load())
			t.Logf("%d deleters: %d keys/s, %.1f%% of the PUTs throttled", deleterCount, deletionRate, 100*throttledShare)
			assert.Greater(t, deletionRate, int64(pushRate*7/4), "%d deleters", deleterCount)
			assert.Less(t, throttledShare, 0.015, "%d deleters", deleterCount)
		})
	}
}

func TestDeletionsKeepUpUnderRandomThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushRate, seconds = 1000, 30
		var writeCount atomic.Int64
		partition := &writePartition{admitWrite: func() bool { return writeCount.Add(1)%100 != 0 }}
		partition.runLoad(t, pushRate, 1, seconds*time.Second)
		assert.Greater(t, partition.deletedKeyCount.Load()/seconds, int64(2*pushRate))
		assert.InEpsilon(t, partition.deletedKeyCount.Load(), partition.sentKeyCount.Load(), 0.02, "only the throttled keys are repeated")
	})
}

func TestDeletionOnAnIdleStoreReachesItsSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchLatency = 100, 250 * time.Millisecond
		partition, start := &writePartition{admitWrite: func() bool { return true }}, time.Now()
		require.NoError(t, partition.openInstance().Delete(t.Context(), newKeys(batchCount*objstore.MaxPageKeys)...))
		assert.InDelta(t, batchCount, partition.batchCount.Load(), 10)
		assert.Less(t, time.Since(start), batchCount*batchLatency+time.Second)
	})
}

func TestThrottledPushesSlowDeletionsThatAreNotThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deletedKeyCount, putCount atomic.Int64
		partition := &writePartition{admitWrite: func() bool { return deletedKeyCount.Add(1) > 0 }}
		store := new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(objstore.Intercept(partition,
			func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindDelete {
					return send(ctx)
				} else if putCount.Add(1)%2 == 0 {
					return objstore.Response{}, objstore.ErrThrottled
				}
				return objstore.Response{}, nil
			})))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var deleter sync.WaitGroup
		deleter.Go(func() { assert.ErrorIs(t, store.Delete(ctx, newKeys(100_000)...), context.DeadlineExceeded) })
		for ctx.Err() == nil {
			require.NoError(t, store.Put(t.Context(), "uploads/acme/app/key", objstore.NewBody(nil)))
			start := time.Now()
			require.NoError(t, store.Delete(t.Context(), "derived/acme/app/key"))
			assert.Less(t, time.Since(start), 2*priorityTestRoundTrip, "a small deletion is not paced")
		}
		deleter.Wait()
		assert.Less(t, deletedKeyCount.Load(), int64(5000))
	})
}

func TestDeletionsKeepUpIfWholeRequestsAreThrottledAtRandom(t *testing.T) {
	t.Parallel()
	const pushRate, throttledShare, seconds = 1000, 0.01, 600
	for _, putInterval := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, seconds * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			putRandom, deletionRandom := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
			partition := &writePartition{admitWrite: func() bool { return true }}
			store := new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(objstore.Intercept(partition,
				func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					switch isDeletion := request.Kind == objstore.KindDelete; {
					case isDeletion && deletionRandom.Float64() >= throttledShare:
						return send(ctx)
					case !isDeletion && putRandom.Float64() >= throttledShare:
						return objstore.Response{}, nil
					}
					return objstore.Response{}, objstore.ErrThrottled
				})))
			ctx, cancel := context.WithTimeout(objstore.WithSweepPriority(t.Context()), seconds*time.Second)
			defer cancel()
			var deleter sync.WaitGroup
			deleter.Go(func() {
				for keys := newKeys(objstore.MaxPageKeys); ctx.Err() == nil; {
					if err := store.Delete(ctx, keys...); ctx.Err() == nil {
						assert.NoError(t, err)
					}
				}
			})
			for ; ctx.Err() == nil; time.Sleep(putInterval) {
				require.NoError(t, store.Put(t.Context(), "uploads/acme/app/key", objstore.NewBody(nil)))
			}
			deleter.Wait()
			deletionRate := partition.deletedKeyCount.Load() / seconds
			t.Logf("a PUT every %s: %d keys/s", putInterval, deletionRate)
			assert.Greater(t, deletionRate, int64(2*pushRate), "a PUT every %s", putInterval)
		})
	}
}

func TestBatchShrinksUntilTheStoreAdmitsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := new(objstore.Retrier).Wrap(objstore.NewLimiter().Wrap(batchLimitStore{objstore.NewMemory(), 120}))
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				assert.NoError(t, store.Put(t.Context(), "uploads/acme/app/key", objstore.NewBody(nil)))
			}
		})
		assert.NoError(t, store.Delete(t.Context(), newKeys(objstore.MaxPageKeys)...))
		cancel()
		writer.Wait()
	})
}

// batchLimitStore throttles each deletion of over maxKeyCount keys as a whole.
type batchLimitStore struct {
	objstore.Store
	maxKeyCount int
}

func (s batchLimitStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) > s.maxKeyCount {
		return objstore.ErrThrottled
	}
	return s.Store.Delete(ctx, keys...)
}

// A merge deletes a notice for each of up to 1,000 sources before it answers.
func TestDeletionOfAClientRequestDoesNotWaitForCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writeCount atomic.Int64
		store := (&writePartition{admitWrite: func() bool { return writeCount.Add(1)%10 != 0 }}).openInstance()
		require.NoError(t, store.Delete(t.Context(), newKeys(3*objstore.MaxPageKeys)...))
		start := time.Now()
		require.NoError(t, store.Delete(admission.WithRepository(t.Context(), "acme/app"), newKeys(objstore.MaxPageKeys)...))
		assert.Less(t, time.Since(start), time.Second)
	})
}
