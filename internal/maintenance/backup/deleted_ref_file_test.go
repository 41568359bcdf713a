package backup_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestSnapshotReportsNoLossIfAForkIsCollectedBeforeItsRefFileIsRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Instance = maintenancetest.StartForkingInstance(t, f.source)
		f.pushBranch(project, "main")
		f.pushBranch(project, "topic")
		f.forkRepository(project, fork)
		refFileKey := f.Sync(fork).RefFiles[0].Key
		collectFork := sync.OnceFunc(func() {
			time.Sleep(time.Second) // The read of the next slot returns first.
			f.deleteRepository(fork)
			f.RequireCollect(fork, purgePolicy)
		})
		source := objstore.Intercept(f.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == refFileKey {
				collectFork()
			}
			return send(ctx)
		})

		result, err := capture.Create(t.Context(), source, f.backup, newCaptureOptions())

		require.NoError(t, err)
		require.Empty(t, maintenancetest.ListKeys(t, f.source, refFileKey))
		assert.Empty(t, result.Problems)
		f.restoreSnapshot(0)
	})
}
