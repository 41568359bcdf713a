package merge_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// squashSlowly runs a call whose every PUT of an upload takes putDelay. Like a killed process, it deletes no key.
func squashSlowly(t *testing.T, store objstore.Store, putDelay, timeout time.Duration) error {
	instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindDelete {
			return objstore.Response{}, nil
		}
		if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			ctxtime.Sleep(ctx, putDelay)
		}
		return send(ctx)
	}))
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := squashBranch(ctx, instance, "0")
	return err
}

func TestRequestThatIsSlowerThanTheLongestYieldIsMerged(t *testing.T) {
	t.Parallel()
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for putDelay, attemptDuration := range map[time.Duration]time.Duration{70 * time.Second: 70 * time.Second, 4 * time.Minute: 12 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			defer startCommitter(t, store, 5*time.Second)()
			require.NoError(t, squashSlowly(t, store, putDelay, 8*attemptDuration), attemptDuration)
		})
	}
}

func TestPushStopsYieldingToASlowCallThatHasEnded(t *testing.T) {
	const attemptDuration = 100 * time.Second
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		stopCommitter := startCommitter(t, store, 7*time.Second)
		const timeout = attemptDuration + 70*time.Second // The ref is reserved during the second attempt.
		endedAt := time.Now().Add(timeout)
		err := squashSlowly(t, store, attemptDuration, timeout)
		stopCommitter() // Waits for the push that is yielding.
		require.ErrorContains(t, err, context.DeadlineExceeded.Error())
		require.Less(t, time.Since(endedAt), 35*time.Second)
	})
}
