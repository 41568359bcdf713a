package repair_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// MinIO omits a key with damaged metadata from listings, and fails its reads.
func TestUnlistedUnreadableSlotIsReportedAndRebuilt(t *testing.T) {
	for _, slot := range []uint64{2, 3} {
		runOnFixture(t, fmt.Sprint(slot), func(t *testing.T, f *fixture) {
			f.pushCommits(3)
			damagedKey := keys.GetSlotKey(project, slot)
			intact := f.failReads(objstore.ErrServerFailure, func(key string) bool { return key == damagedKey })
			f.store = objstore.Intercept(f.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				response.Page.Objects = slices.DeleteFunc(response.Page.Objects, func(info objstore.ObjectInfo) bool { return info.Key == damagedKey })
				return response, err
			})
			_, err := maintenancetest.StartInstance(t, f.store).Verify(project)
			assert.ErrorIs(t, err, objstore.ErrUnavailable)
			plan, err := f.planRepair()
			require.NoError(t, err)
			require.Equal(t, []uint64{slot}, plan.UnreadableSlots)
			require.NoError(t, plan.Execute(t.Context()))
			maintenancetest.RequireIntact(t, intact, project)
			assert.Equal(t, f.commits[3].ID, maintenancetest.StartInstance(t, intact).Sync(project).GetHeadID())
		})
	}
}

func TestOutageAfterTheListingIsNotReportedAsDamage(t *testing.T) {
	t.Run("no response", func(t *testing.T) { checkOutagesAfterTheListing(t, objstore.ErrTransient) })
	t.Run("server errors", func(t *testing.T) { checkOutagesAfterTheListing(t, objstore.ErrServerFailure) })
}

func checkOutagesAfterTheListing(t *testing.T, failure error) {
	for duration := 5 * time.Second; duration < 100*time.Second; duration += 5 * time.Second {
		runOnFixture(t, duration.String(), func(t *testing.T, f *fixture) {
			f.pushCommits(3)
			f.Stop()
			var outageEnd atomic.Pointer[time.Time]
			f.store = new(objstore.Retrier).Wrap(objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if slot, isSlot := keys.ParseSlotKey(request.Key); isSlot && slot > 3 && time.Now().Before(*outageEnd.Load()) {
					return objstore.Response{}, failure
				}
				return send(ctx)
			}))
			outageEnd.Store(new(time.Now().Add(duration)))
			report, err := maintenancetest.StartInstance(t, f.store).Verify(project)
			assert.Empty(t, report.Problems)
			assert.True(t, err == nil || errors.Is(err, objstore.ErrUnavailable), "verify: %v", err)
			outageEnd.Store(new(time.Now().Add(duration)))
			if plan, err := f.planRepair(); !errors.Is(err, objstore.ErrUnavailable) {
				require.NoError(t, err)
				assert.Empty(t, plan.Records)
			}
		})
	}
}
