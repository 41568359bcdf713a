package maintenance_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
)

func TestOneInstanceTakesOverARepackOnlyAfterItsOwnerHasCrashed(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		content := make([]byte, 5<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		result := c.Push(project, "main", baseCommit, maintenancetest.NewCommit(string(content), baseCommit))
		owner := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if strings.HasPrefix(request.Key, keys.PacksRoot) {
				<-ctx.Done()
				return objstore.Response{}, ctx.Err()
			}
			return send(ctx)
		}))
		owner.ObserveResult(project, result)
		var others []*maintenancetest.Instance
		for range 5 {
			time.Sleep(7 * time.Second)
			others = append(others, c.startInstance())
			others[len(others)-1].ObserveWonSlot(project, result.State)
		}

		time.Sleep(10 * time.Minute)
		assert.Greater(t, odb.SumUnoptimizedSizes(c.Sync(project)), int64(len(content)))
		assert.Greater(t, others[0].GetStats().UnoptimizedBytes, int64(len(content)))
		owner.Stop()
		time.Sleep(compaction.TakeoverPeriod * 5 / 2)

		assert.Zero(t, odb.SumUnoptimizedSizes(c.Sync(project)))
		time.Sleep(compaction.TakeoverPeriod)
		var writtenBytes int64
		for _, other := range others {
			writtenBytes += other.GetStats().WrittenBytes
			assert.Zero(t, other.GetStats().UnoptimizedBytes)
		}
		assert.Equal(t, c.Sync(project).Packs[0].Size, writtenBytes)
		c.requireIntact(project)
	})
}

func TestLostReplyOfAClaimDoesNotDelayATakeover(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		content := make([]byte, 5<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		result := c.Push(project, "main", baseCommit, maintenancetest.NewCommit(string(content), baseCommit))
		successor := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate && strings.HasPrefix(request.Key, keys.GetDerivedKey(project, keys.RepackClaim, "")) {
				_, _ = send(ctx) // The retry finds the key of this attempt.
			}
			return send(ctx)
		}))
		successor.ObserveWonSlot(project, result.State)

		time.Sleep(compaction.TakeoverPeriod * 5 / 2)

		assert.Zero(t, odb.SumUnoptimizedSizes(c.Sync(project)))
	})
}
