package maintenance_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// newUnfilteredCommit returns a commit without .gitattributes, for whose pointer git-lfs also uploads the object.
func (f lfsFile) newUnfilteredCommit() maintenancetest.Commit {
	return maintenancetest.NewCommit(f.getPointer())
}

func (f lfsFile) newCommitWithPointerExtension() maintenancetest.Commit {
	return maintenancetest.NewCommit(strings.Replace(f.getPointer(), "oid", "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\noid", 1))
}

func (c *cluster) uploadLFSFile(file lfsFile) {
	_, err := sendLFSRequest(c.t.Context(), c.Instance, project, http.MethodPut, file.getOID(), string(file))
	require.NoError(c.t, err)
}

// pushCheckedCommit creates a branch as git push does, and returns the verdict and the objects of its warning.
func (c *cluster) pushCheckedCommit(commit maintenancetest.Commit, options ...string) (verdict repostate.Verdict, missingOIDs []string) {
	instance := c.startInstance()
	result, err := instance.Node.Ingester.Push(c.t.Context(), instance.Open(project), ingest.Request{
		Updates: []repostate.RefUpdate{{Name: "refs/heads/checked", New: commit.ID}}, Pack: bytes.NewReader(commit.Pack), Options: options,
		RequiresLFSObjects: true, OnMissingLFSObjects: func(oids []string) { missingOIDs = oids },
	})
	require.NoError(c.t, err)
	return result.Verdict, missingOIDs
}

func (c *cluster) allowMissingLFSObjects() {
	c.Submit(project, repostate.Operation{Configure: &repostate.Configure{MissingLFSObjects: new(repostate.AllowMissingLFS)}})
}

func TestPushThatMayLackLFSObjectsLosesNoUploadToAPurge(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]maintenancetest.Commit{"allowed by the policy": assetFile.newCommit(), "without a filter": assetFile.newUnfilteredCommit()} {
		t.Run(name, func(t *testing.T) {
			interleaving{
				prepare: func(c *cluster) {
					c.allowMissingLFSObjects()
					c.uploadLFSFile(assetFile)
				},
				runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
					_, _ = paused.PurgeStore(ctx, project, purge.Request{}, maintenance.Observer{})
				},
				runMeanwhile: func(c *cluster) {
					if verdict, _ := c.pushCheckedCommit(commit); !verdict.IsAccepted() {
						assert.Contains(c.t, verdict.Message, assetFile.getOID())
						c.uploadLFSFile(assetFile)
						verdict, _ = c.pushCheckedCommit(commit)
						assert.Zero(c.t, verdict)
					}
				},
				check: func(t *testing.T, c *cluster) { assert.True(t, c.servesLFSFile(project, assetFile)) },
			}.runAtEveryPause(t)
		})
	}
}

func TestPointerToAPurgedLFSObjectNeedsThePushOptionAndGetsAWarning(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.allowMissingLFSObjects()
		c.discardSecretFile()
		require.Empty(t, c.purge(project))

		verdict, _ := c.pushCheckedCommit(secretFile.newCommit())
		assert.Equal(t, repostate.Invalid, verdict.Code)
		verdict, missingOIDs := c.pushCheckedCommit(secretFile.newCommit(), ingest.AllowMissingLFSOption)
		assert.Zero(t, verdict)
		assert.Equal(t, []string{secretFile.getOID()}, missingOIDs)

		verdict, err := lfsFile("stored elsewhere").pushPointer(t.Context(), c.Instance, project, "external")
		require.NoError(t, err)
		assert.Zero(t, verdict)
	})
}

// registerLFSObjects adds objectCount Git LFS objects to the state of project, without storing their keys.
func (c *cluster) registerLFSObjects(objectCount int) {
	state := c.Sync(project)
	lfsObjects := make([]repostate.LFSObject, objectCount)
	for index := range lfsObjects {
		lfsObjects[index] = state.NewLFSObject(project, lfsFile(strconv.Itoa(index)).getOID(), 1)
	}
	c.Submit(project, repostate.Operation{ValidatedAt: state.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: lfsObjects}})
}

func TestPointerToAPurgedLFSObjectIsRejectedAfterManyRemovalsARestoreOrARename(t *testing.T) {
	t.Parallel()
	for name, runPurge := range map[string]func(c *cluster){
		"4096 newer uploads": func(c *cluster) {
			c.registerLFSObjects(repostate.MaxLFSObjectsPerRemoval)
			require.Empty(c.t, c.purge(project))
		},
		"4096 later removals": func(c *cluster) {
			require.Empty(c.t, c.purge(project))
			c.registerLFSObjects(repostate.MaxLFSObjectsPerRemoval)
			require.Empty(c.t, c.purge(project))
		},
		"deletion and restore": func(c *cluster) {
			require.Empty(c.t, c.purge(project))
			deleteRepository(c, project)
			_, err := c.Node.Admin.Restore(c.t.Context(), "admin", project, repoadmin.RestoreOptions{})
			require.NoError(c.t, err)
		},
		"rename": func(c *cluster) {
			require.Empty(c.t, c.purge(project))
			renameRepository(c, project, renamed)
			renameRepository(c, renamed, project)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.uploadLFSFile(assetFile)
				runPurge(c)
				require.False(t, c.servesLFSFile(project, assetFile))
				c.allowMissingLFSObjects()

				verdict, _ := c.pushCheckedCommit(assetFile.newCommit())

				assert.Contains(t, verdict.Message, assetFile.getOID()+", which a purge has removed")
			})
		})
	}
}

func TestPurgeOfAPointerWithAnExtensionRemovesItsLFSObject(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commit := secretFile.newCommitWithPointerExtension()
		c.uploadLFSFile(secretFile)
		c.Push(project, "leak", noCommit, commit)
		c.Push(project, "leak", commit, noCommit)

		assert.Empty(t, c.requirePurge(project, purge.Request{ObjectIDs: []object.ID{commit.BlobID}, KeepsOtherObjects: true}).Holders)

		assert.Empty(t, c.listKeysOfLFSFile(secretFile))
	})
}

func TestPurgeOfAPrunedPointerWithAnExtensionRemovesItsLFSObject(t *testing.T) {
	t.Parallel()
	commit := secretFile.newCommitWithPointerExtension()
	request := purge.Request{ObjectIDs: []object.ID{commit.BlobID}, KeepsOtherObjects: true}
	discardPointer := func(c *cluster) {
		c.uploadLFSFile(assetFile)
		c.uploadLFSFile(secretFile)
		c.Push(project, "leak", noCommit, commit)
		c.Push(project, "leak", commit, noCommit)
	}
	checkPurge := func(c *cluster, name reponame.Name) {
		assert.Empty(c.t, c.requirePurge(name, request).Holders)
		assert.Empty(c.t, c.listKeysOfLFSFile(secretFile))
		assert.True(c.t, c.servesLFSFile(name, assetFile))
		records, err := inventory.LoadPurgeRecords(c.t.Context(), c.Environment, project)
		require.NoError(c.t, err)
		for _, record := range records {
			assert.Empty(c.t, record.LFSPointers, "the record must end with its object")
		}
	}
	t.Run("after gc with zero periods", func(t *testing.T) {
		runOnCluster(t, func(_ *testing.T, c *cluster) {
			discardPointer(c)
			c.requirePurge(project, purge.Request{KeepsLFSObjects: true})
			checkPurge(c, project)
		})
	})
	t.Run("after a collection and a rename", func(t *testing.T) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			discardPointer(c)
			for range 3 {
				time.Sleep(2 * maintenance.DefaultRetention)
				c.RequireCollect(project, namedCollectionPolicy)
			}
			require.False(t, c.HasObject(project, commit.BlobID))
			renameRepository(c, project, renamed)
			checkPurge(c, renamed)
		})
	})
	t.Run("after a partial pruning", func(t *testing.T) {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			discardPointer(c)
			time.Sleep(pruningDelay)
			pushRecentBranches(c, project, "recent")
			c.prunePartially(project)
			require.Positive(t, c.Sync(project).Spared.PlannedSlot)
			require.False(t, c.HasObject(project, commit.BlobID))
			checkPurge(c, project)
		})
	})
	t.Run("beside a paused purge", func(t *testing.T) {
		interleaving{
			prepare: discardPointer,
			runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
				_, _ = paused.PurgeStore(ctx, project, request, maintenance.Observer{})
			},
			runMeanwhile: func(c *cluster) {
				c.requirePurge(project, request)
				assert.False(c.t, c.servesLFSFile(project, secretFile))
			},
			check: func(_ *testing.T, c *cluster) { checkPurge(c, project) },
		}.runAtEveryPause(t)
	})
}

func TestPurgeOfAPointerWithAnExtensionThatAnEarlierReleaseHasPruned(t *testing.T) {
	t.Parallel()
	var violation error
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commit := secretFile.newCommitWithPointerExtension()
		c.uploadLFSFile(secretFile)
		c.Push(project, "leak", noCommit, commit)
		c.Push(project, "leak", commit, noCommit)
		c.requirePurge(project, purge.Request{KeepsLFSObjects: true})
		require.NoError(t, c.store.Delete(t.Context(), c.listKeys(keys.PurgesRoot)...)) // Those releases recorded no pointer.

		result := c.requirePurge(project, purge.Request{ObjectIDs: []object.ID{commit.BlobID}, KeepsOtherObjects: true})

		if c.servesLFSFile(project, secretFile) {
			violation = fmt.Errorf("object %s is still served after a purge that reported %d holders", secretFile.getOID(), len(result.Holders))
		}
		c.requirePurge(project, purge.Request{LFSObjectIDs: []object.ID{inventory.ParseLFSObjectID(secretFile.getOID())}, KeepsOtherObjects: true})
		require.Empty(t, c.listKeysOfLFSFile(secretFile), "--lfs-object is the documented workaround")
	})
	knownbug.ExpectFailure(t, violation, `still served after a purge that reported 0 holders$`)
}

func TestPurgeThatKeepsLFSObjectsKeepsOneThatADeletedRepositoryOfTheNameHadToo(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.uploadLFSFile(assetFile)
		c.Fork(project, lfsFork)
		deleteRepository(c, project)
		c.uploadLFSFile(assetFile)

		result := c.requirePurge(project, purge.Request{KeepsLFSObjects: true})

		assert.Zero(t, result.RemovedLFSObjectCount)
		assert.True(t, c.servesLFSFile(project, assetFile))
	})
}
