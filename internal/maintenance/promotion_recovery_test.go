package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pushDeduplicatedBacklog returns a state whose last four slots hold a promotion, a Replace with only Holders, one with Holders and a pack, and a push.
func pushDeduplicatedBacklog(c *cluster) *repostate.State {
	head := pushLinearHistory(c, 4)
	pushBranches(c, 4)
	c.compactBacklog(project)
	time.Sleep(idlePeriod)
	c.compactBacklog(project)
	state := c.Push(project, "last", noCommit, maintenancetest.NewCommit("last", head)).State
	require.Equal(c.t, []uint64{state.Slot - 3, state.Slot - 1}, []uint64{state.LastPromotion.Slot, state.DeduplicatedSlot})
	c.Stop()
	return state
}

func assertSameRefsAfterPruning(t *testing.T, c *cluster, expected *repostate.State) {
	instance := c.startInstance()
	instance.RequireCollect(project, purgePolicy)
	c.requireIntact(project)
	assert.Equal(t, expected.Refs.Len(), instance.Sync(project).Refs.Len())
	assert.Equal(t, expected.GetHeadID(), instance.Sync(project).GetHeadID())
}

func TestRepairRebuildsAPromotionAndTheRepacksThatRelyOnIt(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][]uint64{{0}, {1}, {2}, {0, 1, 2}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				state := pushDeduplicatedBacklog(c)
				for _, offset := range offsets {
					require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, state.LastPromotion.Slot+offset)))
				}
				logs := repolog.NewClient(c.store, repolog.Options{})
				defer logs.Close()

				plan, err := repair.NewPlan(t.Context(), c.store, logs, project, nil)

				require.NoError(t, err)
				assert.False(t, plan.IsAmbiguous())
				require.NoError(t, plan.Execute(t.Context()))
				assertSameRefsAfterPruning(t, c, state)
			})
		})
	}
}

func TestRecoveryOfACopyThatLacksAHolderKeepsEveryRef(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		state := pushDeduplicatedBacklog(c)
		require.NoError(t, c.store.Delete(t.Context(), listPromotedSegments(state)[0].Key))

		maintenancetest.RequireRecover(t, c.store, recovery.Options{MaxLag: time.Hour, Concurrency: 1})

		assertSameRefsAfterPruning(t, c, state)
	})
}
