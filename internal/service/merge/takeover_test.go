package merge_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestTakeoverThatMergesNothingNamesTheActorOfItsHolder(t *testing.T) {
	const attemptDuration = 3 * time.Minute
	newStore := exportBranches(t, newAgentHistory(2).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*attemptDuration)
		defer cancel()
		store := newStore(t)
		committer, result := maintenancetest.StartInstance(t, store), startSecondMerge(ctx, t, store, attemptDuration)
		time.Sleep(attemptDuration / 2)
		pushToMain(t, committer, committer, 0) // The merge loses its first attempt, and then keeps its lease.
		time.Sleep(attemptDuration/2 + 10*time.Second)
		committer.Push(testRepository, "1", readBranch(t, committer, "1"), maintenancetest.Commit{})
		slot := committer.Sync(testRepository).Slot
		_, verdict := pushThroughNode(t, committer, 1)
		require.Zero(t, verdict)
		require.Equal(t, repostate.NotFound, getVerdictCode(<-result))
		assert.Equal(t, "agent-1", listUserEvents(t, committer, slot)[0].Actor)
	})
}
