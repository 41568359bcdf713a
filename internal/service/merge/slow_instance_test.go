package merge_test

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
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
		slow := maintenancetest.StartInstance(t, storetest.NewRecorder(store, 10*roundTrip))
		for round := 0; !slow.Node.Logs.IsSlow(); round++ {
			require.Less(t, round, 10)
			branch := "other-" + strconv.Itoa(round)
			healthy.Push(testRepository, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
			slow.Sync(testRepository)
		}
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
