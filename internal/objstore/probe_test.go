package objstore_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

// racyStore passes a sequential test of put-if-absent, but not a concurrent one.
type racyStore struct{ objstore.Store }

func (s racyStore) Create(ctx context.Context, key string, data []byte) error {
	if _, err := s.Get(ctx, key, objstore.Range{}); err == nil {
		return objstore.ErrExists
	}
	time.Sleep(time.Millisecond)
	return s.Put(ctx, key, objstore.NewBody(data))
}

type unconditionalStore struct{ objstore.Store }

func (s unconditionalStore) Create(ctx context.Context, key string, data []byte) error {
	return s.Put(ctx, key, objstore.NewBody(data))
}

type unorderedStore struct{ objstore.Store }

func (s unorderedStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	page, err := s.Store.List(ctx, query)
	slices.Reverse(page.Objects)
	return page, err
}

// directoryOrderStore lists a directory before its siblings that have its name as a prefix, as SeaweedFS does.
type directoryOrderStore struct{ objstore.Store }

func (s directoryOrderStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	page, err := s.Store.List(ctx, query)
	slices.SortFunc(page.Objects, func(left, right objstore.ObjectInfo) int {
		return slices.Compare(strings.Split(left.Key, "/"), strings.Split(right.Key, "/"))
	})
	return page, err
}

// directoryNameOrderStore orders keys correctly, but common prefixes without their delimiter, as SeaweedFS 4.53 does.
type directoryNameOrderStore struct{ objstore.Store }

func (s directoryNameOrderStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	page, err := s.Store.List(ctx, query)
	slices.SortFunc(page.Directories, func(left, right string) int {
		return strings.Compare(strings.TrimSuffix(left, "/"), strings.TrimSuffix(right, "/"))
	})
	return page, err
}

func countObjects(t *testing.T, store objstore.Store) int {
	page, err := store.List(t.Context(), objstore.ListQuery{})
	require.NoError(t, err)
	return len(page.Objects)
}

func TestProbeRefusesUnsuitableStores(t *testing.T) {
	for _, store := range []objstore.Store{
		racyStore{objstore.NewMemory()}, unconditionalStore{objstore.NewMemory()},
		unorderedStore{objstore.NewMemory()}, directoryOrderStore{objstore.NewMemory()}, directoryNameOrderStore{objstore.NewMemory()},
	} {
		synctest.Test(t, func(t *testing.T) {
			require.ErrorIsf(t, objstore.Probe(t.Context(), store), objstore.ErrUnsuitable, "%T", store)
			assert.Zero(t, countObjects(t, store))
		})
	}
}

func TestProbeRefusesAStoreThatHidesAbsentKeys(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if errors.Is(err, objstore.ErrNotFound) {
			err = errors.New("HTTP 403")
		}
		return response, err
	})
	assert.ErrorContains(t, objstore.Probe(t.Context(), store), "must return 404 NoSuchKey: HTTP 403")
}

func TestProbeToleratesDuplicatedRequests(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		_, _ = send(ctx)
		return send(ctx)
	})
	assert.NoError(t, objstore.Probe(t.Context(), store))
}

func TestProbeCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond)
		require.NoError(t, objstore.Probe(t.Context(), store))
		stats := store.GetStats()
		assert.Equal(t, 4, stats.RoundTrips)
		assert.Equal(t, map[objstore.Kind]int{objstore.KindGet: 4, objstore.KindCreate: 13, objstore.KindList: 3, objstore.KindDelete: 1}, stats.Counts)
	})
}

func TestProbeDeletesOnlyAbandonedObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		require.NoError(t, store.Create(t.Context(), objstore.NewProbeKeyPrefix()+"a", nil))
		require.NoError(t, objstore.Probe(t.Context(), store))
		assert.Equal(t, 1, countObjects(t, store))
		time.Sleep(48 * time.Hour)
		require.NoError(t, objstore.Probe(t.Context(), store))
		assert.Zero(t, countObjects(t, store))
	})
}

func TestProbeWithAClockAheadKeepsTheObjectsOfARunningProbe(t *testing.T) {
	store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		for index, object := range response.Page.Objects {
			response.Page.Objects[index].ModifiedAt = object.ModifiedAt.Add(-48 * time.Hour)
		}
		return response, err
	})
	require.NoError(t, store.Create(t.Context(), objstore.NewProbeKeyPrefix()+"a", nil))
	require.NoError(t, objstore.Probe(t.Context(), store))
	assert.Equal(t, 1, countObjects(t, store))
}
