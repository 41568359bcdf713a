package maintenance_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestRepackThatWasPausedAcrossAPurgeStoresNothing(t *testing.T) {
	t.Parallel()
	for name, discardSecret := range map[string]func(c *cluster){
		"ref deletion":        func(c *cluster) { c.Push(project, "topic", topicCommit, noCommit) },
		"repository deletion": func(c *cluster) { deleteRepository(c, project) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, topicCommit)
				repacker := c.startInstance()
				pause := repacker.PauseBefore(func(request objstore.Request) bool {
					return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PacksRoot)
				})
				repack := startTask(t, func(ctx context.Context) { _, _ = repacker.TryCollect(ctx, project, zeroGrace) })
				<-pause.Reached
				discardSecret(c)
				require.Empty(t, c.purge(project))
				c.runSweeps(2 * time.Hour)

				crash := repacker.PauseBefore(func(request objstore.Request) bool {
					return request.Kind == objstore.KindPut || request.Kind == objstore.KindDelete
				})
				pause.Resume()
				select {
				case <-crash.Reached:
					repack.cancel()
				case <-repack.done:
				}
				<-repack.done
				assert.Empty(t, c.listPacksWithSecret())
			})
		})
	}
}

func TestPurgeAbortsTheMultipartUploadsOfRelatives(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		renameRepository(c, project, renamed)
		upload, now := keys.Upload{HasPack: true}, time.Now()
		unrelatedKey := upload.GetKey("team/unrelated")
		store := multipartStore{c.store, map[string]time.Time{upload.GetKey(project): now, upload.GetKey(fork): now, unrelatedKey: now}}

		result, err := maintenancetest.StartInstance(t, store).Purge(t.Context(), renamed, nil, maintenance.Observer{})

		require.NoError(t, err)
		assert.Equal(t, 2, result.AbortedUploadCount)
		assert.Equal(t, map[string]time.Time{unrelatedKey: now}, store.startTimes)
	})
}

func TestUploadMarkerDoesNotDeferAPurge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.putEmptyObject(keys.GetPackKey(project, c.Sync(project).Slot, [32]byte{}))
		discardTopic(c)
		assert.Empty(t, c.purge(project))
		assert.Empty(t, c.listPacksWithSecret())
	})
}

// The network delivers the first copy of a hedged or retried PUT after the purge.
func TestDelayedCopyOfAPushDoesNotOutliveAPurge(t *testing.T) {
	t.Parallel()
	for _, awaitsUploads := range []bool{true, false} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			key := c.Push(project, "topic", noCommit, topicCommit).Pack.Key
			data, err := c.store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, err)
			delivery := startTask(t, func(ctx context.Context) {
				time.Sleep(15 * time.Minute)
				assert.NoError(t, c.store.Put(ctx, key, objstore.NewBody(data)))
			})
			c.Push(project, "topic", topicCommit, noCommit)
			result, err := c.startInstance().RunPurge(t.Context(), project, purge.Request{AwaitsDelayedUploads: awaitsUploads}, maintenance.Observer{})
			require.NoError(t, err)
			require.Equal(t, awaitsUploads, result.IsFinal)
			if <-delivery.done; !awaitsUploads {
				c.runSweeps(maintenance.DefaultGrace + 2*maintenance.DefaultSweepInterval)
			}
			require.Empty(t, c.listKeys(key))
		})
	}
}

func TestCollectionThatWasPausedAcrossAPurgeStoresNoHint(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		require.NoError(t, c.store.Delete(t.Context(), keys.ListHintKeys(project)...))
		collector := c.startInstance()
		pause := collector.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.HintsRoot)
		})
		collection := startTask(t, func(ctx context.Context) { _, _ = collector.TryCollect(ctx, project, defaultPolicy) })
		<-pause.Reached
		deleteRepository(c, project)
		require.Empty(t, c.purge(project))
		c.runSweeps(4 * time.Hour)

		collector.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindDelete }) // It never resumes.
		pause.Resume()
		c.runSweeps(4 * time.Hour)
		collection.cancel()
		<-collection.done
		assert.Empty(t, c.listKeys(keys.HintsRoot))
	})
}

// The collection finishes the pruning of a running purge, and so rescues the secret as a retained value.
func TestRetirementThatWasPausedAcrossAPurgeStoresNothing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		discardTopic(c)
		purger, collector := c.startInstance(), c.startInstance()
		purgerLog := purger.Open(project).Log
		purgePause := purger.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && slices.ContainsFunc(purgerLog.Reader.GetState().Packs, job.IsCondemned)
		})
		purging := startTask(t, func(ctx context.Context) {
			_, err := purger.RunPurge(ctx, project, purge.Request{ObjectIDs: []object.ID{topicCommit.BlobID}, KeepsOtherObjects: true}, maintenance.Observer{})
			assert.NoError(t, err)
		})
		<-purgePause.Reached
		pause := collector.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PacksRoot)
		})
		collection := startTask(t, func(ctx context.Context) { _, _ = collector.TryCollect(ctx, project, zeroGrace) })
		<-pause.Reached
		purgePause.Resume()
		<-purging.done
		require.Empty(t, c.listPacksWithSecret())
		c.runSweeps(2 * time.Hour)

		crash := collector.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut || request.Kind == objstore.KindDelete
		})
		pause.Resume()
		select {
		case <-crash.Reached:
			collection.cancel()
		case <-collection.done:
		}
		<-collection.done
		assert.Empty(t, c.listPacksWithSecret())
	})
}
