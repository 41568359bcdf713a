package repoimport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

var sweepPolicy = job.Policy{Grace: job.DefaultGrace, Retention: job.DefaultRetention}

// startWithDuePruning returns an instance whose repository has 3 reachable objects, and 3 that are past their retention.
func startWithDuePruning(t *testing.T, store objstore.Store) *maintenancetest.Instance {
	instance, discarded := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("discarded")
	instance.Push(name, "main", maintenancetest.Commit{}, discarded)
	instance.Push(name, "main", discarded, maintenancetest.NewCommit("pushed"))
	time.Sleep(2 * job.DefaultRetention)
	return instance
}

func TestPruningKeepsTheBatchesOfARunningImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		collector, prunedCount := startWithDuePruning(t, store), 0
		importer := newBundleImporter(t, maintenancetest.StartInstance(t, store))
		importer.OnBatch = func(int) { prunedCount += collector.RequireCollect(name, sweepPolicy).PrunedObjectCount }

		_, err := importer.Run(t.Context())

		require.NoError(t, err)
		assert.Equal(t, 3, prunedCount)
		assert.Equal(t, 3+3*24, maintenancetest.RequireIntact(t, store, name).ReachableObjectCount)
	})
}

func TestBatchesOfAnAbandonedImportStayForTheRetentionPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := startWithDuePruning(t, objstore.NewMemory())
		importer := newBundleImporter(t, instance)
		ctx, cancel := context.WithCancel(t.Context())
		var storedCommitCount int
		importer.OnBatch = func(commitCount int) {
			storedCommitCount = commitCount
			cancel()
		}
		_, err := importer.Run(ctx)
		require.ErrorIs(t, err, context.Canceled)

		time.Sleep(job.DefaultRetention - time.Minute)
		instance.RequireCollect(name, sweepPolicy)
		assert.Equal(t, 3+3*storedCommitCount, job.SumObjectCounts(instance.Sync(name).Packs))

		time.Sleep(job.DefaultRetention / 2)
		instance.RequireCollect(name, sweepPolicy)
		assert.Equal(t, 3, job.SumObjectCounts(instance.Sync(name).Packs))
	})
}
