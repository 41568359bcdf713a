package repoadmin_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// refFileBranchCount is just enough for a ref file.
const refFileBranchCount = 1100

var zeroGracePolicy = maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention}

func sumStoredBytes(t *testing.T, store objstore.Store, name reponame.Name, roots ...string) (byteCount int64) {
	for _, root := range roots {
		for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{Prefix: keys.GetPrefix(root, name)}) {
			require.NoError(t, err)
			byteCount += info.Size
		}
	}
	return byteCount
}

func mapRefValues(i instance, name reponame.Name) map[string]object.ID {
	values := map[string]object.ID{}
	for _, ref := range i.ListRefs(name) {
		values[ref.Name] = ref.ID
	}
	return values
}

func TestForkStoresItsRefsOnceAndOnlyWhileItCanBeRestored(t *testing.T) {
	t.Parallel()
	for _, branchCount := range []int{5000, 50_000} {
		runWithIdleBranches(t, branchCount, func(t *testing.T, store objstore.Store, other instance) {
			cold := startInstance(t, store)
			require.NoError(t, forkSource(t.Context(), cold))
			time.Sleep(time.Minute)
			stats, fileSize := cold.Recorder.GetStats(), cold.Sync(targetName).RefFiles[0].Size
			t.Logf("%d branches: %d requests, %d bytes written, ref file of %d", branchCount, len(stats.Requests), stats.BytesWritten, fileSize)
			assert.LessOrEqual(t, len(stats.Requests), 22)
			assert.Less(t, stats.BytesWritten, fileSize+96<<10)

			for index := range 20 {
				other.Push(targetName, fmt.Sprint("work-", index), noCommit, maintenancetest.NewCommit(fmt.Sprint(index), firstCommit))
			}
			other.RequireCollect(targetName, zeroGracePolicy)
			assert.Less(t, sumStoredBytes(t, store, targetName, keys.LogRoot, keys.PacksRoot, keys.UploadsRoot), fileSize+96<<10)
			assert.Len(t, startInstance(t, store).ListRefs(targetName), branchCount+21)

			_, err := other.admin.Delete(t.Context(), actor, targetName)
			require.NoError(t, err)
			other.RequireCollect(targetName, purgePolicy)
			assert.Zero(t, sumStoredBytes(t, store, targetName, keys.PacksRoot))
			assert.Less(t, sumStoredBytes(t, store, targetName, keys.LogRoot), int64(40<<10))
			maintenancetest.RequireIntact(t, store, targetName)
		})
	}
}

func TestColdInstanceReadsOneBlockOfARefFile(t *testing.T) {
	t.Parallel()
	runWithIdleBranches(t, 50_000, func(t *testing.T, store objstore.Store, other instance) {
		require.NoError(t, forkSource(t.Context(), other))
		time.Sleep(time.Minute)
		cold := startInstance(t, store)
		cold.Push(targetName, "agent-7/task-7", firstCommit, maintenancetest.NewCommit("work", firstCommit))
		assert.Less(t, cold.Recorder.GetStats().BytesRead, int64(96<<10))
	})
}

// Each change goes through a new instance, which starts from the checkpoints of the earlier ones. Verify compares those with a replay.
func TestRefsOfARefFileFollowRandomChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runWithIdleBranches(t, refFileBranchCount, func(t *testing.T, store objstore.Store, other instance) {
			random, writer := rand.New(rand.NewPCG(seed, 0)), other
			require.NoError(t, forkSource(t.Context(), other))
			expected, commits := mapRefValues(other, sourceName), map[object.ID]maintenancetest.Commit{firstCommit.ID: firstCommit}
			for step := range 40 {
				if random.IntN(3) == 0 {
					writer = startInstance(t, store)
				}
				index := random.IntN(8) * 200 // Two of them are new.
				branch := fmt.Sprintf("agent-%d/task-%d", index%500, index)
				old, next := commits[expected["refs/heads/"+branch]], maintenancetest.NewCommit(fmt.Sprint(step))
				switch choice := random.IntN(6); {
				case choice == 0:
					_, err := writer.admin.Configure(t.Context(), actor, targetName, repoadmin.Changes{DefaultBranch: fmt.Sprint("agent-1/task-", 1+500*random.IntN(4))})
					require.NoError(t, err)
				case choice < 3 && !old.ID.IsZero():
					writer.Push(targetName, branch, old, noCommit)
					delete(expected, "refs/heads/"+branch)
				default:
					writer.Push(targetName, branch, old, next)
					expected["refs/heads/"+branch], commits[next.ID] = next.ID, next
				}
				if time.Sleep(time.Second); step%10 == 9 {
					require.Equal(t, expected, mapRefValues(startInstance(t, store), targetName), "seed %d, step %d", seed, step)
					require.Equal(t, len(expected), maintenancetest.RequireIntact(t, store, targetName).RefCount)
				}
			}
		})
	}
}

func TestForkThatOutgrowsItsRefFileGetsARefTable(t *testing.T) {
	t.Parallel()
	runWithIdleBranches(t, refFileBranchCount, func(t *testing.T, store objstore.Store, other instance) {
		require.NoError(t, forkSource(t.Context(), other))
		other.CreateRefs(targetName, firstCommit, maintenancetest.ListIdleBranches(20_000)[refFileBranchCount:]...)
		time.Sleep(time.Minute)
		cold := startInstance(t, store)
		assert.False(t, cold.Sync(targetName).Refs.HasRefFile())
		assert.Len(t, cold.ListRefs(targetName), 20_001)
		maintenancetest.RequireIntact(t, store, targetName)
	})
}

func TestRefFileServesEventsRestoresRenamesAndForks(t *testing.T) {
	t.Parallel()
	const renamedName, secondFork reponame.Name = "team/renamed", "team/second"
	runWithIdleBranches(t, refFileBranchCount, func(t *testing.T, store objstore.Store, other instance) {
		require.NoError(t, forkSource(t.Context(), other))
		expected := mapRefValues(other, sourceName)
		page, err := logevent.ReadPage(t.Context(), other.Open(targetName).Log, logevent.GetEndOfSlot(0), other.Sync(targetName), 10)
		require.NoError(t, err)
		assert.Len(t, page.Events[0].Updates, len(expected))

		_, err = other.admin.Fork(t.Context(), actor, targetName, secondFork)
		require.NoError(t, err)
		_, err = other.admin.Delete(t.Context(), actor, targetName)
		require.NoError(t, err)
		other.RequireCollect(targetName, zeroGracePolicy)
		_, err = startInstance(t, store).admin.Restore(t.Context(), actor, targetName, repoadmin.RestoreOptions{})
		require.NoError(t, err)
		other.RequireCollect(targetName, purgePolicy)
		maintenancetest.RequireIntact(t, store, targetName)

		_, err = startInstance(t, store).admin.Rename(t.Context(), actor, secondFork, renamedName)
		require.NoError(t, err)
		other.RequireCollect(secondFork, purgePolicy)
		for _, name := range []reponame.Name{targetName, renamedName} {
			assert.Equal(t, expected, mapRefValues(startInstance(t, store), name))
			maintenancetest.RequireIntact(t, store, name)
		}
	})
}

func TestLostRefFileIsReportedAndNeverServedAsEmpty(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(context.Context, objstore.Store, string) error{
		"absent": func(ctx context.Context, store objstore.Store, key string) error { return store.Delete(ctx, key) },
		"overwritten": func(ctx context.Context, store objstore.Store, key string) error {
			return store.Put(ctx, key, objstore.NewBody(make([]byte, 1<<20)))
		},
	} {
		runWithIdleBranches(t, refFileBranchCount, func(t *testing.T, store objstore.Store, other instance) {
			require.NoError(t, forkSource(t.Context(), other))
			key := other.Sync(targetName).RefFiles[0].Key
			require.NoError(t, damage(t.Context(), store, key))
			cold := startInstance(t, store)
			_, err := cold.Open(targetName).Log.Refs.LoadAllRefs(t.Context(), cold.Sync(targetName))
			require.ErrorIs(t, err, repostate.ErrDamaged, name)
			_, err = cold.Open(targetName).Log.History.LoadStateAt(t.Context(), 1)
			require.ErrorIs(t, err, repostate.ErrDamaged, name)
			_, err = logevent.ReadPage(t.Context(), cold.Open(targetName).Log, logevent.GetEndOfSlot(0), cold.Sync(targetName), 10)
			require.ErrorIs(t, err, repostate.ErrDamaged, name)
			report, err := cold.Verify(targetName)
			require.NoError(t, err)
			require.Len(t, report.Problems, 1, name)
			assert.Equal(t, key, report.Problems[0].Subject)

			_, err = cold.admin.Delete(t.Context(), actor, targetName)
			require.NoError(t, err)
			cold.RequireCollect(targetName, purgePolicy)
			maintenancetest.RequireIntact(t, store, targetName)
		})
	}
}

func TestPausedForkNeverLosesOrLeaksItsRefFile(t *testing.T) {
	t.Parallel()
	forkWithRefFile := func(ctx context.Context, i instance) error {
		i.CreateRefs(sourceName, firstCommit, maintenancetest.ListIdleBranches(refFileBranchCount)...)
		return forkSource(ctx, i)
	}
	collectTarget := func(t *testing.T, other instance) {
		if _, err := other.TryCollect(t.Context(), targetName, zeroGracePolicy); err != nil {
			require.ErrorIs(t, err, maintenance.ErrNotFound)
		}
	}
	pauseAtEachRequest(t, forkWithRefFile, collectTarget, func(t *testing.T, store objstore.Store, other instance, err error) {
		require.NoError(t, err)
		assert.Equal(t, refFileBranchCount+1, maintenancetest.RequireIntact(t, store, targetName).RefCount)
		collectTarget(t, other)
		assert.Len(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.PacksRoot, targetName)), 1)
	})
}
