package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The verdicts of both Condemn operations depend on the routing run, the seals and the unseal before them.
func TestRepairRebuildsEachLostSlotAroundASeal(t *testing.T) {
	t.Parallel()
	for distance := range uint64(7) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			pushSealedBranches(c)
			inputs := job.ListKeys(c.SyncExpanded(project).Packs[1:2])
			condemn := repostate.Operation{ValidatedAt: c.Sync(project).Slot, Condemn: &repostate.Condemn{Inputs: inputs}}
			rejected, err := c.Open(project).Committer.CommitUpload(t.Context(), commit.Upload{Operation: condemn})
			require.NoError(t, err)
			require.Equal(t, repostate.Superseded, rejected.Verdict.Code)
			accepted, err := job.SubmitUpload(t.Context(), c.Open(project), condemn, nil)
			require.NoError(t, err)
			c.Submit(project, repostate.Operation{ValidatedAt: accepted.Slot, Retire: &repostate.Retire{IsCancellation: true}})
			c.pushBranchAfter(baseCommit)
			c.Stop()
			require.NoError(t, c.store.Delete(t.Context(), keys.GetSlotKey(project, accepted.Slot-distance), keys.GetTailKey(project)))

			require.NoError(t, c.repairLog(), "distance %d", distance)

			c.Instance = c.startInstance()
			c.requireSealedBranches(project, -1)
		})
	}
}
