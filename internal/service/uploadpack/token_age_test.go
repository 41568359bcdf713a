package uploadpack_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestFetchSyncsOnlyIfItsStateIsOlderThanItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, history := newService(uploadpack.Options{}), storeLinearHistory(t, 5)
		store := storetest.NewRecorder(history.store, storeLatency)
		repo := repotest.OpenRepository(t, store)
		countRoundTrips := func(authorizedSince time.Time) int {
			time.Sleep(time.Millisecond)
			store.Reset()
			request := uploadpack.Request{Version: requestV2.Version, AuthorizedSince: authorizedSince}
			_, err := sendRequest(t, service, repo, request, history.encodeFetch("want <5>"))
			require.NoError(t, err)
			return store.GetStats().RoundTrips
		}
		firstIssuedAt := time.Now()
		countRoundTrips(firstIssuedAt)
		require.Zero(t, countRoundTrips(firstIssuedAt))

		secondIssuedAt := time.Now()
		require.Equal(t, 1, countRoundTrips(secondIssuedAt))
		require.Zero(t, countRoundTrips(secondIssuedAt))
	})
}
