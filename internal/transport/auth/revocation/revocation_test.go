package revocation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const roundTrip = 50 * time.Millisecond

func revokeTarget(t *testing.T, store objstore.Store, target Target) {
	assert.NoError(t, AddEntry(t.Context(), store, target, Entry{RevokedAt: time.Now()}))
}

func loadEntries(t *testing.T, cache *Cache) entrySet {
	list, err := cache.LoadRecentList(t.Context())
	require.NoError(t, err)
	return list.mergeCopies()
}

func TestBusyCacheNeverWaitsAndIdleCacheSendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := storetest.NewRecorder(objstore.NewMemory(), roundTrip)
		cache := NewCache(recorder)
		loadEntries(t, cache)
		start := time.Now()
		for range 60 {
			time.Sleep(time.Second)
			loadEntries(t, cache)
		}
		assert.Equal(t, time.Minute, time.Since(start))
		time.Sleep(time.Hour)
		listing, read := objstore.Request{Kind: objstore.KindList, Key: keys.RevocationsRoot}, objstore.Request{Kind: objstore.KindGet, Key: keys.GetRevocationKey(1)}
		probe := objstore.Request{Kind: read.Kind, Key: read.Key, Size: trailerSize}
		assert.ElementsMatch(t, append(slices.Repeat([]objstore.Request{listing, probe}, 10), listing, read), recorder.GetStats().Requests)
	})
}

func TestEveryConcurrentEntryIsVisibleAfterTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewRecorder(objstore.NewMemory(), roundTrip)
		cache := NewCache(store)
		loadEntries(t, cache)
		var writers sync.WaitGroup
		for index := range 20 {
			writers.Go(func() { revokeTarget(t, store, NewTokenTarget(fmt.Sprint(index))) })
		}
		writers.Wait()
		time.Sleep(10 * time.Second)
		assert.Len(t, loadEntries(t, cache), 20)
	})
}

func TestAnswerFromBeforeAPauseIsNotRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, resumed := objstore.NewMemory(), make(chan struct{})
		cache := NewCache(objstore.Intercept(bucket, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			defer func() { <-resumed }()
			return send(ctx)
		}))
		cache.Prefetch()
		synctest.Wait()
		revokeTarget(t, bucket, "target")
		time.Sleep(10 * time.Second)
		time.AfterFunc(time.Millisecond, func() { close(resumed) })
		assert.Len(t, loadEntries(t, cache), 1)
	})
}

func TestOutdatedCacheFailsWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCutOff atomic.Bool
		cache := NewCache(objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isCutOff.Load() {
				return objstore.Response{}, objstore.ErrUnavailable
			}
			return send(ctx)
		}))
		loadEntries(t, cache)
		isCutOff.Store(true)
		time.Sleep(10 * time.Second)
		_, err := cache.LoadRecentList(t.Context())
		require.ErrorIs(t, err, objstore.ErrUnavailable)
	})
}

func TestDamagedRevisionIsAnErrorUntilItIsDeleted(t *testing.T) {
	store, key := objstore.NewMemory(), keys.GetRevocationKey(2)
	revokeTarget(t, store, "first")
	require.NoError(t, store.Create(t.Context(), key, []byte("garbage")))
	_, err := NewCache(store).LoadRecentList(t.Context())
	require.ErrorContains(t, err, key+" is damaged")

	require.NoError(t, store.Delete(t.Context(), key))
	revokeTarget(t, store, "second")
	assert.Len(t, loadEntries(t, NewCache(store)), 2)
}

func TestDelayedWriterDoesNotReplaceALaterRevocation(t *testing.T) {
	later := Entry{RevokedAt: time.Unix(200, 0)}
	entries := entrySet{"target": {later}}.withEntry("target", Entry{RevokedAt: time.Unix(100, 0), ExpiresAt: time.Unix(101, 0)})
	assert.Equal(t, []Entry{later}, entries["target"])
}

func TestLongListAcceptsEveryEntryAndOmitsExpiredOnes(t *testing.T) {
	const entryCount = 20_000
	long := List{Version: formatVersion, Revision: 1, Entries: entrySet{}}
	for index := range entryCount {
		long.Entries[NewTokenTarget(fmt.Sprint(index))] = []Entry{{ExpiresAt: time.Unix(100, 0)}}
	}
	data, err := encodeList(long)
	require.NoError(t, err)
	store := objstore.NewMemory()
	require.NoError(t, store.Create(t.Context(), keys.GetRevocationKey(1), data))
	require.NoError(t, AddEntry(t.Context(), store, "target", Entry{RevokedAt: time.Unix(100, 0)}))
	assert.Len(t, loadEntries(t, NewCache(store)), entryCount+1)
	require.NoError(t, AddEntry(t.Context(), store, "target", Entry{RevokedAt: time.Unix(101, 0)}))
	assert.Len(t, loadEntries(t, NewCache(store)), 1)
}
