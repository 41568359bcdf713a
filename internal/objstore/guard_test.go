package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

// checkOverwriteAfterChange creates a key again, delay after the store has stopped enforcing put-if-absent.
func checkOverwriteAfterChange(t *testing.T, delay time.Duration) (violation error) {
	runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, _ *storetest.Recorder, store objstore.Store) {
		ctx := objstore.WithConditionCheck(t.Context())
		require.NoError(t, store.Create(ctx, "slot", []byte("first")))
		bucket.ignoresConditions.Store(true)
		time.Sleep(delay)
		_ = store.Create(ctx, "slot", []byte("second"))
		content, err := bucket.Get(t.Context(), "slot", objstore.Range{})
		require.NoError(t, err)
		if string(content) != "first" {
			violation = fmt.Errorf("the acknowledged object was overwritten %s after the store stopped enforcing put-if-absent", delay)
		}
	})
	return violation
}

func TestGuardPreventsAnOverwriteBetweenPeriodicRaces(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 9 * time.Minute, time.Hour} {
		assert.NoError(t, checkOverwriteAfterChange(t, delay))
	}
}

func TestGuardPreventsAnOverwriteDirectlyAfterItsCheck(t *testing.T) {
	knownbug.ExpectFailure(t, checkOverwriteAfterChange(t, 0), "acknowledged object was overwritten")
}

func TestConditionCheckOverlapsAnUploadAndDelaysNoBusyWriter(t *testing.T) {
	runWithGuard(t, func(t *testing.T, _ *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
		const slotCount = 100
		ctx := objstore.WithConditionCheck(t.Context())
		require.NoError(t, store.Create(ctx, "first", nil))
		time.Sleep(time.Minute)
		recorder.Reset()
		startedAt := time.Now()
		require.NoError(t, store.Put(ctx, "upload", objstore.NewBody(nil)))
		for slot := range slotCount {
			require.NoError(t, store.Create(ctx, fmt.Sprint(slot), nil))
		}
		assert.Equal(t, (1+slotCount)*50*time.Millisecond, time.Since(startedAt))
		time.Sleep(time.Minute)
		assert.LessOrEqual(t, recorder.GetStats().Counts[objstore.KindCreate], slotCount+10, "a check per 500 ms")
	})
}

func TestConditionCheckDependsOnTheProfile(t *testing.T) {
	for profile, expected := range map[objstore.Profile]error{objstore.AWSProfile: nil, objstore.R2Profile: nil, objstore.MinIOProfile: objstore.ErrUnsuitable} {
		runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
			ctx := objstore.WithConditionCheck(t.Context())
			bucket.Store = objstore.WithProfile(recorder, profile)
			bucket.ignoresConditions.Store(true)
			startedAt := time.Now()
			require.NoError(t, store.Create(ctx, "first", nil))
			assert.Equal(t, 50*time.Millisecond, time.Since(startedAt), profile.Name)
			time.Sleep(time.Second)
			assert.ErrorIs(t, store.Create(ctx, "second", nil), expected, profile.Name)
			assert.Equal(t, expected == nil, len(recorder.GetStats().Requests) == 2, profile.Name)
		})
	}
}

func TestConditionCheckFailsACreateOnlyIfTheStoreIsUnavailable(t *testing.T) {
	for failure, expected := range map[error]error{errors.New("access denied"): nil, objstore.ErrTransient: objstore.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(2 * time.Minute) // The background deletion of a raced key must end.
			store := new(objstore.Guard).Wrap(objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Key != "slot" {
					return objstore.Response{}, failure
				}
				return send(ctx)
			}))
			assert.ErrorIs(t, store.Create(objstore.WithConditionCheck(t.Context()), "slot", nil), expected)
		})
	}
}

func TestUnreadableKeyOfTheConditionCheckFailsNoWriteAndNoProbe(t *testing.T) {
	const key = "probe/put-if-absent"
	for _, expected := range []error{nil, objstore.ErrUnsuitable} {
		runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
			bucket.Store = objstore.Intercept(recorder, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if strings.HasPrefix(key, request.Key) { // That includes the listings which reach it.
					return objstore.Response{}, objstore.ErrServerFailure
				}
				return send(ctx)
			})
			startedAt, ctx := time.Now(), objstore.WithConditionCheck(t.Context())
			require.NoError(t, objstore.Probe(t.Context(), store))
			require.NoError(t, store.Create(ctx, "first", nil))
			assert.Less(t, time.Since(startedAt), time.Second)
			bucket.ignoresConditions.Store(expected != nil)
			time.Sleep(2 * time.Second)
			assert.ErrorIs(t, store.Create(ctx, "second", nil), expected)
		})
	}
}

func TestConditionCheckDoesNotWaitForTheDeletionOfItsRacedKey(t *testing.T) {
	runWithGuard(t, func(t *testing.T, bucket *reconfigurableBucket, recorder *storetest.Recorder, store objstore.Store) {
		startedAt := time.Now()
		bucket.Store = objstore.Intercept(recorder, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == "probe/put-if-absent" || request.Kind == objstore.KindDelete && time.Since(startedAt) < 10*time.Second {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		})
		require.NoError(t, store.Create(objstore.WithConditionCheck(t.Context()), "slot", nil))
		assert.Less(t, time.Since(startedAt), time.Second)
		time.Sleep(2 * time.Minute)
		page, err := recorder.List(t.Context(), objstore.ListQuery{Prefix: "probe/"})
		require.NoError(t, err)
		assert.Empty(t, page.Objects)
	})
}
