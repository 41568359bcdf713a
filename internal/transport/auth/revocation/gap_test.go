package revocation

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Each bit of lossMask deletes one superseded revision. There is one cache for each revision that an instance may hold.
func TestLossOfSupersededRevisionsHidesNoEntry(t *testing.T) {
	const revisionCount = 4
	for lossMask := range 1 << (revisionCount - 1) {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			caches := []*Cache{NewCache(store)}
			for index := range revisionCount {
				caches = append(caches, NewCache(store))
				loadEntries(t, caches[index+1])
				revokeTarget(t, store, NewTokenTarget(fmt.Sprint(index)))
			}
			for index := range uint32(revisionCount) {
				if lossMask>>index&1 == 1 {
					require.NoError(t, store.Delete(t.Context(), keys.GetRevocationKey(index+1)))
				}
			}
			for _, expectedCount := range []int{revisionCount, revisionCount + 1} {
				time.Sleep(10 * time.Second)
				for index, cache := range caches {
					assert.Len(t, loadEntries(t, cache), expectedCount, "cache %d, lossMask %03b", index, lossMask)
				}
				revokeTarget(t, store, "after the loss")
			}
		})
	}
}

func TestBusyCacheDoesNotWaitForAStalledListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		bucket := objstore.NewMemory()
		cache := NewCache(objstore.Intercept(bucket, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && isStalled.Load() {
				<-ctx.Done()
				return objstore.Response{}, ctx.Err()
			}
			return send(ctx)
		}))
		revokeTarget(t, bucket, "target")
		loadEntries(t, cache)
		isStalled.Store(true)
		start := time.Now()
		for range 60 {
			time.Sleep(time.Second)
			loadEntries(t, cache)
		}
		assert.Len(t, loadEntries(t, cache), 1)
		assert.Equal(t, time.Minute, time.Since(start))
		time.Sleep(time.Minute) // The last refresh ends.
	})
}

func TestFirstReadAndWriteFailWithoutAListing(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindList {
			return objstore.Response{}, objstore.ErrUnavailable
		}
		return send(ctx)
	})
	_, err := NewCache(store).LoadRecentList(t.Context())
	require.ErrorIs(t, err, objstore.ErrUnavailable)
	require.ErrorIs(t, AddEntry(t.Context(), store, "target", Entry{}), objstore.ErrUnavailable)
}

func TestIdleCacheWaitsOneRoundTripForAnUnchangedList(t *testing.T) {
	for revisionCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			bucket := objstore.NewMemory()
			for index := range revisionCount {
				revokeTarget(t, bucket, NewTokenTarget(fmt.Sprint(index)))
			}
			cache := NewCache(newOverwritingStore(bucket))
			loadEntries(t, cache)
			time.Sleep(time.Minute)
			start := time.Now()
			loadEntries(t, cache)
			assert.Equal(t, roundTrip, time.Since(start))
		})
	}
}
