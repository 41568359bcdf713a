package maintenance_test

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
)

var writtenObjectKey = keys.GetLFSPrefix(project, 1) + strings.Repeat("b", 64)

// writeLFSObject stores an object of project. The store reads its body after delayBeforeBody, and answers after a further second.
func (c *cluster) writeLFSObject(ctx context.Context, delayBeforeBody time.Duration) error {
	store := objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Key != writtenObjectKey {
			return send(ctx)
		}
		if ctxtime.Sleep(ctx, delayBeforeBody) {
			if response, err := send(ctx); ctxtime.Sleep(ctx, time.Second) {
				return response, err
			}
		}
		return objstore.Response{}, ctx.Err()
	})
	writer, err := c.Open(project).OpenLFSObjectWriter(ctx, store, 1)
	if err != nil {
		return err
	}
	defer writer.Close(ctx)
	return writer.PutObject(ctx, writtenObjectKey, objstore.NewBody([]byte("secret")))
}

func TestSlowLFSObjectWriteOutlastsItsFirstMarker(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.writeLFSObject(t.Context(), time.Hour))
		assert.Equal(t, []string{writtenObjectKey}, c.listKeys(keys.LFSRoot))
		assert.Empty(t, c.listKeys(keys.GetDerivedKey(project, keys.LFSWrite, "")))
	})
}

func TestPurgeWaitsOnlyUntilAnLFSObjectWriteHasEnded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ delayBeforeBody, clientTimeout time.Duration }{
		"in flight":                 {8 * time.Second, time.Hour},
		"renewed after deletion":    {20 * time.Second, time.Hour},
		"canceled before last byte": {time.Hour, time.Second / 2},
		"canceled after last byte":  {0, time.Second / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				write := startTask(t, func(ctx context.Context) { _ = c.writeLFSObject(ctx, test.delayBeforeBody) })
				defer time.AfterFunc(test.clientTimeout, write.cancel).Stop()
				time.Sleep(time.Second)
				deleteRepository(c, project)
				startedAt := time.Now()

				assert.Empty(t, c.purge(project))

				assert.Less(t, time.Since(startedAt), time.Minute)
				<-write.done
				assert.Empty(t, c.listKeys(keys.LFSRoot))
			})
		})
	}
}

func TestPurgeIgnoresTheWriteMarkerOfAnExistingRepository(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		deleteRepository(c, project)
		c.putEmptyObject(keys.GetLFSWriteKey(project, c.Push(project, "main", noCommit, baseCommit).Slot, [8]byte{}))
		startedAt := time.Now()
		assert.Empty(t, c.purge(project))
		assert.Less(t, time.Since(startedAt), time.Minute)
	})
}

func TestLFSObjectWriteContinuesAfterItsMarkerHasExpired(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		instance := c.startInstance()
		writer, err := instance.Open(project).OpenLFSObjectWriter(t.Context(), c.store, 1)
		require.NoError(t, err)
		defer writer.Close(t.Context())
		time.AfterFunc(10*time.Minute, instance.PauseAfterRequests(0).Resume) // Only the syncs stall.
		time.Sleep(5 * time.Minute)

		require.NoError(t, writer.PutObject(t.Context(), writtenObjectKey, objstore.NewBody([]byte("content"))))
		assert.Equal(t, []string{writtenObjectKey}, c.listKeys(keys.LFSRoot))
	})
}

func TestPurgeIgnoresTheWriteMarkersOfRenamedAndRestorableRepositories(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.forkRepository(project, fork)
		c.putEmptyObject(keys.GetLFSWriteKey(project, 1, [8]byte{}))
		c.putEmptyObject(keys.GetLFSWriteKey(fork, 1, [8]byte{}))
		deleteRepository(c, fork)
		renameRepository(c, project, renamed)
		startedAt := time.Now()
		assert.Empty(t, c.purge(renamed))
		assert.Less(t, time.Since(startedAt), time.Minute)

		deleteRepository(c, renamed)
		c.purge(renamed)
		assert.Greater(t, time.Since(startedAt), 15*time.Minute)
	})
}

func TestWriteMarkerRemainsOnlyAfterAnAttemptWithAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for firstErr, expectedMarkerCount := range map[error]int{objstore.ErrThrottled: 0, objstore.ErrTransient: 1} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			var hasFailed atomic.Bool
			store := objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				if request.Key != writtenObjectKey || hasFailed.Swap(true) {
					return response, err
				}
				ctxtime.Sleep(ctx, 5*time.Second) // A hedge would cancel this attempt.
				return objstore.Response{}, cmp.Or(ctx.Err(), firstErr)
			})
			writer, err := c.Open(project).OpenLFSObjectWriter(t.Context(), new(objstore.Retrier).Wrap(objstore.WithHedging(store)), 1)
			require.NoError(t, err)
			require.NoError(t, writer.PutObject(t.Context(), writtenObjectKey, objstore.NewBody([]byte("content"))))
			writer.Close(t.Context())
			assert.Len(t, c.listKeys(keys.GetDerivedKey(project, keys.LFSWrite, "")), expectedMarkerCount, firstErr)
		})
	}
}

// purgeAfterClockStep deletes project during a write of a Git LFS object, steps the store's clock, and purges it. It returns the remaining Git LFS keys.
func (c *cluster) purgeAfterClockStep(step time.Duration, collectsFirst bool) []string {
	write := startTask(c.t, func(ctx context.Context) { _ = c.writeLFSObject(ctx, 12*time.Second) })
	time.Sleep(time.Second)
	deleteRepository(c, project)
	instance, startedAt := c.startInstance(), time.Now()
	instance.Node.Clock.AddSample(startedAt.Add(step), startedAt)
	if collectsFirst {
		instance.RequireCollect(project, maintenance.Policy{})
	}
	_, err := instance.Purge(c.t.Context(), project, nil, maintenance.Observer{})
	require.NoError(c.t, err)
	assert.Less(c.t, time.Since(startedAt), time.Minute)
	<-write.done
	return c.listKeys(keys.LFSRoot)
}

func TestPurgeWaitsForAnLFSObjectWriteAcrossAForwardStepOfTheStoreClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{repository.MaxLFSObjectDelay - 3*time.Second, 30 * 24 * time.Hour} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			assert.Empty(t, c.purgeAfterClockStep(step, false), step)
		})
	}
}

func TestCollectionAfterAForwardStepOfTheStoreClockKeepsTheMarkerOfAnLFSObjectWrite(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		assert.Empty(t, c.purgeAfterClockStep(time.Hour, true))
	})
}

func TestPurgeWaitsTwoMinutesForTheExpiredMarkerOfACrashedWriter(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.putEmptyObject(keys.GetLFSWriteKey(project, 1, [8]byte{}))
		deleteRepository(c, project)
		time.Sleep(time.Hour)
		startedAt := time.Now()
		assert.Empty(t, c.purge(project))
		assert.InDelta(t, 2, time.Since(startedAt).Minutes(), 0.5)
		assert.Empty(t, c.listKeys(keys.GetDerivedKey(project, keys.LFSWrite, "")))
	})
}

func TestPurgeIgnoresTheExpiredWriteMarkerOfALiveRepository(t *testing.T) {
	t.Parallel()
	for _, isRenamed := range []bool{false, true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.putEmptyObject(keys.GetLFSWriteKey(project, 1, [8]byte{}))
			deleteRepository(c, project)
			restoreRepository(c, project)
			name := project
			if isRenamed {
				renameRepository(c, project, renamed)
				name = renamed
			}
			time.Sleep(time.Hour)
			startedAt := time.Now()
			assert.Empty(t, c.purge(name))
			assert.Less(t, time.Since(startedAt), time.Minute, name)
		})
	}
}

func TestPurgeWaitsForTheExpiredWriteMarkerOfARepositoryThatWasRenamedAndDeleted(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.putEmptyObject(keys.GetLFSWriteKey(project, 1, [8]byte{}))
		renameRepository(c, project, renamed)
		deleteRepository(c, renamed)
		time.Sleep(time.Hour)
		startedAt := time.Now()
		assert.Empty(t, c.purge(renamed))
		assert.InDelta(t, 2, time.Since(startedAt).Minutes(), 0.5)
	})
}
