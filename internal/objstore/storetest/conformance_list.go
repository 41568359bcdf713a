package storetest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
)

func testListOrder(t *testing.T, store objstore.Store) {
	// "-" and "." sort before "/", which a store that walks directories can get wrong.
	keys := []string{"log/a-b/1", "log/a.b/1", "log/a/0/9", "log/a/1/0", "log/a/1/0.checkpoint", "log/a/1/1", "log/a0", "log/ab/1"}
	putKeys(t, store, append([]string{"lof", "logs"}, keys...)...)
	for _, maxKeys := range []int{0, 1, 3} {
		assert.Equal(t, keys, listKeys(t, store, objstore.ListQuery{Prefix: "log/", MaxKeys: maxKeys}))
	}
	for index, key := range keys[:len(keys)-1] {
		assert.Equal(t, keys[index+1:], listKeys(t, store, objstore.ListQuery{Prefix: "log/", StartAfter: key, MaxKeys: 2}))
	}
	assert.Equal(t, keys[2:6], listKeys(t, store, objstore.ListQuery{Prefix: "log/a/", StartAfter: "log"}))
	assert.Equal(t, keys[3:6], listKeys(t, store, objstore.ListQuery{Prefix: "log/a/", StartAfter: "log/a/1"}))
	assert.Equal(t, keys[3:5], listKeys(t, store, objstore.ListQuery{Prefix: "log/a/1/0"}))
	assert.Empty(t, listKeys(t, store, objstore.ListQuery{Prefix: "log/a/", StartAfter: "log/b"}))
}

func testListDirectories(t *testing.T, store objstore.Store) {
	putKeys(t, store, "d/a-b/1", "d/a/1", "d/a/2/3", "d/b", "d/c/1", "e/1")
	for _, maxKeys := range []int{0, 1} {
		var entries []string
		for page, err := range objstore.ListPages(t.Context(), store, objstore.ListQuery{Prefix: "d/", GroupByDirectory: true, MaxKeys: maxKeys}) {
			require.NoError(t, err)
			assert.True(t, slices.IsSorted(page.Directories), "%q", page.Directories)
			entries = append(entries, page.Directories...)
			for _, object := range page.Objects {
				entries = append(entries, object.Key)
			}
		}
		assert.ElementsMatch(t, []string{"d/a-b/", "d/a/", "d/b", "d/c/"}, entries)
	}
}

func testManyKeys(t *testing.T, store objstore.Store) {
	keys := make([]string, objstore.MaxPageKeys+5)
	for index := range keys {
		keys[index] = fmt.Sprintf("many/%04d", index)
	}
	putKeys(t, store, keys...)
	assert.Equal(t, keys, listKeys(t, store, objstore.ListQuery{Prefix: "many/"}))
	require.NoError(t, store.Delete(t.Context(), keys...))
	assert.Empty(t, listKeys(t, store, objstore.ListQuery{}))
}

// testListDuringDeletes makes a file-backed store remove directories in the middle of a listing.
func testListDuringDeletes(t *testing.T, store objstore.Store) {
	stableKeys := []string{"a/0/stable", "a/3/stable", "a/z/stable"}
	putKeys(t, store, stableKeys...)
	var writers errgroup.Group
	for writer := range 8 {
		writers.Go(func() (err error) {
			key := fmt.Sprintf("a/%d/x/temporary", writer)
			for count := 0; count < 50 && err == nil; count++ {
				err = errors.Join(store.Put(t.Context(), key, objstore.NewBody(nil)), store.Delete(t.Context(), key))
			}
			return err
		})
	}
	defer func() { assert.NoError(t, writers.Wait()) }()
	for range 100 {
		require.Subset(t, listKeys(t, store, objstore.ListQuery{Prefix: "a/"}), stableKeys)
	}
}
