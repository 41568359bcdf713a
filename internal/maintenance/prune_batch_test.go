package maintenance_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
)

func TestPruningWritesPacksThatFitTheSpool(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const spoolSize, fileSize = 64 << 10, 10 << 10
		for index := range byte(8) {
			content := make([]byte, fileSize)
			_, _ = rand.NewChaCha8([32]byte{index}).Read(content)
			c.Push(project, fmt.Sprint("data-", index), noCommit, maintenancetest.NewCommit(string(content)))
		}
		discardTopic(c)
		require.Equal(t, 1, c.RequireCollect(project, zeroGrace).Live.KeyCount)
		expectedObjectCount := maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: spoolSize}}})
		maintainer := maintenance.New(maintenance.Options{Store: c.Recorder, OpenRepository: c.Open, Budget: budget})
		defer maintainer.Close()

		_, err := maintainer.Purge(t.Context(), project, nil, maintenance.Observer{})

		require.NoError(t, err)
		for _, pack := range c.Sync(project).Packs {
			assert.Less(t, 2*pack.Size, int64(spoolSize))
		}
		assert.Empty(t, c.listPacksWithSecret())
		assert.Equal(t, expectedObjectCount, maintenancetest.RequireIntact(t, c.store, project).ReachableObjectCount)
	})
}
