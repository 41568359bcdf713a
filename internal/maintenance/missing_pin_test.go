package maintenance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// forkWithoutReplicatedPin leaves a replica that has target, and no key that its creation added to source.
func (c *cluster) forkWithoutReplicatedPin(source, target reponame.Name) {
	slot, replicated := c.Sync(source).Slot, c.readBucket()
	c.forkRepository(source, target)
	for _, key := range c.listKeys(keys.GetUploadsPrefix(source, 0)) {
		if _, isReplicated := replicated[key]; !isReplicated {
			require.NoError(c.t, c.store.Delete(c.t.Context(), key))
		}
	}
	c.truncateLogs(map[reponame.Name]uint64{source: slot})
}

func TestCollectionOfASourceStopsOnceAForkHasMissedItsPin(t *testing.T) {
	t.Parallel()
	for _, source := range []reponame.Name{project, fork} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.Push(project, "topic", noCommit, topicCommit)
			addLFSObject(c, project)
			if source != project {
				c.forkRepository(project, source)
			}
			c.forkWithoutReplicatedPin(source, secondFork)
			time.Sleep(2 * time.Hour)
			assert.Contains(t, strings.Join(c.collectActive(), "\n"), "lacks the pin")

			for _, name := range []reponame.Name{source, project} {
				if c.Sync(name).Exists() {
					deleteRepository(c, name)
				}
				_, err := c.TryCollect(t.Context(), name, purgePolicy)
				assert.ErrorIs(t, err, maintenance.ErrNeedsRecovery)
			}

			c.recoverBucket()
			c.runSweeps(4 * time.Hour)
			c.requireIntact(secondFork)
		})
	}
}

func TestSourceThatIsCollectedBeforeItsUnpinnedForkKeepsItsPacks(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkWithoutReplicatedPin(project, fork)
		_, _ = c.TryCollect(t.Context(), project, zeroGrace) // A refusal is correct.
		report, err := c.startInstance().Verify(fork)
		require.NoError(t, err)
		for _, problem := range report.Problems {
			if problem.Kind == "pack" {
				violation = fmt.Errorf("the inherited pack %s was deleted", problem.Subject)
			}
		}
	})
	knownbug.ExpectFailure(t, violation, "inherited pack .* was deleted")
}
