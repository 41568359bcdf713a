package repoadmin_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// failAfterRequests returns a store that fails every request after the first requestCount.
func failAfterRequests(store objstore.Store, requestCount int64) objstore.Store {
	var sentCount atomic.Int64
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if sentCount.Add(1) > requestCount {
			return objstore.Response{}, objstore.ErrUnavailable
		}
		return send(ctx)
	})
}

func TestFailedRenameChangesNothingOrReportsAnUnknownOutcome(t *testing.T) {
	for requestCount, isRenamed := int64(0), false; !isRenamed && !t.Failed(); requestCount++ {
		runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
			err := renameSource(t.Context(), startInstance(t, failAfterRequests(store, requestCount)))
			if isRenamed = err == nil; !isRenamed && other.Sync(sourceName).Status != repostate.Active {
				require.ErrorIs(t, err, repolog.ErrOutcomeUnknown, "outage after %d requests", requestCount)
			}
		})
	}
}
