package merge_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestMergeDoesNotWaitForTheOlderRequestOfASlowInstance(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(4).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		healthy := maintenancetest.StartInstance(t, storetest.NewRecorder(store, roundTrip))
		slow := maintenancetest.StartSlowInstance(t, store, node.Options{})
		healthy.Sync(testRepository)
		slow.Sync(testRepository)
		measureMerge := func(instance *maintenancetest.Instance, branch string) time.Duration {
			startedAt := time.Now()
			_, err := squashBranch(t.Context(), instance, branch)
			assert.NoError(t, err)
			return time.Since(startedAt)
		}
		usualDuration := measureMerge(healthy, "0")
		var slowCall sync.WaitGroup
		slowCall.Go(func() { measureMerge(slow, "1") })
		countRequests := func() int {
			page, err := store.List(t.Context(), objstore.ListQuery{Prefix: keys.GetDerivedKey(testRepository, keys.MergeRequest, "")})
			require.NoError(t, err)
			return len(page.Objects)
		}
		for countRequests() == 0 {
			time.Sleep(roundTrip)
		}

		assert.LessOrEqual(t, measureMerge(healthy, "2"), usualDuration+4*roundTrip, "it also lists and reads the other request")

		slowCall.Wait()
		results, batchCount := readOutcomes(t, store)
		assert.Len(t, results, 3)
		assert.Equal(t, 2, batchCount)
		assert.Zero(t, countRequests())
		measureMerge(slow, "3") // No other call merges it.
	})
}

func TestCallsOfSlowInstancesShareOneBatch(t *testing.T) {
	const instanceCount = 6
	newStore := exportBranches(t, newAgentHistory(instanceCount).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		var uploadCount atomic.Int64
		store := objstore.Intercept(newStore(t), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				uploadCount.Add(1)
			}
			return send(ctx)
		})
		var instances []*maintenancetest.Instance
		for range instanceCount {
			instances = append(instances, maintenancetest.StartSlowInstance(t, store, node.Options{}))
		}
		uploadCount.Store(0)

		var calls sync.WaitGroup
		for index, instance := range instances {
			calls.Go(func() {
				_, err := squashBranch(t.Context(), instance, strconv.Itoa(index))
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()

		assert.EqualValues(t, 1, uploadCount.Load())
	})
}
