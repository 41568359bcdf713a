package maintenance_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeSlotsWithSlowClock returns an instance whose clock is a month behind, and which has written slotCount slots.
func (c *cluster) writeSlotsWithSlowClock(slotCount int) *maintenancetest.Instance {
	readWallClock := func() time.Time { return time.Now().Add(-30 * 24 * time.Hour) }
	slow := maintenancetest.StartInstanceWithOptions(c.t, c.store, node.Options{Logs: repolog.Options{ReadWallClock: readWallClock}})
	for range slotCount {
		slow.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
	}
	return slow
}

func TestSlowClockDoesNotEndTheRetentionOfARefValue(t *testing.T) {
	for _, slotCount := range []int{8, 100, 1100} {
		t.Run(fmt.Sprint(slotCount), func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "other", noCommit, unrelatedCommit)
				time.Sleep(40 * 24 * time.Hour)
				discardTopic(c)
				c.writeSlotsWithSlowClock(slotCount).Push(project, "other", unrelatedCommit, noCommit)
				for range 3 {
					time.Sleep(4 * 24 * time.Hour)
					c.RequireCollect(project, namedCollectionPolicy)
					assert.True(t, c.HasObject(project, topicCommit.ID))
					assert.True(t, c.HasObject(project, unrelatedCommit.ID))
				}
				time.Sleep(6 * 24 * time.Hour)
				c.runSweeps(time.Hour)
				assert.False(t, c.HasObject(project, topicCommit.ID))
			})
		})
	}
}

func TestSlowClockDoesNotEndTheRetentionOfADeletedRepository(t *testing.T) {
	for _, slotCount := range []int{0, 20} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.writeSlotsWithSlowClock(slotCount).Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
			time.Sleep(maintenance.DefaultRetention - time.Hour)
			report := c.RequireCollect(project, defaultPolicy)
			require.Len(t, c.Sync(project).Pins, 1)
			assert.Greater(t, time.Until(report.DueAt), 30*time.Minute)
			c.runSweeps(4 * time.Hour)
			assert.Empty(t, c.Sync(project).Pins)
		})
	}
}

func TestSlowClockDoesNotEndTheRetentionOfAnIdleRepository(t *testing.T) {
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		time.Sleep(40 * 24 * time.Hour)
		c.writeSlotsWithSlowClock(0).Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		if c.runSweeps(4 * time.Hour); len(c.Sync(project).Pins) == 0 {
			violation = errors.New("the repository cannot be restored 4 hours after its deletion")
		}
	})
	knownbug.ExpectFailure(t, violation, "cannot be restored")
}
