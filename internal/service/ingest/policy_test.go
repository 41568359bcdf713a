package ingest_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// countPushRoundTrips pushes a child of main to branch, through an instance that has only read the log.
func countPushRoundTrips(t *testing.T, branch string, limits writelimit.Limits) (count int) {
	const latency, name = 50 * time.Millisecond, "acme/app"
	synctest.Test(t, func(t *testing.T) {
		store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
		maintenancetest.StartInstance(t, store).Push(name, "main", maintenancetest.Commit{}, base)
		time.Sleep(time.Minute)
		instance, child := maintenancetest.StartInstance(t, storetest.NewRecorder(store, latency)), maintenancetest.NewCommit("child", base)
		startedAt := time.Now()
		_, _ = instance.Node.Store.Get(t.Context(), "absent", objstore.Range{})
		roundTrip := time.Since(startedAt)
		current, _ := instance.Sync(name).MustViewRefs().Get("refs/heads/" + branch)
		startedAt = time.Now()
		result, err := instance.Node.Ingester.Push(t.Context(), instance.Open(name), ingest.Request{
			Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, Old: current.ID, New: child.ID}},
			Pack:    bytes.NewReader(child.Pack), Policy: writelimit.Policy{Limits: limits},
		})
		require.NoError(t, err)
		require.Zero(t, result.Verdict)
		count = int(time.Since(startedAt) / roundTrip)
	})
	t.Logf("%s with %+v: %d round trips", branch, limits, count)
	return count
}

func TestLimitsAddNoRoundTrip(t *testing.T) {
	for _, branch := range []string{"main", "new"} {
		plainCount := countPushRoundTrips(t, branch, writelimit.Limits{})
		assert.Equal(t, plainCount, countPushRoundTrips(t, branch, writelimit.Limits{MaxBlobSize: 100, MaxPushSize: 1000, DeniesCreation: true}))
		assert.Equal(t, plainCount, countPushRoundTrips(t, branch, writelimit.Limits{MaxRefCount: 2}))
		assert.Equal(t, plainCount, countPushRoundTrips(t, branch, writelimit.Limits{DeniedPaths: []string{"*.pem"}}))
	}
}
