package objstore_test

import (
	"context"
	"errors"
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

// reconfigurableBucket reports its writes to a Guard, as the S3 client does.
type reconfigurableBucket struct {
	objstore.Store
	guard                          objstore.Guard
	isVersioned, ignoresConditions atomic.Bool
}

func (b *reconfigurableBucket) Create(ctx context.Context, key string, data []byte) error {
	store := b.Store
	if b.ignoresConditions.Load() {
		store = unconditionalStore{store}
	}
	err := store.Create(ctx, key, data)
	if err == nil {
		b.guard.ObserveWrite(b.isVersioned.Load())
	}
	return err
}

func runWithGuard(t *testing.T, test func(*testing.T, *reconfigurableBucket, *storetest.Recorder, objstore.Store)) {
	synctest.Test(t, func(t *testing.T) {
		recorder := storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond)
		bucket := &reconfigurableBucket{Store: recorder}
		test(t, bucket, recorder, bucket.guard.Wrap(bucket))
	})
}

func TestGuardStopsEachTimeVersioningDisablesConditions(t *testing.T) {
	runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
		for _, key := range []string{"first", "second"} {
			bucket.isVersioned.Store(true)
			bucket.ignoresConditions.Store(true)
			require.ErrorIs(t, store.Create(t.Context(), "withheld", nil), objstore.ErrUnsuitable)
			recorder.Reset()
			require.ErrorIs(t, store.Create(t.Context(), key, nil), objstore.ErrUnavailable)
			_, err := store.Get(t.Context(), "withheld", objstore.Range{})
			require.ErrorIs(t, err, objstore.ErrUnavailable)
			assert.Empty(t, recorder.GetStats().Requests)

			time.Sleep(6 * time.Second)
			require.ErrorIs(t, store.Create(t.Context(), key, nil), objstore.ErrUnsuitable)
			bucket.isVersioned.Store(false)
			bucket.ignoresConditions.Store(false)
			time.Sleep(6 * time.Second)
			require.NoError(t, store.Create(t.Context(), key, nil))
		}
	})
}

func TestGuardProbesACorrectVersionedBucketOnce(t *testing.T) {
	runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
		bucket.isVersioned.Store(true)
		require.NoError(t, store.Create(t.Context(), "first", nil))
		assert.Equal(t, 5, recorder.GetStats().RoundTrips)
		recorder.Reset()
		require.NoError(t, store.Create(t.Context(), "second", nil))
		assert.Len(t, recorder.GetStats().Requests, 1)
	})
}

func TestGuardDetectsAnUnannouncedChangeAndIsSilentWhileIdle(t *testing.T) {
	for _, expected := range []error{nil, objstore.ErrUnsuitable} {
		runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
			bucket.ignoresConditions.Store(expected != nil)
			time.Sleep(10 * time.Minute)
			assert.Empty(t, recorder.GetStats().Requests)
			_ = store.Create(t.Context(), "concurrent with the race", nil)
			time.Sleep(time.Second)
			require.ErrorIs(t, store.Create(t.Context(), "later", nil), expected)
		})
	}
}

func TestGuardPreventsAnOverwriteBetweenPeriodicRaces(t *testing.T) {
	var violation error
	runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, _ *storetest.Recorder, store objstore.Store) {
		require.NoError(t, store.Create(t.Context(), "slot", []byte("first")))
		bucket.ignoresConditions.Store(true)
		time.Sleep(9 * time.Minute)
		_ = store.Create(t.Context(), "slot", []byte("second"))
		content, err := bucket.Get(t.Context(), "slot", objstore.Range{})
		require.NoError(t, err)
		if string(content) != "first" {
			violation = errors.New("the acknowledged object was overwritten 9 minutes after the store stopped enforcing put-if-absent")
		}
	})
	knownbug.ExpectFailure(t, violation, "acknowledged object was overwritten")
}
