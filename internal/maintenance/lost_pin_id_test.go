package maintenance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// unpinByID does what release 0.2.0 does when holder no longer needs its source. It ignores the holder of that pin.
func (c *cluster) unpinByID(holder reponame.Name, keepsLFSPrefixes bool) {
	source := c.Sync(holder).Sources[0]
	c.Submit(source.Name, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{source.PinID}, KeepsLFSPrefixes: keepsLFSPrefixes}})
}

func TestRestoredLogDoesNotAssignTheIDOfALostPin(t *testing.T) {
	const source = "team/source"
	for name, test := range map[string]struct {
		hasPacks bool
		lastSlot uint64
	}{"source with packs": {true, 1}, "empty source": {false, 1}, "source without slots": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				if test.hasPacks {
					c.Push(source, "main", noCommit, baseCommit)
				} else {
					c.Submit(source, repostate.Operation{Create: &repostate.Create{}})
				}
				for range 300 {
					c.Submit(source, repostate.Operation{Fence: &repostate.Fence{}})
				}
				c.forkRepository(source, fork)
				c.truncateLogs(map[reponame.Name]uint64{source: test.lastSlot})
				uploadCount := len(c.listKeys(keys.UploadsRoot))
				require.Empty(t, c.collectActive())

				assert.GreaterOrEqual(t, c.Sync(source).Sequence, c.Sync(fork).Sources[0].PinID)
				assert.Less(t, len(c.listKeys(keys.UploadsRoot)), uploadCount+10, "the announcements of the fences must be deleted")
				c.requireIntact(fork)
			})
		})
	}
}

func TestForkThatGotTheIDOfALostPinSurvivesAnUnpinOfThatID(t *testing.T) {
	for _, keepsLFSPrefixes := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			const laterFork = "team/later"
			c.forkRepository(project, fork)
			c.truncateLogs(map[reponame.Name]uint64{project: 1})
			c.forkRepository(project, laterFork)
			require.Equal(t, c.Sync(fork).Sources[0].PinID, c.Sync(laterFork).Sources[0].PinID)
			require.Empty(t, c.collectActive())
			c.runSweeps(3 * time.Hour)

			c.unpinByID(fork, keepsLFSPrefixes)
			deleteRepository(c, project)
			c.RequireCollect(project, purgePolicy)
			c.requireIntact(laterFork)
		})
	}
}

func TestReplacementPinSurvivesAnUnpinOfAnotherLostPin(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		var names []reponame.Name
		for index := range 4 {
			names = append(names, reponame.Name(fmt.Sprint("team/fork-", index)))
			c.forkRepository(project, names[index])
		}
		deleteRepository(c, names[0])
		c.truncateLogs(map[reponame.Name]uint64{project: 1})
		for _, name := range names {
			c.RequireCollect(name, defaultPolicy)
		}
		expectedPins := c.Sync(project).Pins
		require.Empty(t, c.collectActive())
		assert.Equal(t, expectedPins, c.Sync(project).Pins)

		for _, name := range names[1:] {
			c.unpinByID(name, false)
		}
		assert.True(t, slices.ContainsFunc(c.Sync(project).Pins, func(pin repostate.Pin) bool { return pin.Holder == names[0] }))
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		restoreRepository(c, names[0])
		c.requireIntact(names[0])
	})
}

func TestPinThatWasNarrowedTooEarlyIsReportedAndRecovered(t *testing.T) {
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.unpinByID(fork, true)
		report, err := c.Verify(fork)
		require.NoError(t, err)
		require.Len(t, report.Problems, 1)
		assert.Equal(t, "pin", report.Problems[0].Kind)

		c.RequireCollect(fork, zeroGrace)
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		c.requireIntact(fork)
	})
}
