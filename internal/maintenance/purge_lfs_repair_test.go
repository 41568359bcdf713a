package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// The purge has deleted the upload of the lost slot, so the repair cannot rebuild it.
func TestRepairThatOmitsAStepOfAnLFSRemovalKeepsALaterUpload(t *testing.T) {
	t.Parallel()
	for _, lostKind := range []string{"condemn_large_objects", "retire_large_objects"} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.discardSecretFile()
			c.Fork(project, lfsFork)
			require.NotEmpty(t, c.purge(project))
			require.Empty(t, c.purge(lfsFork))
			c.pushLFSFile(project, "again", secretFile)
			lostKeys := c.listKeys(keys.GetCheckpointsPrefix(project))
			for record, err := range c.Open(project).Log.History.ReadRecords(t.Context(), 1, c.Sync(project).Slot) {
				if require.NoError(t, err); record.Decisions[0].Operation.GetKind() == lostKind {
					lostKeys = append(lostKeys, keys.GetSlotKey(project, record.Slot))
				}
			}
			require.NoError(t, c.store.Delete(t.Context(), lostKeys...))

			repairer := c.startInstance().Node
			plan, err := repair.NewPlan(t.Context(), repairer.Store, repairer.Logs, project, nil)
			require.NoError(t, err, lostKind)
			require.NoError(t, plan.Execute(t.Context()), lostKind)

			assert.True(t, c.servesLFSFile(project, secretFile), lostKind)
			c.requireIntact(project)
		})
	}
}
