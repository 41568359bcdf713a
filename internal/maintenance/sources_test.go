package maintenance_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestSweepsOptimizeRepositoryThatWasRenamedBeforeItsFirstRepack(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "topic", topicCommit, noCommit)
		renameRepository(c, project, renamed)
		c.runSweeps(6 * time.Hour)
		packs := c.Sync(renamed).Packs
		require.Len(t, packs, 1)
		assert.True(t, odb.IsOptimized(packs[0]))
		assert.Equal(t, []string{packs[0].Key}, c.listPacksWithSecret(), "a former ref value stays for the retention period")

		c.runSweeps(maintenance.DefaultRetention * 3 / 2)
		assert.Empty(t, c.listPacksWithSecret())
		c.assertSettled(renamed)
	})
}

func TestRenamedForkKeepsSharingUnoptimizedPacks(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		sharedKey := c.Sync(project).Packs[0].Key
		c.forkRepository(project, fork)
		renameRepository(c, fork, renamed)
		c.runSweeps(6 * time.Hour)
		assert.Equal(t, sharedKey, c.Sync(renamed).Packs[0].Key)
	})
}

func TestRepackAfterRenameDoesNotRestorePurgedObjects(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		renameRepository(c, project, renamed)
		time.Sleep(2 * time.Hour)
		c.Push(renamed, "topic", topicCommit, noCommit)

		// The collector reads the purge's Condemn after its own pruning, and submits nothing until the purge has ended.
		collector, purger := c.startInstance(), c.startInstance()
		isSearching, isCondemned, isRead, isPurged := make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})
		var collection sync.WaitGroup
		collection.Go(func() {
			policy := maintenance.Policy{Exhaustive: true, Retention: time.Hour}
			_, err := collector.Collect(t.Context(), renamed, policy, maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
				if !strings.HasPrefix(message, "searching") {
					<-isPurged
					return
				}
				close(isSearching)
				<-isCondemned
				collector.Sync(renamed)
				close(isRead)
			}})
			assert.NoError(t, err)
		})
		<-isSearching
		_, err := purger.Purge(t.Context(), renamed, nil, maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
			if strings.HasPrefix(message, "retiring") {
				close(isCondemned)
				<-isRead
			}
		}})
		require.NoError(t, err)
		require.False(t, c.HasObject(renamed, topicCommit.BlobID))
		close(isPurged)
		collection.Wait()
		assert.False(t, c.HasObject(renamed, topicCommit.BlobID))
		assert.Empty(t, c.listPacksWithSecret())
	})
}
