package objstore_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
)

var confirmedKeys = []string{"a/1", "b/1", "c/1", "d/1", "e/1"}

// exhaustedStore lists only the keys of partial, and fails reads, during the requests that isExhausted selects by their index.
type exhaustedStore struct {
	objstore.Store
	partial      objstore.Store
	isExhausted  func(requestIndex int) bool
	requestCount int
}

func (s *exhaustedStore) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if s.requestCount++; s.isExhausted(s.requestCount - 1) {
		return nil, objstore.ErrUnavailable
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (s *exhaustedStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	listed := s.Store
	if s.requestCount++; s.isExhausted(s.requestCount - 1) {
		listed = s.partial
	}
	return listed.List(ctx, query)
}

func (*exhaustedStore) GetProfile() objstore.Profile { return objstore.MinIOProfile }

// listExhaustedStore lists confirmedKeys. During an exhaustion, the store omits those whose bit is set in omittedMask.
func listExhaustedStore(t *testing.T, query objstore.ListQuery, omittedMask int, isExhausted func(int) bool) (listedKeys []string, _ error) {
	store := &exhaustedStore{Store: objstore.NewMemory(), partial: objstore.NewMemory(), isExhausted: isExhausted}
	for index, key := range confirmedKeys {
		require.NoError(t, store.Create(t.Context(), key, nil))
		if omittedMask>>index&1 == 0 {
			require.NoError(t, store.partial.Create(t.Context(), key, nil))
		}
	}
	for page, err := range objstore.ListPages(t.Context(), objstore.ConfirmListings(store), query) {
		if err != nil {
			return nil, err
		}
		for _, info := range page.Objects {
			listedKeys = append(listedKeys, info.Key)
		}
		for _, directory := range page.Directories {
			listedKeys = append(listedKeys, directory+"1")
		}
	}
	return listedKeys, nil
}

func TestConfirmedListingIsCompleteAfterOneExhaustion(t *testing.T) {
	for _, query := range []objstore.ListQuery{{}, {MaxKeys: 2}, {MaxKeys: 2, GroupByDirectory: true}} {
		for omittedMask := range 1 << len(confirmedKeys) {
			for _, exhaustedIndex := range []int{0, 2, 3, 5} {
				listedKeys, err := listExhaustedStore(t, query, omittedMask, func(index int) bool { return index == exhaustedIndex })
				require.NoError(t, err)
				require.Equal(t, confirmedKeys, listedKeys)
			}
			_, err := listExhaustedStore(t, query, omittedMask, func(int) bool { return true })
			require.ErrorIs(t, err, objstore.ErrUnavailable)
		}
	}
}

func TestConfirmedListingIsCompleteAfterTwoExhaustions(t *testing.T) {
	var violation error
	if listedKeys, err := listExhaustedStore(t, objstore.ListQuery{}, 1, func(index int) bool { return index != 1 }); err == nil && len(listedKeys) < len(confirmedKeys) {
		violation = fmt.Errorf("the listing has only %v", listedKeys)
	}
	knownbug.ExpectFailure(t, violation, "the listing has only")
}
