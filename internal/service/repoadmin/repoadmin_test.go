package repoadmin_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	sourceName reponame.Name = "team/source"
	targetName reponame.Name = "team/target"
	actor                    = "admin"
)

var (
	noCommit    maintenancetest.Commit
	firstCommit = maintenancetest.NewCommit("first")
	// purgePolicy has no grace period and no retention.
	purgePolicy = maintenance.Policy{Exhaustive: true}
)

type instance struct {
	*maintenancetest.Instance
	admin *repoadmin.Service
}

func startInstance(t *testing.T, store objstore.Store) instance {
	started := maintenancetest.StartInstance(t, store)
	return instance{started, repoadmin.NewService(started.Recorder, started.Node.Clock, started.Open, ingest.NewService(ingest.Options{}))}
}

// runWithSource runs test in virtual time, on a store that holds sourceName with one commit on main.
func runWithSource(t *testing.T, test func(t *testing.T, store objstore.Store, other instance)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		other := startInstance(t, store)
		other.Push(sourceName, "main", noCommit, firstCommit)
		time.Sleep(time.Minute)
		test(t, store, other)
	})
}

// pauseAtEachRequest runs operation once for each of its store requests. It
// pauses there during interleave, and passes its result to check.
func pauseAtEachRequest(t *testing.T, operation func(context.Context, instance) error, interleave func(*testing.T, instance), check func(*testing.T, objstore.Store, instance, error)) {
	for requestCount, wasPaused := 0, true; wasPaused && !t.Failed(); requestCount++ {
		runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
			paused, done := startInstance(t, store), make(chan error, 1)
			pause := paused.PauseAfterRequests(requestCount)
			go func() { done <- operation(t.Context(), paused) }()
			select {
			case <-pause.Reached:
				time.Sleep(time.Hour)
				interleave(t, other)
				pause.Resume()
				check(t, store, other, <-done)
			case err := <-done:
				require.NoError(t, err)
				wasPaused = false
				pause.Resume()
			}
		})
	}
}

func forkSource(ctx context.Context, i instance) error {
	_, err := i.admin.Fork(ctx, actor, sourceName, targetName)
	return err
}

func renameSource(ctx context.Context, i instance) error {
	_, err := i.admin.Rename(ctx, actor, sourceName, targetName)
	return err
}

func requireCode(t *testing.T, expected repostate.VerdictCode, err error) {
	var rejection *repoadmin.RejectionError
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, expected, rejection.Verdict.Code, err)
}

func requireFirstCommit(t *testing.T, store objstore.Store, name reponame.Name) {
	maintenancetest.RequireIntact(t, store, name)
	state := startInstance(t, store).Sync(name)
	ref, _ := state.MustViewRefs().Get("refs/heads/main")
	require.Equal(t, repostate.Active, state.Status)
	require.Equal(t, firstCommit.ID, ref.ID)
}

func TestForkCopiesNothing(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
		cold := startInstance(t, store)
		require.NoError(t, forkSource(t.Context(), cold))
		stats := cold.Recorder.GetStats()
		require.LessOrEqual(t, stats.RoundTrips, 7, "two to sync, two to pin, and three to create")
		for _, request := range stats.Requests {
			require.NotContains(t, request.Key, ".pack")
		}
		requireFirstCommit(t, store, targetName)
	})
}

func TestPausedForkSurvivesCollectionOfItsPin(t *testing.T) {
	pauseAtEachRequest(t, forkSource, func(_ *testing.T, other instance) {
		other.RequireCollect(sourceName, purgePolicy)
	}, func(t *testing.T, store objstore.Store, other instance, err error) {
		require.NoError(t, err)
		_, err = other.admin.Delete(t.Context(), actor, sourceName)
		require.NoError(t, err)
		other.RequireCollect(sourceName, purgePolicy)
		requireFirstCommit(t, store, targetName)
	})
}

func TestPausedForkOfPurgedSourceIsWholeOrAbsent(t *testing.T) {
	pauseAtEachRequest(t, forkSource, func(t *testing.T, other instance) {
		_, err := other.admin.Delete(t.Context(), actor, sourceName)
		require.NoError(t, err)
		other.RequireCollect(sourceName, purgePolicy)
	}, func(t *testing.T, store objstore.Store, other instance, err error) {
		if err == nil {
			requireFirstCommit(t, store, targetName)
			return
		}
		requireCode(t, repostate.NotFound, err)
		require.False(t, other.Sync(targetName).Exists())
	})
}

func TestAnotherInstanceFinishesAPausedRename(t *testing.T) {
	pauseAtEachRequest(t, renameSource, func(t *testing.T, other instance) {
		require.NoError(t, renameSource(t.Context(), other))
		other.RequireCollect(sourceName, purgePolicy)
	}, func(t *testing.T, store objstore.Store, other instance, err error) {
		require.NoError(t, err)
		require.Equal(t, repostate.Redirected, other.Sync(sourceName).Status)
		requireFirstCommit(t, store, targetName)
	})
}

func TestRenameKeepsEveryAcceptedPush(t *testing.T) {
	var verdict repostate.Verdict
	second := maintenancetest.NewCommit("second", firstCommit)
	pauseAtEachRequest(t, renameSource, func(t *testing.T, other instance) {
		result, err := other.TryPush(t.Context(), sourceName, "topic", noCommit, second)
		require.NoError(t, err)
		verdict = result.Verdict
	}, func(t *testing.T, _ objstore.Store, other instance, err error) {
		require.NoError(t, err)
		require.Contains(t, []repostate.VerdictCode{repostate.Accepted, repostate.Renamed}, verdict.Code)
		require.Equal(t, verdict.IsAccepted(), other.HasObject(targetName, second.ID))
	})
}

func TestRenameToANameTakenMeanwhileUnfreezesTheSource(t *testing.T) {
	var isTaken bool
	pauseAtEachRequest(t, renameSource, func(t *testing.T, other instance) {
		_, err := other.admin.Create(t.Context(), actor, targetName, repoadmin.CreateOptions{})
		isTaken = err == nil
	}, func(t *testing.T, store objstore.Store, other instance, err error) {
		if !isTaken {
			require.NoError(t, err)
			return
		}
		requireCode(t, repostate.AlreadyExists, err)
		requireFirstCommit(t, store, sourceName)
		require.Empty(t, other.Sync(sourceName).Pins)
	})
}

func TestRenameSucceedsIfTheOldNameIsReusedAtOnce(t *testing.T) {
	pauseAtEachRequest(t, renameSource, func(t *testing.T, other instance) {
		_, _ = other.admin.Create(t.Context(), actor, sourceName, repoadmin.CreateOptions{}) // It fails before the redirect.
	}, func(t *testing.T, store objstore.Store, _ instance, err error) {
		require.NoError(t, err)
		requireFirstCommit(t, store, targetName)
	})
}

func TestSweepFindsADeletionWhoseUploadWasCollected(t *testing.T) {
	pauseAtEachRequest(t, func(ctx context.Context, paused instance) error {
		_, err := paused.admin.Delete(ctx, actor, sourceName)
		return err
	}, func(_ *testing.T, other instance) {
		other.RequireCollect(sourceName, purgePolicy)
	}, func(t *testing.T, store objstore.Store, other instance, err error) {
		require.NoError(t, err)
		_, err = other.CollectActive(t.Context(), maintenance.Policy{}, maintenance.Observer{})
		require.NoError(t, err)
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
	})
}

func TestRestoreIncludesPushesInTheSlotOfTheDeletion(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		state := other.Sync(sourceName)
		push := &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/late", New: firstCommit.ID}}}
		var proposals []repostate.Proposal
		for index, operation := range []repostate.Operation{{Push: push}, {Push: push}, {Delete: &repostate.Delete{}}} {
			operation.ValidatedAt = state.Slot
			window := repostate.UploadWindow{ID: repostate.UploadID{byte(index)}, Expiry: state.Slot + 1}
			proposals = append(proposals, repostate.Proposal{UploadWindow: window, Operation: &operation})
		}
		require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(sourceName, state.Slot+1), state.Decide(proposals, state.Stamp).Encode()))

		restored, err := other.admin.Restore(t.Context(), actor, sourceName, repoadmin.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, 2, restored.RefCount)
		other.RequireCollect(sourceName, purgePolicy)
		requireFirstCommit(t, store, sourceName)
	})
}

func TestRestoreCostDoesNotGrowWithTheLog(t *testing.T) {
	for _, slotCount := range []int{100, 1000} {
		runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
			for index := range slotCount {
				update := repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: firstCommit.ID}
				other.Submit(sourceName, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}})
			}
			_, err := other.admin.Delete(t.Context(), actor, sourceName)
			require.NoError(t, err)
			time.Sleep(time.Minute)
			other.RequireCollect(sourceName, maintenance.Policy{Exhaustive: true, Retention: time.Hour})

			cold, startedAt := startInstance(t, store), time.Now()
			restored, err := cold.admin.Restore(t.Context(), actor, sourceName, repoadmin.RestoreOptions{})
			require.NoError(t, err)
			stats := cold.Recorder.GetStats()
			t.Logf("%d slots: %d requests, %d round trips, %v", slotCount, len(stats.Requests), stats.RoundTrips, time.Since(startedAt))
			require.Equal(t, slotCount+1, restored.RefCount)
			assert.LessOrEqual(t, len(stats.Requests), 40)

			_, err = other.admin.Delete(t.Context(), actor, sourceName)
			require.NoError(t, err)
			time.Sleep(time.Minute)
			other.RequireCollect(sourceName, purgePolicy)
			assert.Len(t, maintenancetest.ListKeys(t, store, keys.GetCheckpointsPrefix(sourceName)), 1, "checkpoints after the retention period")
		})
	}
}

func TestRestorePastRetentionIsRefused(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		other.Push(sourceName, "main", firstCommit, maintenancetest.NewCommit("unrelated"))
		time.Sleep(time.Second)
		other.RequireCollect(sourceName, purgePolicy)
		_, err := other.admin.RestoreRef(t.Context(), actor, sourceName, repoadmin.RestoreRefOptions{Ref: "main", Slot: 1})
		requireCode(t, repostate.NotFound, err)

		_, err = other.admin.Delete(t.Context(), actor, sourceName)
		require.NoError(t, err)
		_, err = other.admin.Restore(t.Context(), actor, sourceName, repoadmin.RestoreOptions{Slot: 1})
		requireCode(t, repostate.NotFound, err)
		require.ErrorContains(t, err, "past its retention period")
	})
}

func TestListCostDoesNotGrowWithTheRepositoryCount(t *testing.T) {
	for _, nameFormat := range []string{"team/%04d", "%04d/app"} {
		var requestCounts []int
		for _, repositoryCount := range []int{50, 500} {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				writer := startInstance(t, store)
				for index := range repositoryCount {
					_, err := writer.admin.Create(t.Context(), actor, reponame.Name(fmt.Sprintf(nameFormat, index)), repoadmin.CreateOptions{})
					require.NoError(t, err)
				}
				cold := startInstance(t, store)
				query := repoadmin.ListQuery{Prefixes: []string{""}, After: reponame.Name(fmt.Sprintf(nameFormat, 9)), Limit: 10}
				page, err := cold.admin.List(t.Context(), query)
				require.NoError(t, err)
				require.Len(t, page.Repositories, 10)
				assert.EqualValues(t, fmt.Sprintf(nameFormat, 10), page.Repositories[0].Name)
				assert.EqualValues(t, fmt.Sprintf(nameFormat, 19), page.Next)
				requestCounts = append(requestCounts, len(cold.Recorder.GetStats().Requests))
			})
		}
		require.Equal(t, requestCounts[0], requestCounts[1], nameFormat)
	}
}
