package maintenance_test

import (
	"context"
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
	"github.com/veltrane/packlog/internal/objstore"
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
	t.Parallel()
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
	t.Parallel()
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

const month = 30 * 24 * time.Hour

// startInstanceWithClockSamples returns an instance that has seen the store's clock ahead of the system clock by each of offsets in turn.
func (c *cluster) startInstanceWithClockSamples(offsets ...time.Duration) *maintenancetest.Instance {
	clock := new(objstore.Clock)
	for _, offset := range offsets {
		clock.AddSample(time.Now().Add(offset), time.Now())
	}
	return maintenancetest.StartInstanceWithOptions(c.t, c.store, node.Options{Clock: clock})
}

func TestSlowClockDoesNotEndTheRetentionOfAnIdleRepository(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		// trueOffset is how far the system clocks are behind the true time.
		trueOffset  time.Duration
		startWriter func(c *cluster) *maintenancetest.Instance
	}{
		"only the system clock is right": {0, func(c *cluster) *maintenancetest.Instance { return c.startInstanceWithClockSamples(-month) }},
		"the writer has seen the step":   {2 * month, func(c *cluster) *maintenancetest.Instance { return c.startInstanceWithClockSamples(2*month, month) }},
		"the writer starts after the step": {2 * month, func(c *cluster) *maintenancetest.Instance {
			require.NoError(c.t, c.startInstanceWithClockSamples(2*month).Sweep(c.t.Context(), defaultPolicy, maintenance.DefaultSweepInterval))
			writer := c.startInstanceWithClockSamples(month)
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
			defer cancel()
			writer.RunSweeps(ctx, defaultPolicy, maintenance.DefaultSweepInterval)
			return writer
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				c.Push(fork, "main", noCommit, baseCommit)
				time.Sleep(40 * 24 * time.Hour)
				writer := scenario.startWriter(c)
				writer.Push(project, "topic", topicCommit, noCommit)
				writer.Submit(fork, repostate.Operation{Delete: &repostate.Delete{}})
				collector := c.startInstanceWithClockSamples(scenario.trueOffset)
				for _, isRetained := range []bool{true, true, false} {
					collector.RequireCollect(project, namedCollectionPolicy)
					collector.RequireCollect(fork, defaultPolicy)
					assert.Equal(t, isRetained, c.HasObject(project, topicCommit.ID))
					assert.Equal(t, isRetained, len(c.Sync(fork).Pins) > 0)
					time.Sleep(maintenance.DefaultRetention - time.Hour)
				}
			})
		})
	}
}

func TestSystemClockThatIsFarAheadDoesNotProlongTheRetention(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		instance := c.startInstanceWithClockSamples(-12 * month)
		instance.Push(fork, "main", noCommit, baseCommit)
		instance.Submit(fork, repostate.Operation{Delete: &repostate.Delete{}})
		time.Sleep(maintenance.DefaultRetention + time.Minute)
		instance.RequireCollect(fork, defaultPolicy)
		assert.Empty(t, c.Sync(fork).Pins)
	})
}

func TestSlowClockAtARenameDoesNotEndTheRetentionOfInheritedValues(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		_, err := c.startInstanceWithClockSamples(-month).Node.Admin.Rename(t.Context(), "tester", project, renamed)
		require.NoError(t, err)
		for _, isRetained := range []bool{true, false} {
			c.RequireCollect(renamed, namedCollectionPolicy)
			assert.Equal(t, isRetained, c.HasObject(renamed, topicCommit.ID))
			time.Sleep(maintenance.DefaultRetention + time.Hour)
		}
	})
}

func TestTwoSlowClocksDoNotEndTheRetentionOfAnIdleRepository(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		const trueOffset = month // The system clock, and the store's at the deletion, are that far behind.
		c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		c.startInstanceWithClockSamples(trueOffset).RequireCollect(project, defaultPolicy)
		if len(c.Sync(project).Pins) == 0 {
			violation = errors.New("the repository cannot be restored directly after its deletion")
		}
	})
	knownbug.ExpectFailure(t, violation, "cannot be restored")
}

func TestFastStoreClockDoesNotEndTheRetentionOfADeletedRepository(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		c.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		c.startInstanceWithClockSamples(0, month).RequireCollect(project, defaultPolicy)
		if len(c.Sync(project).Pins) == 0 {
			violation = errors.New("the repository cannot be restored directly after its deletion")
		}
	})
	knownbug.ExpectFailure(t, violation, "cannot be restored")
}
