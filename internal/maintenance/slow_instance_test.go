package maintenance_test

import (
	"context"
	"math/rand/v2"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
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

func TestSlowInstanceJoinsASweepAfterAllOthers(t *testing.T) {
	t.Parallel()
	const interval, sweepCount = time.Minute, 4
	runOnCluster(t, func(t *testing.T, c *cluster) {
		slow := maintenancetest.StartSlowInstance(t, c.store, node.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), sweepCount*interval)
		defer cancel()

		slow.RunSweeps(ctx, defaultPolicy, interval)

		claims, err := c.store.List(t.Context(), objstore.ListQuery{Prefix: keys.SweepsRoot})
		require.NoError(t, err)
		require.NotEmpty(t, claims.Objects)
		for _, claim := range claims.Objects {
			start, _ := keys.ParseSweepPrefix(path.Dir(claim.Key) + "/")
			assert.WithinRange(t, claim.ModifiedAt, start.Add(interval*9/10), start.Add(2*interval))
		}
	})
}
