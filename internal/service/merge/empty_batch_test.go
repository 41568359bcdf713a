package merge_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A batch that changes nothing supersedes the running attempts for every branch. Its requests must not make later calls skip their trial merge for ever.
func TestCallsThatChangeNothingDoNotStarveAnotherBranchAfterAMerge(t *testing.T) {
	t.Parallel()
	const callInterval = 50 * time.Millisecond
	history := newAgentHistory(2)
	history.addCommit("release", files{"shared": "release"}, "main")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		base := readMain(instance)
		var pollers sync.WaitGroup
		defer pollers.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		pollers.Go(func() {
			for ctxtime.Sleep(ctx, callInterval) {
				pollers.Go(func() {
					_, err := sendRequest(t.Context(), instance, newRequest(instance, repostate.BySquash, base.ID.String()))
					assert.NoError(t, err)
				})
			}
		})
		requireSquash(t, instance, "0")
		slow := startSlowInstance(t, store, 3*time.Millisecond)
		request := newRequest(slow, repostate.BySquash, "1")
		request.Ref = "refs/heads/release"
		_, err := sendRequest(ctx, slow, request)
		require.NoError(t, err)
		emptyBatchCount := 0
		for _, event := range listUserEvents(t, instance, 1) {
			if event.Updates[0].Old == event.Updates[0].New {
				emptyBatchCount++
			}
		}
		assert.LessOrEqual(t, emptyBatchCount, 2)
	})
}
