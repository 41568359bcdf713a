package repolog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// skewedListingStore reports modification times that are an hour early.
type skewedListingStore struct{ objstore.Store }

func (s skewedListingStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	page, err := s.Store.List(ctx, query)
	for index, info := range page.Objects {
		page.Objects[index].ModifiedAt = info.ModifiedAt.Add(-time.Hour)
	}
	return page, err
}

func TestStalledPushObservesAChangeOnlyWithASampleOfTheStoreClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		time.Sleep(time.Minute)
		log := openLog(t, skewedListingStore{memory}, Options{})
		state := syncLog(t, log)
		result := Result{State: state, Verdict: repostate.Verdict{Code: repostate.Stale, ChangedSlot: state.Slot}}
		require.ErrorIs(t, log.NewObservation(1).checkNotRolledBack(t.Context(), stalledPush{}, result), ErrUnorderedChange)
		log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
		require.NoError(t, log.NewObservation(1).checkNotRolledBack(t.Context(), stalledPush{}, result))
	})
}
