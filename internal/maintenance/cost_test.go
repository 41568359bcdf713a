package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// billedRequests counts requests by price. DELETE is free. headMarkerCount counts the PUT and LIST requests
// under keys.HeadsRoot, which putAndListCount omits.
type billedRequests struct{ putAndListCount, getCount, headMarkerCount int }

// countProjectRequests runs sweeps for duration, each on a cold instance, and counts those that name project.
func countProjectRequests(c *cluster, duration time.Duration) (billed billedRequests) {
	for range duration / maintenance.DefaultSweepInterval {
		for _, request := range c.runSweeps(maintenance.DefaultSweepInterval).Recorder.GetStats().Requests {
			switch {
			case !strings.Contains(request.Key, string(project)) || request.Kind == objstore.KindDelete:
			case request.Kind == objstore.KindGet:
				billed.getCount++
			case strings.HasPrefix(request.Key, keys.HeadsRoot):
				billed.headMarkerCount++
			default:
				billed.putAndListCount++
			}
		}
	}
	return billed
}

// docs/cost.md computes the bill from these counts.
func TestRequestsOfMaintenance(t *testing.T) { checkRequestsOfMaintenance(t, objstore.AWSProfile, 0) }

// Each sync reads the last slot again.
func TestRequestsOfMaintenanceIfTheStoreMayLoseWrites(t *testing.T) {
	t.Parallel()
	checkRequestsOfMaintenance(t, objstore.GenericProfile, 0.2)
}

// checkRequestsOfMaintenance raises the limits on GETs by extraGetShare.
func checkRequestsOfMaintenance(t *testing.T, profile objstore.Profile, extraGetShare float64) {
	for name, test := range map[string]struct {
		change func(c *cluster)
		limit  billedRequests
	}{
		"idle":   {change: func(*cluster) {}},
		"settle": {change: func(c *cluster) { pushBranches(c, 5) }, limit: billedRequests{15, 35, 2}},
		"prune": {
			change: func(c *cluster) {
				discardTopic(c)
				c.RequireCollect(project, zeroGrace)
				time.Sleep(2 * maintenance.DefaultRetention)
			},
			limit: billedRequests{23, 35, 2}, // Usually 33 GETs. Scheduling decides how many confirmations share a read.
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.store = objstore.WithProfile(c.store, profile)
				c.RequireCollect(project, zeroGrace)
				test.change(c)
				time.Sleep(time.Second)
				billed := countProjectRequests(c, 6*time.Hour)
				assert.LessOrEqual(t, billed.putAndListCount, test.limit.putAndListCount)
				assert.LessOrEqual(t, billed.getCount, int(float64(test.limit.getCount)*(1+extraGetShare)))
				assert.Equal(t, test.limit.headMarkerCount, billed.headMarkerCount)
				assert.Empty(t, maintenancetest.ListKeys(t, c.store, keys.UploadsRoot))
			})
		})
	}
}
