package maintenance_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func TestSlowInstanceTakesOverARepackOnlyIfItHasWrittenTheLastSlot(t *testing.T) {
	t.Parallel()
	for _, isLastWriter := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			slow, writer := maintenancetest.StartSlowInstance(t, c.store, node.Options{}), c.Instance
			if isLastWriter {
				writer = slow
			}
			content := make([]byte, 300<<10)
			_, _ = rand.NewChaCha8([32]byte{}).Read(content)
			writer.Push(project, "main", baseCommit, maintenancetest.NewCommit(string(content), baseCommit))
			assert.NoError(t, slow.ShareBacklog(t.Context(), project))

			time.Sleep(3 * compaction.TakeoverPeriod)

			assert.True(t, slow.Node.Logs.IsSlow())
			assert.Equal(t, isLastWriter, odb.SumUnoptimizedSizes(c.Sync(project)) == 0)
		})
	}
}
