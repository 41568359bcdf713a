package maintenance_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// fakeDeliverer records the last slot that it has delivered. It delivers nothing unless isAvailable is set.
type fakeDeliverer struct {
	isAvailable   atomic.Bool
	deliveredSlot atomic.Uint64
}

func (*fakeDeliverer) SendsEvents(context.Context, reponame.Name) bool { return true }

func (d *fakeDeliverer) CatchUp(_ context.Context, _ *repository.Repository, head uint64) (bool, error) {
	if d.isAvailable.Load() {
		d.deliveredSlot.Store(max(head, d.deliveredSlot.Load()))
	}
	return head <= d.deliveredSlot.Load(), nil
}

// Both sweeps list the same due marker. The first plans on an older state, and deletes that marker after the second has lost the claim.
func TestNoWorkIsLostWhenAPausedSweepHoldsTheCollectionClaim(t *testing.T) {
	policy := maintenance.Policy{Grace: time.Hour, Retention: time.Hour}
	var deliverer *fakeDeliverer
	var pushedSlot uint64
	runSweep := func(ctx context.Context, instance *maintenancetest.Instance, interval time.Duration) error {
		instance.Deliverer = deliverer
		return instance.Sweep(ctx, policy, interval)
	}
	interleaving{
		prepare: func(c *cluster) {
			deliverer = new(fakeDeliverer)
			deliverer.isAvailable.Store(true)
			c.storeOrphanUploads()
			time.Sleep(policy.Grace + time.Minute)
		},
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			_ = runSweep(ctx, paused, shortSweepInterval)
		},
		runMeanwhile: func(c *cluster) {
			deliverer.isAvailable.Store(false)
			c.Push(project, "expiring", noCommit, topicCommit)
			changes := repoadmin.Changes{RefRules: []repostate.RefRule{{Pattern: "expiring", ExpireAfterSeconds: 60 * 60}}}
			_, err := c.Node.Admin.Configure(c.t.Context(), "operator", project, changes)
			require.NoError(c.t, err)
			pushedSlot = c.Sync(project).Slot
			time.Sleep(shortSweepInterval)
			require.NoError(c.t, runSweep(c.t.Context(), c.startInstance(), shortSweepInterval))
		},
		check: func(t *testing.T, c *cluster) {
			sweeper := c.startInstance()
			for hourIndex := range 16 {
				deliverer.isAvailable.Store(hourIndex >= 10)
				time.Sleep(time.Hour)
				require.NoError(t, runSweep(t.Context(), sweeper, time.Hour))
			}
			assert.False(t, c.HasObject(project, topicCommit.BlobID))
			assert.Greater(t, deliverer.deliveredSlot.Load(), pushedSlot)
			c.assertSettled(project)
		},
	}.runAtEveryPause(t)
}

func TestNextSweepFindsTheOtherMarkersOfASkippedVisit(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.runSweeps(3 * time.Hour)
		for range 2 {
			require.NoError(t, c.PutDueMarker(t.Context(), c.Open(project), time.Now()))
			time.Sleep(time.Minute)
		}
		markerKeys := c.listKeys(keys.DueRoot)
		late := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate && keys.IsSweepClaimKey(request.Key) {
				time.Sleep(shortSweepInterval)
				assert.NoError(t, c.store.Delete(ctx, markerKeys[0]))
			}
			return send(ctx)
		}))

		require.NoError(t, late.Sweep(t.Context(), defaultPolicy, shortSweepInterval))

		assert.Zero(t, late.GetStats().CollectionCount)
		assert.Equal(t, markerKeys[1:], c.listKeys(keys.DueRoot))
		c.runSweeps(3 * time.Hour)
		c.assertSettled(project)
	})
}
