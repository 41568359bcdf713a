package maintenance_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

var (
	cleanCommit      = maintenancetest.NewCommit("clean", baseCommit)
	secretCommit     = maintenancetest.NewCommit("topic", cleanCommit)
	afterLeakCommit  = maintenancetest.NewCommit("after the leak", secretCommit)
	unrelatedCommit  = maintenancetest.NewCommit("unrelated", baseCommit)
	oneObjectRequest = purge.Request{ObjectIDs: []object.ID{secretCommit.BlobID}, KeepsOtherObjects: true}
)

// discardLeakAndUnrelatedBranch leaves the secret in the middle commit of one of two deleted branches.
func discardLeakAndUnrelatedBranch(c *cluster) {
	history := []maintenancetest.Commit{noCommit, cleanCommit, secretCommit, afterLeakCommit, noCommit}
	for index, commit := range history[1:] {
		c.Push(project, "leak", history[index], commit)
	}
	c.Push(project, "unrelated", noCommit, unrelatedCommit)
	c.Push(project, "unrelated", unrelatedCommit, noCommit)
}

func (c *cluster) purgeOneObject(name reponame.Name) []maintenance.Holder {
	result, err := c.startInstance().RunPurge(c.t.Context(), name, oneObjectRequest, maintenance.Observer{})
	require.NoError(c.t, err)
	return result.Holders
}

func (c *cluster) assertOnlyTheLeakIsGone(name reponame.Name) {
	for id, isExpected := range map[object.ID]bool{secretCommit.BlobID: false, afterLeakCommit.ID: false, cleanCommit.ID: true, unrelatedCommit.ID: true} {
		assert.Equal(c.t, isExpected, c.HasObject(name, id), "object %s", id)
	}
	c.requireIntact(name)
}

func TestPurgeOfOneObjectKeepsOtherValuesUntilTheirRetentionEnds(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardLeakAndUnrelatedBranch(c)
		c.forkRepository(project, fork)

		holders := c.purgeOneObject(project)
		require.Len(t, holders, 1)
		assert.Equal(t, fork, holders[0].Repository)
		assert.Empty(t, c.purgeOneObject(fork))

		c.assertOnlyTheLeakIsGone(project)
		c.assertOnlyTheLeakIsGone(fork)
		assert.Empty(t, c.listPacksWithSecret())
		time.Sleep(maintenance.DefaultRetention * 5 / 4)
		c.runSweeps(3 * time.Hour)
		assert.False(t, c.HasObject(project, unrelatedCommit.ID))
	})
}

func TestPurgeOfOneObjectKeepsADeletedRepositoryRestorable(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardLeakAndUnrelatedBranch(c)
		deleteRepository(c, project)
		expected := maintenance.Holder{Repository: project, IsDeleted: true, DeletionSlots: []uint64{c.Sync(project).DeletedSlot}, ObjectCount: 1, ExampleID: secretCommit.BlobID.String()}
		assert.Equal(t, []maintenance.Holder{expected}, c.purgeOneObject(project))
	})
}

func TestPurgeOfOneObjectSurvivesACollectionAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		var purgeErr error
		t.Run(fmt.Sprint("crashes=", crashes), interleaving{
			prepare: discardLeakAndUnrelatedBranch,
			runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
				_, purgeErr = paused.RunPurge(ctx, project, oneObjectRequest, maintenance.Observer{})
			},
			crashes: crashes,
			runMeanwhile: func(c *cluster) {
				_, err := c.startInstance().TryCollect(c.t.Context(), project, zeroGrace)
				require.NoError(c.t, err)
			},
			check: func(t *testing.T, c *cluster) {
				if crashes {
					assert.Empty(t, c.purgeOneObject(project))
				} else {
					assert.NoError(t, purgeErr)
				}
				c.assertOnlyTheLeakIsGone(project)
				assert.Empty(t, c.listPacksWithSecret())
			},
		}.runAtEveryPause)
	}
}

func TestPurgeOfOneObjectFailsIfAPushRestoresIt(t *testing.T) {
	var purgeErr error
	var isRunning, wasRestoredInTime bool
	interleaving{
		prepare: discardLeakAndUnrelatedBranch,
		runPaused: func(ctx context.Context, _ *cluster, paused *maintenancetest.Instance) {
			request := oneObjectRequest
			request.AwaitsDelayedUploads, isRunning = true, true
			_, purgeErr = paused.RunPurge(ctx, project, request, maintenance.Observer{OnProgress: func(_ reponame.Name, message string) {
				isRunning = isRunning && !strings.HasPrefix(message, "waiting")
			}})
		},
		runMeanwhile: func(c *cluster) {
			result, err := c.TryPush(c.t.Context(), project, "restored", noCommit, maintenancetest.Commit{ID: afterLeakCommit.ID})
			wasRestoredInTime = err == nil && result.Verdict.IsAccepted() && isRunning
		},
		check: func(t *testing.T, c *cluster) {
			assert.Equal(t, wasRestoredInTime, errors.Is(purgeErr, maintenance.ErrReachable), "error: %v", purgeErr)
			assert.Equal(t, wasRestoredInTime, c.HasObject(project, secretCommit.BlobID))
			c.requireIntact(project)
		},
	}.runAtEveryPause(t)
}

func TestAncestorOfAPurgedCommitIsRetainedByLaterPrunings(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		time.Sleep(maintenance.DefaultRetention) // A younger repository is not pruned.
		discardLeakAndUnrelatedBranch(c)
		require.Empty(t, c.purgeOneObject(project))

		time.Sleep(maintenance.DefaultRetention - time.Hour)
		c.RequireCollect(project, zeroGrace)
		c.assertOnlyTheLeakIsGone(project)

		time.Sleep(maintenance.DefaultRetention / 4)
		c.runSweeps(3 * time.Hour)
		assert.False(t, c.HasObject(project, cleanCommit.ID))
	})
}

func TestPurgeOfOneObjectRemovesATag(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		time.Sleep(maintenance.DefaultRetention)
		var builder packtest.Builder
		addTag := func(target object.ID, targetType object.Type) object.ID {
			content := fmt.Appendf(nil, "object %s\ntype %s\ntag v1\ntagger T <t@example.com> 1700000000 +0000\n\nsecret\n", target, targetType)
			builder.AddObject(object.TypeTag, content)
			return object.SHA1.HashObject(object.TypeTag, content)
		}
		innerID := addTag(baseCommit.ID, object.TypeCommit)
		outerID := addTag(innerID, object.TypeTag)
		for _, request := range []ingest.Request{
			{Updates: []repostate.RefUpdate{{Name: "refs/tags/v1", New: outerID}}, Pack: bytes.NewReader(builder.BuildPack())},
			{Updates: []repostate.RefUpdate{{Name: "refs/tags/v1", Old: outerID}}},
		} {
			result, err := c.Node.Ingester.Push(t.Context(), c.Open(project), request)
			require.NoError(t, err)
			require.Zero(t, result.Verdict)
		}

		_, err := c.RunPurge(t.Context(), project, purge.Request{ObjectIDs: []object.ID{innerID}, KeepsOtherObjects: true}, maintenance.Observer{})

		require.NoError(t, err)
		assert.False(t, c.HasObject(project, innerID))
		c.requireIntact(project)
	})
}
