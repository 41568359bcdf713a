package storetest

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
)

// RunConformance checks every guarantee of objstore.Store. newStore returns an empty store.
func RunConformance(t *testing.T, newStore func(*testing.T) objstore.Store) {
	t.Helper()
	for name, test := range map[string]func(*testing.T, objstore.Store){
		"AbsentKey":         testAbsentKey,
		"Ranges":            testRanges,
		"BodySizes":         testBodySizes,
		"KeyCharacters":     testKeyCharacters,
		"CreateOnce":        testCreateOnce,
		"CreateRace":        testCreateRace,
		"RepeatedPut":       testRepeatedPut,
		"ListDuringDeletes": testListDuringDeletes,
		"ListOrder":         testListOrder,
		"ListDirectories":   testListDirectories,
		"ManyKeys":          testManyKeys,
		"Probe":             testProbe,
	} {
		t.Run(name, func(t *testing.T) { test(t, newStore(t)) })
	}
}

func putKeys(t *testing.T, store objstore.Store, keys ...string) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(16)
	for _, key := range keys {
		group.Go(func() error { return store.Put(t.Context(), key, objstore.NewBody([]byte(key))) })
	}
	require.NoError(t, group.Wait())
}

func listKeys(t *testing.T, store objstore.Store, query objstore.ListQuery) []string {
	t.Helper()
	var keys []string
	for object, err := range objstore.ListAll(t.Context(), store, query) {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func getString(t *testing.T, store objstore.Store, key string, byteRange objstore.Range) string {
	t.Helper()
	data, err := store.Get(t.Context(), key, byteRange)
	require.NoError(t, err)
	return string(data)
}

func testAbsentKey(t *testing.T, store objstore.Store) {
	putKeys(t, store, "directory/deleted", "directory/kept")
	require.NoError(t, store.Delete(t.Context(), "directory/deleted", "never/written"))
	for _, key := range []string{"directory/deleted", "never/written", "directory"} {
		for _, byteRange := range []objstore.Range{{}, {Offset: 1, Length: 2}, {Offset: -1}} {
			_, err := store.Get(t.Context(), key, byteRange)
			require.ErrorIs(t, err, objstore.ErrNotFound, key)
		}
	}
	assert.Equal(t, []string{"directory/kept"}, listKeys(t, store, objstore.ListQuery{}))
	assert.Empty(t, listKeys(t, store, objstore.ListQuery{Prefix: "never/"}))
	assert.NoError(t, store.Delete(t.Context()))
}

func testRanges(t *testing.T, store objstore.Store) {
	putKeys(t, store, "0123456789")
	for byteRange, expected := range map[objstore.Range]string{
		{}:                       "0123456789",
		{Length: 1}:              "0",
		{Offset: 3, Length: 4}:   "3456",
		{Offset: 7}:              "789",
		{Offset: 8, Length: 100}: "89",
		{Offset: 10}:             "",
		{Offset: 50, Length: 2}:  "",
		{Offset: -3}:             "789",
		{Offset: -3, Length: 2}:  "78",
		{Offset: -100}:           "0123456789",
	} {
		assert.Equal(t, expected, getString(t, store, "0123456789", byteRange), "%+v", byteRange)
	}
}

func testBodySizes(t *testing.T, store objstore.Store) {
	const multipartSize = 17<<20 + 1
	sizes := []int{0, 1, 1 << 20, multipartSize}
	for _, size := range sizes {
		key, data := fmt.Sprint("size/", size), make([]byte, size)
		rand.Read(data)
		body := objstore.NewBody(data)
		for range 2 { // A write may be repeated with the same body.
			require.NoError(t, store.Put(t.Context(), key, body))
		}
		assert.Zero(t, strings.Compare(string(data), getString(t, store, key, objstore.Range{})), "content of %s", key)
		assert.Equal(t, string(data[max(size-9, 0):]), getString(t, store, key, objstore.Range{Offset: -9}))
		page, err := store.List(t.Context(), objstore.ListQuery{Prefix: key, MaxKeys: 1})
		require.NoError(t, err)
		require.Len(t, page.Objects, 1)
		assert.EqualValues(t, size, page.Objects[0].Size)
		assert.WithinDuration(t, time.Now(), page.Objects[0].ModifiedAt, time.Hour)
	}
	// A lost reply to the start of a multipart upload leaves one to abort.
	_, err := store.AbortMultipartUploads(t.Context(), "size/", objstore.SelectAllUploads)
	require.NoError(t, err)
	remainingCount, err := store.AbortMultipartUploads(t.Context(), "size/", objstore.SelectAllUploads)
	require.NoError(t, err)
	assert.Zero(t, remainingCount)
	assert.Len(t, listKeys(t, store, objstore.ListQuery{Prefix: "size/"}), len(sizes))
}

func testKeyCharacters(t *testing.T, store objstore.Store) {
	keys := []string{"k/a b", "k/a%20b", "k/a&amp;b", "k/a+b", "k/a<Key>", "k/a=b?c#d", "k/a~_-.!", "k/é"}
	putKeys(t, store, keys...)
	for index, key := range keys {
		assert.Equal(t, key, getString(t, store, key, objstore.Range{}))
		assert.Equal(t, keys[index:], append([]string{key}, listKeys(t, store, objstore.ListQuery{Prefix: "k/", StartAfter: key})...))
	}
	require.NoError(t, store.Delete(t.Context(), keys...))
	assert.Empty(t, listKeys(t, store, objstore.ListQuery{}))
}

func testCreateOnce(t *testing.T, store objstore.Store) {
	requireCreated(t, store, "slot", "first")
	require.ErrorIs(t, store.Create(t.Context(), "slot", []byte("second")), objstore.ErrExists)
	assert.Equal(t, "first", getString(t, store, "slot", objstore.Range{}))
	require.NoError(t, store.Delete(t.Context(), "slot"))
	requireCreated(t, store, "slot", "third")
}

// requireCreated accepts ErrExists for the call's own write, as callers must.
func requireCreated(t *testing.T, store objstore.Store, key, content string) {
	t.Helper()
	if err := store.Create(t.Context(), key, []byte(content)); err != nil {
		require.ErrorIs(t, err, objstore.ErrExists)
	}
	require.Equal(t, content, getString(t, store, key, objstore.Range{}))
}

func testCreateRace(t *testing.T, store objstore.Store) {
	const keyCount, racerCount = 10, 32
	for keyIndex := range keyCount {
		key := fmt.Sprint("race/", keyIndex)
		errs, observed := make([]error, racerCount), make([][]byte, racerCount)
		var racers sync.WaitGroup
		for racer := range racerCount {
			racers.Go(func() {
				errs[racer] = store.Create(t.Context(), key, []byte{byte(racer)})
				observed[racer], _ = store.Get(t.Context(), key, objstore.Range{})
			})
		}
		racers.Wait()
		winner := []byte(getString(t, store, key, objstore.Range{}))
		for racer, err := range errs {
			require.Equal(t, winner, observed[racer], "racer %d must read the winner's data", racer)
			if byte(racer) != winner[0] || err != nil {
				require.ErrorIs(t, err, objstore.ErrExists)
			}
		}
	}
}

// testRepeatedPut covers the duplicates that retries and hedges send.
func testRepeatedPut(t *testing.T, store objstore.Store) {
	const key = "directory/key"
	putKeys(t, store, key)
	var writers errgroup.Group
	for range 4 {
		writers.Go(func() (err error) {
			for count := 0; count < 50 && err == nil; count++ {
				err = store.Put(t.Context(), key, objstore.NewBody([]byte(key)))
			}
			return err
		})
	}
	defer func() { assert.NoError(t, writers.Wait()) }()
	for range 50 {
		require.Equal(t, key, getString(t, store, key, objstore.Range{}))
		require.Equal(t, []string{key}, listKeys(t, store, objstore.ListQuery{Prefix: "directory/"}))
	}
}

func testProbe(t *testing.T, store objstore.Store) {
	require.NoError(t, objstore.Probe(t.Context(), store))
	assert.Empty(t, listKeys(t, store, objstore.ListQuery{}))
}
