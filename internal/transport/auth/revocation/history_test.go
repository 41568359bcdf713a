package revocation

import (
	"bytes"
	"compress/gzip"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// findRevocationTime returns the RevokedAt of target in seconds, or 0 if it is not revoked at nowSeconds.
func findRevocationTime(t *testing.T, cache *Cache, target Target, nowSeconds int64) int64 {
	list, err := cache.LoadRecentList(t.Context())
	require.NoError(t, err)
	if entry, found := list.FindEntry(target, time.Unix(nowSeconds, 0)); found {
		return entry.RevokedAt.Unix()
	}
	return 0
}

func TestEachRevocationOfASubjectLastsItsOwnTime(t *testing.T) {
	store := objstore.NewMemory()
	for _, entry := range []Entry{
		{RevokedAt: time.Unix(100, 0)},
		{RevokedAt: time.Unix(300, 0), ExpiresAt: time.Unix(400, 0)},
		{RevokedAt: time.Unix(200, 0), ExpiresAt: time.Unix(500, 0)},
	} {
		require.NoError(t, AddEntry(t.Context(), store, "target", entry))
	}
	for _, step := range []struct{ now, expected int64 }{{350, 300}, {450, 200}, {550, 100}} {
		assert.Equal(t, step.expected, findRevocationTime(t, NewCache(store), "target", step.now))
		require.NoError(t, AddEntry(t.Context(), store, "other", Entry{RevokedAt: time.Unix(step.now, 0)}))
		assert.Equal(t, step.expected, findRevocationTime(t, NewCache(store), "target", step.now))
	}
	assert.Len(t, loadEntries(t, NewCache(store)), 2)
}

func TestSubjectThatIsNotUTF8IsRevoked(t *testing.T) {
	store, target := objstore.NewMemory(), NewSubjectTarget("j\xf6\xf6rg")
	revokeTarget(t, store, target)
	assert.NotZero(t, findRevocationTime(t, NewCache(store), target, 0))
}

func TestCacheAppliesARevisionThatReusesTheNumberOfALostOne(t *testing.T) {
	for _, lostCount := range []uint32{1, 2, 3} {
		synctest.Test(t, func(t *testing.T) {
			store, targets := objstore.NewMemory(), []Target{"first", "second", "third", "after the loss"}
			cache := NewCache(store)
			for _, target := range targets[:3] {
				revokeTarget(t, store, target)
			}
			loadEntries(t, cache)
			for index := range lostCount {
				require.NoError(t, store.Delete(t.Context(), keys.GetRevocationKey(3-index)))
			}
			revokeTarget(t, store, targets[3])
			for _, target := range slices.Backward(targets) {
				time.Sleep(10 * time.Second)
				assert.NotZero(t, findRevocationTime(t, cache, target, 0), "%s, with %d lost revisions", target, lostCount)
			}
		})
	}
}

func TestListingThatOmitsTheNewestRevisionHidesNoEntry(t *testing.T) {
	bucket := objstore.NewMemory()
	for _, target := range []Target{"first", "second", "third"} {
		revokeTarget(t, bucket, target)
	}
	assert.Len(t, loadEntries(t, NewCache(shortListingStore{bucket})), 3)
}

type shortListingStore struct{ objstore.Store }

func (s shortListingStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	query.StartAfter = keys.GetRevocationKey(3)
	return s.Store.List(ctx, query)
}

func TestReplacementEndsAnEntryOfALostRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		cache := NewCache(store)
		revokeTarget(t, store, "target")
		loadEntries(t, cache)
		require.NoError(t, store.Delete(t.Context(), keys.GetRevocationKey(1)))
		time.Sleep(time.Second)
		require.NoError(t, AddEntry(t.Context(), store, "target", Entry{RevokedAt: time.Now(), ExpiresAt: time.Now().Add(time.Second), ReplacesEarlier: true}))
		for range 2 {
			time.Sleep(10 * time.Second)
			assert.Zero(t, findRevocationTime(t, cache, "target", time.Now().Unix()))
			revokeTarget(t, store, "other") // This revision omits the expired replacement.
		}
	})
}

func TestShortRevocationKeepsAPermanentEntryOfALostRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		cache := NewCache(store)
		revokeTarget(t, store, "target")
		loadEntries(t, cache)
		require.NoError(t, store.Delete(t.Context(), keys.GetRevocationKey(1)))
		require.NoError(t, AddEntry(t.Context(), store, "target", Entry{RevokedAt: time.Now(), ExpiresAt: time.Now().Add(time.Second)}))
		time.Sleep(10 * time.Second)
		assert.NotZero(t, findRevocationTime(t, cache, "target", time.Now().Unix()))
	})
}

func TestListOfVersion2KeepsEveryEntry(t *testing.T) {
	var encoded bytes.Buffer
	compressor, store := gzip.NewWriter(&encoded), objstore.NewMemory()
	_, err := compressor.Write([]byte(`{"version": 2, "revision": 1, "entries": {
		"target": {"revoked_at": "1970-01-01T00:00:20Z", "expires_at": "1970-01-01T00:00:30Z"},
		"target\n": {"revoked_at": "1970-01-01T00:00:10Z"}}}`))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.NoError(t, store.Create(t.Context(), keys.GetRevocationKey(1), encoded.Bytes()))
	for range 2 {
		assert.EqualValues(t, 20, findRevocationTime(t, NewCache(store), "target", 25))
		assert.EqualValues(t, 10, findRevocationTime(t, NewCache(store), "target", 35))
		require.NoError(t, AddEntry(t.Context(), store, "other", Entry{RevokedAt: time.Unix(25, 0)}))
	}
}
