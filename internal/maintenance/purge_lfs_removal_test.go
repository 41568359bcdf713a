package maintenance_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const lfsFork, lfsNewName reponame.Name = "acme/lfs-fork", "acme/lfs-renamed"

var secretFileRequests = map[string]purge.Request{
	"all unreachable": {},
	"pointer":         {ObjectIDs: []object.ID{secretFile.newCommit().BlobID}, KeepsOtherObjects: true},
	"hash":            {LFSObjectIDs: []object.ID{inventory.ParseLFSObjectID(secretFile.getOID())}, KeepsOtherObjects: true},
}

func (c *cluster) requirePurge(name reponame.Name, request purge.Request) purge.Result {
	result, err := c.startInstance().RunPurge(c.t.Context(), name, request, maintenance.Observer{})
	require.NoError(c.t, err)
	return result
}

func TestPurgeRemovesOnlyTheLFSObjectThatNoRefReaches(t *testing.T) {
	t.Parallel()
	const unusualFile lfsFile = "unusual"
	unusualPointer := strings.Replace(unusualFile.getPointer(), "oid", "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\noid", 1)
	for name, request := range secretFileRequests {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.discardSecretFile()
			_, err := sendLFSRequest(t.Context(), c.Instance, project, http.MethodPut, unusualFile.getOID(), string(unusualFile))
			require.NoError(t, err)
			c.Push(project, "unusual", noCommit, maintenancetest.NewCommit(unusualPointer))

			for _, expectedCount := range []int{1, 0} {
				result := c.requirePurge(project, request)
				assert.Empty(t, result.Holders, name)
				assert.Equal(t, expectedCount, result.RemovedLFSObjectCount, name)
			}

			assert.Empty(t, c.listKeysOfLFSFile(secretFile), name)
			assert.False(t, c.HasObject(project, secretFile.newCommit().BlobID), name)
			assert.True(t, c.servesLFSFile(project, assetFile) && c.servesLFSFile(project, unusualFile), name)
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, c.store, project).LFSObjectCount, name)
		})
	}
}

func TestPurgeNamesTheRefsThatKeepAnObject(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		for index := range 20 {
			c.Push(project, fmt.Sprint("other-", index), noCommit, baseCommit)
		}
		c.discardSecretFile()
		c.pushLFSFile(project, "kept", secretFile)
		c.Submit(project, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/checks/ci", New: secretFile.newCommit().ID}}}})
		for _, request := range []purge.Request{secretFileRequests["pointer"], secretFileRequests["hash"], {ObjectIDs: []object.ID{secretFile.newCommit().ID}}} {
			_, err := c.RunPurge(t.Context(), project, request, maintenance.Observer{})
			require.ErrorIs(t, err, purge.ErrReachable)
			assert.True(t, strings.HasSuffix(err.Error(), ": refs/checks/ci, refs/heads/kept"), err)
		}
		assert.True(t, c.servesLFSFile(project, secretFile))
	})
}

func TestPurgeDeletesTheLFSKeyOfACrashedUpload(t *testing.T) {
	t.Parallel()
	for name, request := range secretFileRequests {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			crashed := c.Sync(project).NewLFSObject(project, secretFile.getOID(), int64(len(secretFile)))
			require.NoError(t, c.store.Put(t.Context(), crashed.GetStoreKey(), objstore.NewBody([]byte(secretFile))))

			assert.Empty(t, c.requirePurge(project, request).Holders, name)

			assert.Empty(t, c.listKeys(keys.LFSRoot), name)
			state := c.Sync(project)
			registration := repostate.Operation{ValidatedAt: state.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{crashed}}}
			assert.Equal(t, repostate.Revalidate, state.EvaluateOperation(&registration).Code, name)
		})
	}
}

func TestSharedLFSKeyStaysUntilItsLastUserIsPurged(t *testing.T) {
	t.Parallel()
	const secondFork reponame.Name = "acme/lfs-fork-of-fork"
	for name, request := range secretFileRequests {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.discardSecretFile()
			c.Fork(project, lfsFork)
			c.Fork(lfsFork, secondFork)
			deleteRepository(c, secondFork)
			_, err := c.Node.Admin.Rename(t.Context(), "admin", lfsFork, lfsNewName)
			require.NoError(t, err)
			remedy := request
			if !request.KeepsOtherObjects {
				remedy = purge.Request{ObjectsOf: project, KeepsOtherObjects: true}
			}

			holders := c.requirePurge(project, request).Holders
			require.Len(t, holders, 2, name)
			for _, holder := range holders {
				assert.Equal(t, secretFile.getOID(), holder.ExampleLFSObject, name)
				assert.Equal(t, holder.Repository == secondFork, holder.IsDeleted, name)
			}
			assert.False(t, c.servesLFSFile(project, secretFile), name)
			assert.True(t, c.servesLFSFile(lfsNewName, secretFile), name)

			c.requirePurge(lfsNewName, remedy)
			_, err = c.Node.Admin.Restore(t.Context(), "admin", secondFork, repoadmin.RestoreOptions{})
			require.NoError(t, err)
			assert.True(t, c.servesLFSFile(secondFork, secretFile), name)

			c.requirePurge(secondFork, remedy)
			assert.Empty(t, c.listKeysOfLFSFile(secretFile), name)
			assert.Empty(t, c.requirePurge(project, request).Holders, name)
			for _, member := range []reponame.Name{project, lfsNewName, secondFork} {
				assert.True(t, c.servesLFSFile(member, assetFile), name)
				c.requireIntact(member)
			}
		})
	}
}

func TestUnfinishedForkUsesTheLFSKeysOfItsPinUntilItIsFenced(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		key, _ := keys.ParseLFSObjectKey(addLFSObject(c, project))
		c.StartFork(project, lfsFork)
		c.Submit(project, repostate.Operation{CondemnLFSObjects: &repostate.CondemnLFSObjects{OIDs: []string{key.OID}}})
		c.Submit(project, repostate.Operation{RetireLFSObjects: &repostate.RetireLFSObjects{OIDs: []string{key.OID}}})
		c.StartFork(project, lfsNewName)
		findUsers := func() lineage.LFSUsage {
			usage, err := lineage.FindLFSUsers(t.Context(), c.Environment, []keys.LFSKey{key}, nil)
			require.NoError(t, err)
			return usage
		}

		assert.Equal(t, []lineage.LFSUser{{Name: lfsFork}}, slices.Collect(maps.Keys(findUsers().Users)))
		assert.True(t, findUsers().Unused.IsEmpty())

		c.Submit(lfsFork, repostate.Operation{Fence: &repostate.Fence{ValidationFloor: 1}})
		assert.False(t, findUsers().Unused.IsEmpty())
	})
}

func TestRestoreOfAnEarlierSlotOmitsAPurgedLFSObject(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.discardSecretFile()
		slot := c.Sync(project).Slot
		require.Empty(t, c.purge(project))
		deleteRepository(c, project)

		_, err := c.Node.Admin.Restore(t.Context(), "admin", project, repoadmin.RestoreOptions{Slot: slot})

		require.NoError(t, err)
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, c.store, project).LFSObjectCount)
	})
}

func TestRequestsOfAnLFSRemovalDoNotGrowWithItsObjects(t *testing.T) {
	t.Parallel()
	countRequests := func(objectCount int) (requestCount int) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			addition, state := &repostate.AddLFSObjects{}, c.Sync(project)
			for index := range objectCount {
				file := lfsFile(fmt.Sprint(index))
				added := state.NewLFSObject(project, file.getOID(), int64(len(file)))
				require.NoError(t, c.store.Put(t.Context(), added.GetStoreKey(), objstore.NewBody([]byte(file))))
				addition.Objects = append(addition.Objects, added)
			}
			c.Submit(project, repostate.Operation{AddLFSObjects: addition})
			purger := c.startInstance()
			result, err := purger.Purge(t.Context(), project, nil, maintenance.Observer{})
			require.NoError(t, err)
			require.Equal(t, objectCount, result.RemovedLFSObjectCount)
			require.Empty(t, c.listKeys(keys.LFSRoot))
			requestCount = len(purger.Recorder.GetStats().Requests)
		})
		return requestCount
	}
	assert.InDelta(t, countRequests(9), countRequests(90), 2)
}

// lfsActors holds what may overlap the purge of secretFile. Each returns the name that must serve that file afterwards, or "".
var lfsActors = map[string]func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name{
	"push": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		if verdict, err := secretFile.tryPush(ctx, instance, project, "again"); err != nil || !verdict.IsAccepted() {
			return ""
		}
		return project
	},
	"pointer after an earlier batch response": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		if verdict, err := secretFile.pushPointer(ctx, instance, project, "again"); err != nil || !verdict.IsAccepted() {
			return ""
		}
		return project
	},
	"fork": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		_, _ = instance.Node.Admin.Fork(ctx, "admin", project, lfsFork)
		return ""
	},
	"rename": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		_, _ = instance.Node.Admin.Rename(ctx, "admin", project, lfsNewName)
		return ""
	},
	"deletion and restore": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		_, _ = instance.Node.Admin.Delete(ctx, "admin", project)
		_, _ = instance.Node.Admin.Restore(ctx, "admin", project, repoadmin.RestoreOptions{})
		return ""
	},
	"purge and push": func(ctx context.Context, instance *maintenancetest.Instance) reponame.Name {
		_, _ = instance.PurgeStore(ctx, project, secretFileRequests["hash"], maintenance.Observer{})
		if verdict, err := secretFile.tryPush(ctx, instance, project, "again"); err != nil || !verdict.IsAccepted() {
			return ""
		}
		return project
	},
}

// assertNoLFSObjectIsLost requires the key of every registered object, and the secret in servingName unless that is empty.
func (c *cluster) assertNoLFSObjectIsLost(t *testing.T, servingName reponame.Name) {
	for _, name := range []reponame.Name{project, lfsFork, lfsNewName} {
		if c.Sync(name).Exists() {
			c.requireIntact(name)
			assert.True(t, c.servesLFSFile(name, assetFile), name)
		}
	}
	assert.True(t, servingName == "" || c.servesLFSFile(servingName, secretFile))
}

func TestPausedLFSRemovalLosesNothing(t *testing.T) {
	for name, act := range lfsActors {
		t.Run(name, func(t *testing.T) {
			var servingName reponame.Name
			interleaving{
				prepare: (*cluster).discardSecretFile,
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					_, _ = paused.PurgeStore(ctx, project, secretFileRequests["hash"], maintenance.Observer{})
				},
				runMeanwhile: func(c *cluster) {
					servingName = act(c.t.Context(), c.startInstance())
					assert.True(c.t, !strings.HasSuffix(name, "push") || servingName != "", "a push that uploads what it must is accepted")
				},
				check: func(t *testing.T, c *cluster) { c.assertNoLFSObjectIsLost(t, servingName) },
			}.runAtEveryPause(t)
		})
	}
}

func TestWriteThatIsPausedDuringAnLFSRemovalLosesNothing(t *testing.T) {
	for _, name := range []string{"push", "fork", "rename", "deletion and restore"} {
		t.Run(name, func(t *testing.T) {
			var servingName reponame.Name
			interleaving{
				prepare: (*cluster).discardSecretFile,
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					servingName = lfsActors[name](ctx, paused)
				},
				runMeanwhile: func(c *cluster) {
					_, _ = c.startInstance().PurgeStore(c.t.Context(), project, secretFileRequests["hash"], maintenance.Observer{})
				},
				check: func(t *testing.T, c *cluster) { c.assertNoLFSObjectIsLost(t, servingName) },
			}.runAtEveryPause(t)
		})
	}
}

// Either the upload precedes the purge, or it follows it under a new key.
func TestUploadThatIsPausedDuringAnLFSRemovalLeavesNoUnregisteredKey(t *testing.T) {
	for _, isRegistered := range []bool{false, true} {
		t.Run(fmt.Sprint("isRegistered=", isRegistered), func(t *testing.T) {
			var uploadErr error
			interleaving{
				prepare: func(c *cluster) {
					if c.pushLFSFile(project, "asset", assetFile); isRegistered {
						c.pushLFSFile(project, "leak", secretFile)
						c.Push(project, "leak", secretFile.newCommit(), noCommit)
					}
				},
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					_, uploadErr = sendLFSRequest(ctx, paused, project, http.MethodPut, secretFile.getOID(), string(secretFile))
				},
				runMeanwhile: func(c *cluster) { assert.Empty(c.t, c.purge(project)) },
				check: func(t *testing.T, c *cluster) {
					require.NoError(t, uploadErr)
					c.assertNoLFSObjectIsLost(t, "")
					assert.Len(t, c.listKeysOfLFSFile(secretFile), c.Sync(project).LFSObjects.Len()-1)
				},
			}.runAtEveryPause(t)
		})
	}
}

func TestRepeatedPurgeFinishesACrashedLFSRemoval(t *testing.T) {
	for name, request := range secretFileRequests {
		t.Run(name, func(t *testing.T) {
			interleaving{
				prepare: (*cluster).discardSecretFile, crashes: true,
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					_, _ = paused.PurgeStore(ctx, project, request, maintenance.Observer{})
				},
				runMeanwhile: func(c *cluster) { assert.Empty(c.t, c.requirePurge(project, request).Holders) },
				check: func(t *testing.T, c *cluster) {
					assert.Empty(t, c.listKeysOfLFSFile(secretFile))
					assert.Empty(t, c.Sync(project).CondemnedLFSObjects)
					c.assertNoLFSObjectIsLost(t, "")
				},
			}.runAtEveryPause(t)
		})
	}
}

func TestVerifyThatOverlapsAnLFSRemovalReportsNoDamage(t *testing.T) {
	interleaving{
		prepare: (*cluster).discardSecretFile,
		runPaused: func(_ context.Context, c *cluster, paused *maintenancetest.Instance) {
			report, err := paused.Verify(project)
			assert.NoError(c.t, err)
			assert.Empty(c.t, report.Problems)
		},
		runMeanwhile: func(c *cluster) { assert.Empty(c.t, c.purge(project)) },
		check:        func(t *testing.T, c *cluster) { assert.Empty(t, c.listKeysOfLFSFile(secretFile)) },
	}.runAtEveryPause(t)
}

func TestRecoverKeepsABucketAfterAnLFSRemoval(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.discardSecretFile()
		c.Fork(project, lfsFork)
		require.NotEmpty(t, c.purge(project))
		require.Empty(t, c.purge(lfsFork))
		c.pushLFSFile(project, "again", secretFile)

		maintenancetest.RequireRecover(t, c.store, recovery.Options{MaxLag: time.Hour, Concurrency: 1})

		c.assertNoLFSObjectIsLost(t, project)
		assert.False(t, c.servesLFSFile(lfsFork, secretFile))
	})
}
