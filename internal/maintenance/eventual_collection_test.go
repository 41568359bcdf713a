package maintenance_test

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSweepsFindAnOperationWhoseAuthorWasPausedBeforeItsSlot(t *testing.T) {
	t.Parallel()
	for name, discardSecret := range map[string]func(*maintenancetest.Instance){
		"repository deletion": func(i *maintenancetest.Instance) { i.Submit(project, repostate.Operation{Delete: &repostate.Delete{}}) },
		"ref deletion":        func(i *maintenancetest.Instance) { i.Push(project, "topic", topicCommit, noCommit) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				c.runSweeps(4 * time.Hour)
				author := c.startInstance()
				pause := author.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
				operation := startTask(t, func(context.Context) { discardSecret(author) })
				<-pause.Reached
				c.runSweeps(4 * time.Hour)
				require.Empty(t, c.listKeys(keys.UploadsRoot))
				pause.Resume()
				<-operation.done
				c.runSweeps(maintenance.DefaultRetention * 3 / 2)
				assert.Empty(t, c.listPacksWithSecret())
			})
		})
	}
}

func TestUploadFromBeyondTheEndOfARestoredLogIsCollected(t *testing.T) {
	t.Parallel()
	for name, collect := range map[string]func(c *cluster){
		"sweeps": func(c *cluster) { c.runSweeps(6 * time.Hour); c.deleteLostKeys() },
		"purge":  func(c *cluster) { assert.Empty(c.t, c.purge(project)) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				for range 300 {
					c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
				}
				c.Push(project, "topic", noCommit, topicCommit)
				c.restoreCopy(map[reponame.Name]uint64{project: 1})
				collect(c)
				assert.Empty(t, c.listPacksWithSecret())
				c.requireIntact(project)
			})
		})
	}
}

func TestFirstSweepAfterAnOutageVisitsEveryQuietRepository(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{maintenance.DefaultSweepInterval, 24 * time.Hour} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.runSweeps(3 * time.Hour)
			names := createRepositories(c, 10)
			time.Sleep(7 * 24 * time.Hour)
			sweeper := c.startInstance()
			require.NoError(t, sweeper.Sweep(t.Context(), defaultPolicy, interval))
			assert.EqualValues(t, len(names), sweeper.GetStats().MergeCount)
		})
	}
}

func TestSweepsVisitPinnedUploadsLessOftenEachHour(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.runSweeps(48 * time.Hour)
		require.NotEmpty(t, c.listKeys(keys.UploadsRoot))
		assert.LessOrEqual(t, c.runSweeps(24*time.Hour).GetStats().CollectionCount, int64(8))
	})
}

func TestCommandDoesNotPostponeTheShorterRetentionOfAServer(t *testing.T) {
	t.Parallel()
	unsetPolicy := maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}
	for name, runCommand := range map[string]func(c *cluster){
		"one repository":      func(c *cluster) { c.RequireCollect(project, unsetPolicy) },
		"active repositories": func(c *cluster) { require.Empty(c.t, c.collectActive()) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				serverPolicy := maintenance.Policy{UsesDefaultGrace: true, Retention: 24 * time.Hour}
				require.NoError(t, c.RecordPeriods(t.Context(), serverPolicy))
				deleteRepository(c, project)
				time.Sleep(2 * time.Hour)
				runCommand(c)
				for range 26 {
					time.Sleep(time.Hour)
					require.NoError(t, c.Sweep(t.Context(), serverPolicy, time.Hour))
				}
				assertOnlyLogsRemain(c)
			})
		})
	}
}

func TestLongestRetentionMakesNoPruningDue(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		report := c.RequireCollect(project, maintenance.Policy{Retention: math.MaxInt64})
		assert.Greater(t, report.DueAt, time.Now().AddDate(290, 0, 0))
	})
}

func TestRenameBetweenCondemnAndRetireKeepsThePruningDue(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		secretKey := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
		discardSlot := c.Push(project, "topic", topicCommit, noCommit).Slot
		c.Submit(project, repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{secretKey}, PrunedThroughSlot: discardSlot}})
		renameRepository(c, project, renamed)
		c.runSweeps(maintenance.DefaultRetention * 3 / 2)
		assert.Empty(t, c.listPacksWithSecret())
	})
}

func TestCollectionKeepsTheKeysOfOtherPrograms(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		foreignKeys := []string{"derived/Model Zoo/version=2/log/tail", keys.GetLFSPrefix(project, 1) + "model.bin"}
		for kind := range strings.FieldsSeq("clone first-merge log merge unpinned") {
			foreignKeys = append(foreignKeys, "derived/team/project/"+kind+"/2026-01.csv")
		}
		for _, key := range foreignKeys {
			c.putEmptyObject(key)
		}
		deleteRepository(c, project)
		c.RequireCollect(project, purgePolicy)
		c.runSweeps(3 * time.Hour)
		assert.Subset(t, c.listKeys(""), foreignKeys)
	})
}

// A backup copies the slots first, and the other keys within the grace period.
func TestPinnedKeysOutliveTheirPinByTheGracePeriod(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		pinnedKeys := []string{addLFSObject(c, project), c.Sync(project).Packs[0].Key}
		c.forkRepository(project, fork)
		pinnedKeys = append(pinnedKeys, c.Push(project, "topic", noCommit, topicCommit).Pack.Key)
		deleteRepository(c, project)
		c.Push(project, "main", noCommit, leakCommit)
		time.Sleep(3 * time.Hour)
		deleteRepository(c, fork)
		c.runSweeps(maintenance.DefaultRetention - 4*time.Hour)

		protectedAt := make(map[string]time.Time)
		for range 48 {
			protectedKeys := repostate.NewKeySet(c.Sync(project).ListLiveAndPinnedPacks())
			for _, key := range pinnedKeys {
				if protectedKeys[key] || protectedKeys[key[:strings.LastIndex(key, "/")+1]] {
					protectedAt[key] = time.Now()
				} else if time.Since(protectedAt[key]) < maintenance.DefaultGrace {
					require.Contains(t, c.listKeys(""), key)
				}
			}
			require.Empty(t, c.collectActive())
			time.Sleep(maintenance.DefaultSweepInterval)
		}
		assert.Len(t, protectedAt, len(pinnedKeys))
		assert.Empty(t, c.listKeys(keys.LFSRoot))
		c.assertSettled(project)
	})
}
