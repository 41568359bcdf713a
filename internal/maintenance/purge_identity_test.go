package maintenance_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestPausedPurgeDoesNotApplyToALaterRepository(t *testing.T) {
	t.Parallel()
	laterCommit := maintenancetest.NewCommit("later")
	for _, isDeleted := range []bool{false, true} {
		for packRequestCount, isReached := 0, true; isReached; packRequestCount++ {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				discardCommit := func(commit maintenancetest.Commit) {
					c.Push(project, "topic", noCommit, commit)
					c.Push(project, "topic", commit, noCommit)
					if isDeleted {
						deleteRepository(c, project)
					}
				}
				discardCommit(topicCommit)
				purger, remainingCount := c.startInstance(), packRequestCount
				pause := purger.PauseBefore(func(request objstore.Request) bool {
					if strings.HasSuffix(request.Key, ".pack") {
						remainingCount--
					}
					return remainingCount < 0
				})
				var purgeErr error
				var purgeResult purge.Result
				purge := startTask(t, func(ctx context.Context) {
					purgeResult, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{})
				})
				select {
				case <-pause.Reached:
				case <-purge.done:
					isReached = false
					require.NotZero(t, packRequestCount)
					require.NoError(t, purgeErr)
					return
				}
				if !isDeleted {
					deleteRepository(c, project)
				}
				discardCommit(laterCommit)
				pause.Resume()
				<-purge.done

				if purgeErr != nil || len(purgeResult.Holders)+len(c.listPacksWithSecret()) > 0 {
					assert.ErrorContains(t, purgeErr, "the purge is incomplete")
				}
				if isDeleted {
					_, err := c.Node.Admin.Restore(t.Context(), "tester", project, repoadmin.RestoreOptions{})
					require.NoError(t, err)
				}
				assert.True(t, c.HasObject(project, laterCommit.ID))
			})
		}
	}
}

// Each scenario leaves the secret on a branch of fork, and unreachable in the name that it returns.
func TestPurgeFindsForkAcrossReusedNames(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *cluster) reponame.Name{
		"fork of the former name of an expired repository": func(c *cluster) reponame.Name {
			c.forkRepository(project, fork)
			renameRepository(c, project, renamed)
			deleteRepository(c, renamed)
			c.runSweeps(maintenance.DefaultRetention + 48*time.Hour)
			return renamed
		},
		"fork under a former name": func(c *cluster) reponame.Name {
			renameRepository(c, project, fork)
			renameRepository(c, fork, renamed)
			c.forkRepository(renamed, fork)
			deleteRepository(c, renamed)
			return renamed
		},
		"fork that is the source of a later deleted repository": func(c *cluster) reponame.Name {
			c.forkRepository(project, fork)
			deleteRepository(c, project)
			c.forkRepository(fork, project)
			deleteRepository(c, project)
			return project
		},
		"restored after another fork had its name": func(c *cluster) reponame.Name {
			c.forkRepository(project, fork)
			renameRepository(c, project, secondFork)
			c.runSweeps(8 * time.Hour)
			deleteRepository(c, secondFork)
			c.Push("team/template", "main", noCommit, baseCommit)
			c.forkRepository("team/template", secondFork)
			deleteRepository(c, secondFork)
			_, err := c.Node.Admin.Restore(c.t.Context(), "tester", secondFork, repoadmin.RestoreOptions{Slot: 1, IncludesFormerRepositories: true})
			require.NoError(c.t, err)
			renameRepository(c, secondFork, renamed)
			c.runSweeps(8 * time.Hour)
			require.Len(c.t, c.Sync(secondFork).Sources, 2)
			c.Push(renamed, "topic", topicCommit, noCommit)
			return renamed
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				purgedName := prepare(c)
				assert.Equal(t, []string{"team/fork"}, c.purge(purgedName))
				deleteRepository(c, fork)
				assert.Empty(t, slices.Concat(c.purge(fork), c.purge(purgedName), c.listPacksWithSecret()))
			})
		})
	}
}

func TestPurgeOfAReusedNameIgnoresTheRenamedRepository(t *testing.T) {
	t.Parallel()
	for _, isReused := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			renameRepository(c, project, renamed)
			deleteRepository(c, project) // This removes the redirect.
			if isReused {
				c.Push(project, "leak", noCommit, leakCommit)
				c.Push(project, "leak", leakCommit, noCommit)
			}
			assert.Empty(t, slices.Concat(c.purge(project), c.listPacksWithSecret()))
			c.requireIntact(renamed)
		})
	}
}

func TestLostPackDoesNotKeepADeletedRepository(t *testing.T) {
	t.Parallel()
	for name, removeRepository := range map[string]func(c *cluster){
		"sweeps": func(c *cluster) { c.runSweeps(maintenance.DefaultRetention + 24*time.Hour) },
		"purge":  func(c *cluster) { c.purge(project) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.forkRepository(project, fork)
				lostKey := c.Push(project, "lost", noCommit, maintenancetest.NewCommit("lost")).Pack.Key
				c.Push(project, "topic", noCommit, topicCommit)
				require.NoError(t, c.store.Delete(t.Context(), lostKey))
				deleteRepository(c, project)
				removeRepository(c)
				assert.Empty(t, c.listPacksWithSecret())
				c.requireIntact(fork)
			})
		})
	}
}

func TestPurgeSucceedsIfItsRepositoryIsDeletedAfterThePruning(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		purger := c.startInstance()
		pause := purger.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindList && request.Key == keys.GetPrefix(keys.PacksRoot, project)
		})
		var purgeErr error
		running := startTask(t, func(ctx context.Context) { _, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{}) })
		<-pause.Reached
		deleteRepository(c, project)
		pause.Resume()
		<-running.done
		require.NoError(t, purgeErr)
		assert.Empty(t, c.listPacksWithSecret())
		assert.Len(t, c.Sync(project).Pins, 1)
	})
}

func TestPurgeSucceedsIfItsNameIsReusedAfterTheObjectsAreGone(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		deleteRepository(c, project)
		purger := c.startInstance()
		pause := purger.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindAbort })
		var purgeErr error
		running := startTask(t, func(ctx context.Context) { _, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{}) })
		<-pause.Reached
		require.Empty(t, c.listPacksWithSecret())
		c.Push(project, "main", noCommit, baseCommit)
		pause.Resume()
		<-running.done
		require.NoError(t, purgeErr)
		c.requireIntact(project)
	})
}

func TestPurgeSucceedsIfItsRepositoryIsDeletedDuringTheWait(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		time.AfterFunc(5*time.Minute, func() { deleteRepository(c, project) })
		result, err := c.startInstance().RunPurge(t.Context(), project, purge.Request{AwaitsDelayedUploads: true}, maintenance.Observer{})
		require.NoError(t, err)
		assert.True(t, result.IsFinal)
		assert.Empty(t, c.listPacksWithSecret())
		_, err = c.Node.Admin.Restore(t.Context(), "tester", project, repoadmin.RestoreOptions{})
		require.NoError(t, err)
		c.requireIntact(project)
	})
}

// At whichever request a name changes, a purge that succeeds has removed the secret and kept the later repository.
func TestPurgeAcrossAChangeOfItsNameSucceedsOnlyWithoutTheSecret(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1")
	}
	for name, change := range map[string]func(c *cluster){
		"deletion and reuse": func(c *cluster) {
			deleteRepository(c, project)
			c.Push(project, "main", noCommit, baseCommit)
		},
		"deletion and restoration": func(c *cluster) {
			deleteRepository(c, project)
			_, err := c.Node.Admin.Restore(c.t.Context(), "tester", project, repoadmin.RestoreOptions{})
			require.NoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isComplete bool
			interleaving{
				prepare: func(c *cluster) { discardTopic(c) },
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					result, err := paused.Purge(ctx, project, nil, maintenance.Observer{})
					isComplete = err == nil && len(result.Holders) == 0
				},
				runMeanwhile: change,
				check: func(t *testing.T, c *cluster) {
					if c.requireIntact(project); isComplete {
						assert.Empty(t, c.listPacksWithSecret())
					}
				},
			}.runAtEveryPause(t)
		})
	}
}

func TestPurgeOfADeletedRepositorySucceedsIfItsNameIsCreatedAtAnyRequest(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1")
	}
	var result purge.Result
	var purgeErr error
	interleaving{
		prepare: func(c *cluster) {
			discardTopic(c)
			deleteRepository(c, project)
		},
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			result, purgeErr = paused.Purge(ctx, project, nil, maintenance.Observer{})
		},
		runMeanwhile: func(c *cluster) { c.Push(project, "main", noCommit, baseCommit) },
		check: func(t *testing.T, c *cluster) {
			require.NoError(t, purgeErr)
			assert.Empty(t, result.Holders)
			assert.Empty(t, c.listPacksWithSecret())
			assert.Empty(t, c.Sync(project).Pins)
			c.requireIntact(project)
		},
	}.runAtEveryPause(t)
}

func TestPurgeOfADeletedRepositoryFailsAfterAnyChangeButOneCreation(t *testing.T) {
	t.Parallel()
	create := func(c *cluster) { c.Push(project, "main", noCommit, baseCommit) }
	restore := func(c *cluster) {
		_, err := c.Node.Admin.Restore(c.t.Context(), "tester", project, repoadmin.RestoreOptions{})
		require.NoError(c.t, err)
	}
	remove := func(c *cluster) { deleteRepository(c, project) }
	rename := func(c *cluster) { renameRepository(c, project, renamed) }
	for description, changes := range map[string][]func(*cluster){
		"creation":                           {create},
		"creation and deletion":              {create, remove},
		"restoration":                        {restore},
		"restoration, deletion and creation": {restore, remove, create},
		"restoration, rename and creation": {restore, rename, func(c *cluster) {
			_, err := c.Node.Admin.Create(c.t.Context(), "tester", project, repoadmin.CreateOptions{})
			require.NoError(c.t, err)
		}},
	} {
		t.Run(description, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				discardTopic(c)
				deleteRepository(c, project)
				purger := c.startInstance()
				pause := purger.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.PurgesRoot) })
				var purgeErr error
				running := startTask(t, func(ctx context.Context) { _, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{}) })
				<-pause.Reached
				for _, change := range changes {
					change(c)
				}
				pause.Resume()
				<-running.done
				if description == "creation" {
					require.NoError(t, purgeErr)
					assert.Empty(t, c.listPacksWithSecret())
				} else {
					require.ErrorIs(t, purgeErr, maintenance.ErrRepositoryChanged)
				}
			})
		})
	}
}

func TestCreationDuringAPurgeHidesNoForkOfTheDeletedRepository(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("set TEST_LONG=1")
	}
	var isComplete bool
	interleaving{
		prepare: func(c *cluster) {
			discardTopic(c)
			c.forkRepository(project, fork)
			deleteRepository(c, project)
		},
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			result, err := paused.Purge(ctx, project, nil, maintenance.Observer{})
			isComplete = err == nil && len(result.Holders) == 0
		},
		runMeanwhile: func(c *cluster) { c.Push(project, "main", noCommit, baseCommit) },
		check: func(t *testing.T, c *cluster) {
			assert.NotEmpty(t, c.listPacksWithSecret())
			assert.False(t, isComplete)
			c.requireIntact(fork)
		},
	}.runAtEveryPause(t)
}

func TestForkIntoThePurgedNameHidesNoHolder(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		deleteRepository(c, project)
		purger := c.startInstance()
		pause := purger.PauseBefore(func(request objstore.Request) bool { return strings.HasPrefix(request.Key, keys.PurgesRoot) })
		var result purge.Result
		var purgeErr error
		running := startTask(t, func(ctx context.Context) { result, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{}) })
		<-pause.Reached
		c.forkRepository(fork, project)
		pause.Resume()
		<-running.done
		assert.True(t, purgeErr != nil || len(result.Holders) > 0, "the purge has succeeded, although %s has every object", fork)
	})
}
