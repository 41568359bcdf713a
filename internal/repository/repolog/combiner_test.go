package repolog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestCombinerWithStalledListingsDoesNotStarveFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var isStalled atomic.Bool
		stalling := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isStalled.Load() && request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				ctxtime.Sleep(ctx, time.Minute)
			}
			return send(ctx)
		})
		combining := openLog(t, storetest.NewRecorder(stalling, testLatency), Options{})
		follower, _ := openRecordedLog(t, memory)
		storeUndecidedUpload(t, memory)
		syncLog(t, combining)
		createBranches(t, combining, 1, 1)
		time.Sleep(4 * testLatency)
		require.True(t, combining.Reader.GetState().Combining)
		isStalled.Store(true)

		maxDelay := 25 * testLatency
		var group sync.WaitGroup
		for branch := range 30 { // Its own pushes keep the combiner from becoming idle.
			group.Go(func() {
				time.Sleep(time.Duration(branch) * maxDelay / 10)
				createBranches(t, combining, 100+branch, 100+branch)
			})
		}
		start := time.Now()
		createBranches(t, follower, 2, 2)
		assert.Less(t, time.Since(start), maxDelay)
		group.Wait()
	})
}

// storeUndecidedUpload leaves the upload of a push whose instance crashed.
func storeUndecidedUpload(t *testing.T, store objstore.Store) {
	t.Helper()
	crashing := interceptOnce(store, objstore.KindPut, func(send func() error) error { return errors.Join(send(), errInjected) })
	_, err := submitPush(t.Context(), openLog(t, crashing, Options{}), newBranchUpdate("crashed", object.ID{}, newID("crashed")))
	require.ErrorIs(t, err, ErrOutcomeUnknown)
}
