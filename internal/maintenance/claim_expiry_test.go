package maintenance_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestClaimOfAPruningOutlastsAShortGracePeriod(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		preparePartialPruning(c)
		policy := maintenance.Policy{Grace: time.Second, Retention: maintenance.DefaultRetention}
		reached, resumed, searchCount := make(chan struct{}), make(chan struct{}), 0
		owner := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PurgesRoot) { // The renewals of the claim continue.
				close(reached)
				<-resumed
			}
			return send(ctx)
		}))
		running := startTask(t, func(ctx context.Context) {
			_, err := newBacklogMaintainer(t, owner).Collect(ctx, project, policy, maintenance.Observer{})
			assert.NoError(t, err)
		})
		<-reached
		other, observer := newBacklogMaintainer(t, c.startInstance()), maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
			searchCount += strings.Count(message, "for unreachable objects")
		}}

		for range 12 {
			time.Sleep(compaction.TakeoverPeriod / 5)
			require.NoError(t, other.DeleteDerivedKeys(t.Context(), keys.DerivedRoot, policy))
			_, err := other.Collect(t.Context(), project, policy, observer)
			require.NoError(t, err)
		}

		assert.Zero(t, searchCount)
		close(resumed)
		<-running.done
		time.Sleep(2 * compaction.MaxClaimLifetime)
		require.NoError(t, other.DeleteDerivedKeys(t.Context(), keys.DerivedRoot, policy))
		assert.Empty(t, c.listKeys(keys.GetDerivedKey(project, keys.RepackClaim, "")))
	})
}
