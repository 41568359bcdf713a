package merge_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// See journal/bug-merge-slower-than-a-minute-starves.md.
func TestRequestThatIsSlowerThanTheLongestYieldIsMerged(t *testing.T) {
	const attemptDuration = 70 * time.Second
	var violation error
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		defer startCommitter(t, store, 5*time.Second)()
		instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				ctxtime.Sleep(ctx, attemptDuration)
			}
			return send(ctx)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 8*attemptDuration)
		defer cancel()
		_, violation = squashBranch(ctx, instance, "0")
	})
	knownbug.ExpectFailure(t, violation, "context deadline exceeded")
}
