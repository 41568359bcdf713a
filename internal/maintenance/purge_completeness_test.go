package maintenance_test

import (
	"context"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPurgeDeletesAPackThatEveryListingOmits(t *testing.T) {
	t.Parallel()
	for _, isDeleted := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			discardTopic(c)
			omittedKeys := c.listPacksWithSecret()
			if isDeleted {
				deleteRepository(c, project)
			}
			store := objstore.Intercept(objstore.WithProfile(c.store, objstore.PatchedMinIOProfile), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				response.Page.Objects = slices.DeleteFunc(response.Page.Objects, func(info objstore.ObjectInfo) bool { return slices.Contains(omittedKeys, info.Key) })
				return response, err
			})

			_, err := maintenancetest.StartInstance(t, store).Purge(t.Context(), project, nil, maintenance.Observer{})

			require.NoError(t, err)
			assert.Empty(t, c.listPacksWithSecret())
			c.requireIntact(project)
		})
	}
}

func TestPurgeOnMinIOIsNotFinalWhileAnUploadOfAnEarlyReleaseMayRemain(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		profile           objstore.Profile
		isLegacy, isFinal bool
	}{{objstore.PatchedMinIOProfile, true, false}, {objstore.PatchedMinIOProfile, false, true}, {objstore.GenericProfile, true, true}} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			if scenario.isLegacy {
				c.convertToVersion1()
			}
			c.putEmptyObject(keys.GetLocationKey("s3://bucket"))
			purger := maintenancetest.StartInstance(t, objstore.WithProfile(c.store, scenario.profile))
			for _, isFinal := range []bool{scenario.isFinal, true} {
				result, err := purger.RunPurge(t.Context(), project, purge.Request{AwaitsDelayedUploads: true}, maintenance.Observer{})
				assert.Equal(t, isFinal, result.IsFinal)
				assert.Equal(t, isFinal, err == nil, "error: %v", err)
				time.Sleep(30 * time.Hour)
			}
		})
	}
}

func TestPurgeThatKeepsLFSObjectsReportsOneThatNoRefReaches(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		oid := path.Base(addLFSObject(c, project))
		pointerCommit := maintenancetest.NewCommit(lfspointer.ListSpellings(oid, 4)[0])
		listKeptObjects := func() []string {
			result, err := c.RunPurge(t.Context(), project, purge.Request{KeepsLFSObjects: true}, maintenance.Observer{})
			require.NoError(t, err)
			return result.KeptLFSObjects
		}
		c.Push(project, "pointer", noCommit, pointerCommit)
		assert.Empty(t, listKeptObjects())

		c.Push(project, "pointer", pointerCommit, noCommit)
		assert.Equal(t, []string{oid}, listKeptObjects())
		assert.Equal(t, []string{oid}, listKeptObjects(), "after the pointer is gone")

		deleteRepository(c, project)
		assert.Empty(t, listKeptObjects())
	})
}
