package maintenance_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPurgeOfOneObjectReportsNoCollectionThatItHasRepeated(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardLeakAndUnrelatedBranch(c)
		fenceCount, reportCount := 0, 0
		purger := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PurgesRoot) && fenceCount < job.MaxStepAttempts {
				fenceCount++
				c.Submit(project, repostate.Operation{Fence: &repostate.Fence{ValidationFloor: c.Sync(project).Slot + 1}})
			}
			return send(ctx)
		}))

		_, err := purger.PurgeStore(t.Context(), project, oneObjectRequest, maintenance.Observer{OnReport: func(_ maintenance.Report, err error) {
			reportCount++
			assert.NoError(t, err)
		}})

		require.NoError(t, err)
		require.Equal(t, 2, reportCount)
		c.assertOnlyTheLeakIsGone(project)
	})
}
