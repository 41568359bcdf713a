package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// linkForkAndReuseSource recovers a copy without the pin of fork, and gives the name of its source to an unrelated repository.
func linkForkAndReuseSource(c *cluster, recoverCopy func()) {
	recoverCopy()
	renameRepository(c, project, renamed)
	c.Submit(project, repostate.Operation{Create: &repostate.Create{}})
	c.Push(project, "main", noCommit, maintenancetest.NewCommit("later"))
}

// purgeCommonObject discards an object in name that otherName has on a branch, and returns the holders.
func purgeCommonObject(c *cluster, name, otherName reponame.Name) []string {
	common := maintenancetest.NewCommit("common")
	c.Push(otherName, "common", noCommit, common)
	c.Push(name, "common", noCommit, common)
	c.Push(name, "common", common, noCommit)
	return c.purge(name)
}

func TestPurgeTellsALinkedForkFromARepositoryThatFollowsItsPin(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, otherName reponame.Name
		expected        []string
	}{{project, fork, nil}, {fork, project, nil}, {renamed, fork, []string{string(fork)}}, {fork, renamed, []string{string(renamed)}}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			linkForkAndReuseSource(c, func() {
				lastSlot := c.Sync(project).Slot
				c.forkRepository(project, fork)
				c.restoreCopy(map[reponame.Name]uint64{project: lastSlot})
			})

			assert.ElementsMatch(t, testCase.expected, purgeCommonObject(c, testCase.name, testCase.otherName), testCase.name)
		})
	}
}

func TestPurgeTellsALinkedForkFromARepositoryThatFollowsTheRecovery(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		linkForkAndReuseSource(c, func() { recoverWithoutLaterSlots(c, func() { c.forkRepository(project, fork) }) })
		assert.Empty(t, purgeCommonObject(c, project, fork))
	})
}

// reuseSourceBeforeRecovery gives the name of the source of fork to a repository whose sequence number precedes that of the lost pin.
func reuseSourceBeforeRecovery(c *cluster) {
	linkForkAndReuseSource(c, func() { loseLaterSlots(c, func() { c.forkRepository(project, fork) }) })
	c.recoverBucket()
}

func TestPurgeFindsALinkedForkIfTheNameOfItsSourceIsReusedBeforeTheRecovery(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		reuseSourceBeforeRecovery(c)
		c.Push(renamed, "topic", topicCommit, noCommit)
		assert.Contains(t, c.purge(renamed), string(fork))
	})
}

func TestPurgeTellsALinkedForkFromARepositoryThatReusesEarlierSequenceNumbers(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(_ *testing.T, c *cluster) {
		reuseSourceBeforeRecovery(c)
		if holders := purgeCommonObject(c, project, fork); len(holders) > 0 {
			violation = fmt.Errorf("the purge names the holders %v", holders)
		}
	})
	knownbug.ExpectFailure(t, violation, "the purge names the holders")
}

func TestPurgeFindsALinkedForkThatASlowClockDatesBeforeItsSource(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		lastSlot := c.Push(project, "topic", noCommit, topicCommit).Slot
		slow := maintenancetest.StartInstanceWithOptions(c.t, c.store, node.Options{Logs: repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(-20 * time.Second) }}})
		slow.Fork(project, fork)
		slow.Stop()
		c.restoreCopy(map[reponame.Name]uint64{project: lastSlot})
		c.Push(project, "topic", topicCommit, noCommit)
		assert.Contains(t, c.purge(project), string(fork))
	})
}
