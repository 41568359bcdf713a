package maintenance_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPurgeDeletesNoExpiredRef(t *testing.T) {
	t.Parallel()
	for _, policy := range []maintenance.Policy{purgePolicy, {Grace: time.Hour, Exhaustive: true}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			instance := startWithExpiringBranches(t, c.store, "main", "agent")
			expected := listExpiringBranches(instance)
			require.Len(t, expected, 2)
			time.Sleep(30 * 24 * time.Hour)
			instance.RequireCollect(expiringName, policy)
			assert.Equal(t, expected, listExpiringBranches(instance))
		})
	}
}

func TestPurgeRefusesAnIDOfAnotherObjectFormat(t *testing.T) {
	t.Parallel()
	request := purge.Request{ObjectIDs: []object.ID{object.SHA256.HashObject(object.TypeBlob, []byte("topic"))}, KeepsOtherObjects: true}
	for name, prepare := range map[string]func(c *cluster){
		"existing": func(*cluster) {},
		"deleted":  func(c *cluster) { deleteRepository(c, project) },
		"renamed":  func(c *cluster) { renameRepository(c, project, renamed) },
	} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			discardTopic(c)
			prepare(c)
			_, err := c.RunPurge(t.Context(), project, request, maintenance.Observer{})
			assert.ErrorContains(t, err, "another object format", name)
		})
	}
}

func TestPurgeOfADeletedRepositoryReportsTheForksThatKeepItsLFSObjects(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const source = "team/source"
		c.Submit(source, repostate.Operation{Create: &repostate.Create{}})
		addLFSObject(c, source)
		c.forkRepository(source, fork)
		c.forkRepository(fork, secondFork)
		renameRepository(c, source, renamed)
		assert.Equal(t, []string{"team/fork", "team/renamed", "team/second-fork"}, c.purge(source), "no ref reaches the object")
		deleteRepository(c, renamed)
		deleteRepository(c, secondFork)
		assert.Equal(t, []string{"team/fork", "team/second-fork (deleted)"}, c.purge(renamed))

		deleteRepository(c, fork)
		for _, name := range []reponame.Name{secondFork, fork, renamed} {
			assert.Empty(t, c.purge(name))
		}
		assert.Empty(t, c.listKeys(keys.LFSRoot))
	})
}

func TestUnfinishedPurgeOfAForkDoesNotOutliveTheFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "topic", topicCommit, noCommit)
		require.Equal(t, []string{"team/project"}, c.purge(fork))
		require.Equal(t, []string{"team/project"}, c.purge(fork))

		deleteRepository(c, fork)
		assert.Empty(t, c.purge(fork))
		c.Push(fork, "main", noCommit, maintenancetest.NewCommit("later"))
		assert.Empty(t, c.purge(fork))
	})
}

func TestPurgeOfAForkKeepsTheRecentUploadsOfItsSource(t *testing.T) {
	t.Parallel()
	for name, collectFork := range map[string]func(c *cluster){
		"purge":      func(c *cluster) { assert.Empty(t, c.purge(fork)) },
		"collection": func(c *cluster) { c.RequireCollect(fork, purgePolicy) },
	} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.forkRepository(project, fork)
			c.Push(fork, "topic", noCommit, topicCommit)
			c.Push(project, "other", noCommit, baseCommit)
			crashPush(c, maintenancetest.NewCommit("unrelated", baseCommit))
			expected := c.listKeys(keys.GetUploadsPrefix(project, 0))
			deleteRepository(c, fork)
			collectFork(c)
			assert.Subset(t, c.listKeys(keys.GetUploadsPrefix(project, 0)), expected, name)
			assert.Empty(t, c.listPacksWithSecret())
		})
	}
}

func TestPurgeOfAForkDeletesTheRecentOrphanOfItsSourceThatHasTheObject(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.Push(fork, "topic", noCommit, topicCommit)
		c.Push(fork, "topic", topicCommit, noCommit)
		crashPush(c, maintenancetest.NewCommit("unrelated", baseCommit))
		crashPush(c, topicCommit)
		assert.Empty(t, c.purge(fork))
		assert.Empty(t, c.listPacksWithSecret())
	})
}

func TestPurgeFindsTheGarbageOfAnExpiredFork(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.Push(project, "topic", noCommit, topicCommit)
		c.Push(project, "other", noCommit, unrelatedCommit)
		c.forkRepository(project, fork)
		c.Push(fork, "other", unrelatedCommit, noCommit)
		c.purge(fork) // The fork copies what it has inherited.
		deleteRepository(c, fork)
		c.Push(fork, "main", noCommit, maintenancetest.NewCommit("later"))
		c.Push(project, "topic", topicCommit, noCommit)
		time.Sleep(maintenance.DefaultRetention)
		c.RequireCollect(fork, defaultPolicy)

		assert.Empty(t, c.purge(project))

		assert.Empty(t, c.listPacksWithSecret())
		c.runSweeps(4 * time.Hour)
		assert.Empty(t, c.Sync(project).Pins)
	})
}

// Before each upload of the purge, an agent amends its branch, and a pack merge replaces the packs of its former values.
func TestPurgeEndsOnABusyRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		c.Push(project, "repeated", noCommit, maintenancetest.NewCommit("amended 1")) // A later push repeats its blob.
		c.Push(project, "repeated", maintenancetest.NewCommit("amended 1"), noCommit)
		c.RequireCollect(project, zeroGrace)
		agent, previous, pushCount := c.startCompactingInstances(1)[0], noCommit, 0
		var laterCommits []maintenancetest.Commit
		amendBranch := func() {
			for range 10 {
				pushCount++
				next := maintenancetest.NewCommit(fmt.Sprint("amended ", pushCount), baseCommit)
				agent.Push(project, "agent", previous, next)
				previous, laterCommits = next, append(laterCommits, next)
			}
			time.Sleep(5 * time.Second)
		}
		permit := make(chan struct{}, 1)
		purger := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PurgesRoot) || request.Kind == objstore.KindList && request.Key == keys.DueRoot {
				permit <- struct{}{}
				amendBranch()
				<-permit
			}
			return send(ctx)
		}))

		_, err := purger.Purge(t.Context(), project, nil, maintenance.Observer{})

		require.NoError(t, err)
		assert.Empty(t, c.listPacksWithSecret())
		for _, commit := range laterCommits {
			require.True(t, c.HasObject(project, commit.ID), "a value that was discarded during the purge is retained")
		}
		c.requireIntact(project)
	})
}
