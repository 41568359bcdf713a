package maintenance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A backup copied the logs before the renames, and the packs after them.
func TestPurgeCollectsTheNamesWhoseLogsABackupLacks(t *testing.T) {
	t.Parallel()
	for _, targets := range [][]reponame.Name{{renamed}, {renamed, fork}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			lastSlots, name := map[reponame.Name]uint64{project: c.Push(project, "topic", noCommit, topicCommit).Slot}, project
			for _, target := range targets {
				renameRepository(c, name, target)
				lastSlots[target], name = 0, target
			}
			policy := defaultPolicy
			policy.Exhaustive = true
			c.RequireCollect(name, policy)
			clonePackKey := keys.CloneFile{ExpiresAt: time.Now().Add(time.Hour), ID: strings.Repeat("a", 40), Type: keys.CloneContent}.GetKey(name)
			c.truncateLogs(lastSlots)
			c.collectActive()
			c.putEmptyObject(clonePackKey)
			c.recoverBucket()
			c.Push(project, "topic", topicCommit, noCommit)
			_, err := c.startInstance().Purge(t.Context(), project, nil, maintenance.Observer{})
			require.ErrorIs(t, err, purge.ErrLostKeyRemains)
			c.deleteLostKeys()

			assert.Empty(t, c.purge(project))

			assert.Empty(t, c.listKeys(keys.GetPrefix(keys.PacksRoot, name)))
			assert.Empty(t, c.listKeys(keys.GetPrefix(keys.HintsRoot, name)))
			assert.Empty(t, c.listKeys(clonePackKey))
			c.requireIntact(project)
		})
	}
}
