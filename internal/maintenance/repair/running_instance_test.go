package repair_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const lostBranch = "lost"

var lostCommit = maintenancetest.NewCommit(lostBranch)

func (f *fixture) deleteCheckpoints() {
	checkpointKeys := maintenancetest.ListKeys(f.t, f.store, keys.GetCheckpointsPrefix(project))
	require.NoError(f.t, f.store.Delete(f.t.Context(), append(checkpointKeys, keys.GetLatestKey(project))...))
}

// planBranchLoss returns a repair without lostBranch, which the state of the fixture's instance has.
func (f *fixture) planBranchLoss() *repair.Plan {
	f.pushCommits(1)
	lost := f.Push(project, lostBranch, maintenancetest.Commit{}, lostCommit)
	f.pushCommits(20)
	f.loseSlots(lost.Slot)
	require.NoError(f.t, f.store.Delete(f.t.Context(), lost.UploadKey))
	f.deleteCheckpoints()
	plan, err := f.planRepair()
	require.NoError(f.t, err)
	require.Equal(f.t, []uint64{lost.Slot}, plan.UnexplainedSlots)
	return plan
}

func (f *fixture) updateLostBranch() (repolog.Result, error) {
	return f.TryPush(f.t.Context(), project, lostBranch, lostCommit, maintenancetest.NewCommit("next"))
}

func (f *fixture) readColdState() *repostate.State {
	return maintenancetest.StartInstance(f.t, f.store).Sync(project)
}

func TestRunningInstanceDecidesOnTheRepairedState(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		plan := f.planBranchLoss()
		require.Equal(t, 2, f.Sync(project).Refs.Len())
		require.NoError(t, plan.Execute(t.Context()))
		result, err := f.updateLostBranch()
		require.NoError(t, err)
		assert.Equal(t, repostate.Stale, result.Verdict.Code)
		f.pushCommits(10)
		assert.Equal(t, 1, f.Sync(project).Refs.Len())
		maintenancetest.RequireIntact(t, f.store, project)
	})
}

func TestRepairAgreesWithAPushThatFollowsItsPlan(t *testing.T) {
	runOnFixture(t, "independent", func(t *testing.T, f *fixture) {
		plan := f.planBranchLoss()
		f.pushCommits(10)
		require.NoError(t, plan.Execute(t.Context()))
		assert.Equal(t, f.commits[len(f.commits)-1].ID, f.readColdState().GetHeadID())
		maintenancetest.RequireIntact(t, f.store, project)
	})
	runOnFixture(t, "contradicting", func(t *testing.T, f *fixture) {
		plan := f.planBranchLoss()
		result, err := f.updateLostBranch()
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted())
		require.ErrorIs(t, plan.Execute(t.Context()), repair.ErrPlanOutdated)
	})
}

func TestCheckpointInFlightDuringARepairIsNotServed(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		plan := f.planBranchLoss()
		write := f.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindPut })
		go f.Open(project).Log.Settle(t.Context()) //nolint:errcheck // Only its writes matter.
		time.Sleep(time.Second)
		require.NoError(t, plan.Execute(t.Context()))
		f.deleteCheckpoints()
		write.Resume()
		time.Sleep(time.Second)
		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.GetCheckpointsPrefix(project)))
		assert.Equal(t, 1, f.readColdState().Refs.Len())
		maintenancetest.RequireIntact(t, f.store, project)
	})
}

func TestReaderBeforeTheDamageFindsTheResetWithoutACheckpoint(t *testing.T) {
	for _, isAbsent := range []bool{true, false} {
		runOnFixture(t, fmt.Sprint("absent ", isAbsent), func(t *testing.T, f *fixture) {
			f.pushCommits(1)
			behind := maintenancetest.StartInstance(t, f.store)
			behind.Sync(project)
			f.pushCommits(4)
			if f.loseSlots(3); !isAbsent {
				require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(project, 3), []byte("damaged")))
			}
			f.requireRepaired(1)
			f.Instance = maintenancetest.StartInstance(t, f.store)
			f.pushCommits(1)
			f.deleteCheckpoints()
			assert.Equal(t, f.commits[6].ID, behind.Sync(project).GetHeadID())
			assert.Equal(t, f.commits[6].ID, f.readColdState().GetHeadID())
		})
	}
}

func TestHistoryHasTheRebuiltSlotsOfEveryRepair(t *testing.T) {
	runOnFixture(t, "slots 4 and 2", func(t *testing.T, f *fixture) {
		f.pushCommits(7)
		for _, slot := range []uint64{4, 2} {
			f.loseSlots(slot)
			f.requireRepaired(1)
		}
		f.requireRepaired(0)
		cold := maintenancetest.StartInstance(t, f.store)
		require.Equal(t, []uint64{2, 4}, cold.Sync(project).LastReset.SupersededSlots)
		for slot := uint64(1); slot <= 7; slot++ {
			state, err := cold.Open(project).Log.History.LoadStateAt(t.Context(), slot)
			require.NoError(t, err)
			assert.Equal(t, f.commits[slot].ID, state.GetHeadID())
		}
	})
}

func TestRepairThatCrashesBeforeItsResetLeavesDamageAndCanBeRepeated(t *testing.T) {
	runOnFixture(t, "slot 3", func(t *testing.T, f *fixture) {
		f.pushCommits(5)
		f.loseSlots(3)
		crashing := *f
		crashing.store = objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(project, 6) {
				return objstore.Response{}, assert.AnError
			}
			return send(ctx)
		})
		plan, err := crashing.planRepair()
		require.NoError(t, err)
		require.ErrorIs(t, plan.Execute(t.Context()), assert.AnError)
		_, err = maintenancetest.StartInstance(t, f.store).Open(project).Log.ReadState(t.Context(), repolog.Fresh)
		require.ErrorIs(t, err, logstore.ErrPlaceholder)
		f.requireRepaired(1)
	})
}

func TestUnprovenRepairSurvivesACollectorWithTheLostState(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		require.NoError(t, f.planBranchLoss().Execute(t.Context()))
		require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[1])) // The lost slot may have replaced this pack.
		maintenancetest.RequireIntact(t, f.store, project)
	})
}

func TestCopiedPackStaysPinnedForAFork(t *testing.T) {
	runOnFixture(t, "fork before the gap", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		f.Fork(project, "team/fork")
		require.NoError(t, f.planBranchLoss().Execute(t.Context()))
		state := f.readColdState()
		assert.NotEqual(t, f.uploadKeys[1], state.Packs[0].Key)
		assert.True(t, repostate.NewKeySet(state.ListLiveAndPinnedPacks())[f.uploadKeys[1]])
		maintenancetest.RequireIntact(t, f.store, "team/fork")
	})
}

func TestRepairUnderLoadFailsAndLosesNoPush(t *testing.T) { repairUnderLoad(t, 0) }

// The write of a Reset with very many refs takes longer than many slots of pushes.
func TestSlowResetWinsItsSlotUnderLoad(t *testing.T) { repairUnderLoad(t, 1500*time.Millisecond) }

func repairUnderLoad(t *testing.T, resetDelay time.Duration) {
	const instanceCount, latency = 8, 20 * time.Millisecond
	runOnFixture(t, "slot 3", func(t *testing.T, f *fixture) {
		f.pushCommits(20)
		f.loseSlots(3)
		f.store = objstore.Intercept(f.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(latency / 2)
			defer time.Sleep(latency / 2)
			return send(ctx)
		})
		var pushers sync.WaitGroup
		var pushCount atomic.Int64
		load, stopLoad := context.WithTimeout(t.Context(), time.Minute)
		defer stopLoad()
		for range instanceCount {
			instance := maintenancetest.StartInstance(t, f.store)
			pushers.Go(func() {
				for load.Err() == nil {
					branch := fmt.Sprint("branch-", pushCount.Add(1))
					result, err := instance.TryPush(t.Context(), project, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
					if err == nil && result.Verdict.Code == repostate.Revalidate {
						result, err = instance.TryPush(t.Context(), project, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
					}
					assert.NoError(t, err)
					assert.True(t, result.Verdict.IsAccepted(), result.Verdict)
				}
			})
		}
		time.Sleep(time.Second)
		operator := *f
		operator.store = objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindCreate {
				time.Sleep(resetDelay)
			}
			return send(ctx)
		})
		plan, err := operator.planRepair()
		require.NoError(t, err)
		startedAt := time.Now()
		require.NoError(t, plan.Execute(t.Context()))
		assert.Less(t, time.Since(startedAt), 20*time.Second)
		time.Sleep(time.Second)
		stopLoad()
		pushers.Wait()
		assert.EqualValues(t, 1+pushCount.Load(), f.readColdState().Refs.Len())
		maintenancetest.RequireIntact(t, f.store, project)
	})
}

func TestInstanceRecoversFromTheLossOfSlotsThatItHasOnlyListed(t *testing.T) {
	runOnFixture(t, "slots 3 and 4", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		var losesSlots atomic.Bool
		behind := maintenancetest.StartInstance(t, objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet {
				time.Sleep(time.Millisecond)
			}
			response, err := send(ctx)
			if request.Kind == objstore.KindList && losesSlots.Swap(false) {
				f.loseSlots(3, 4)
				assert.NoError(t, f.store.Delete(ctx, keys.GetLatestKey(project), keys.GetTailKey(project)))
			}
			return response, err
		}))
		behind.Sync(project)
		f.pushCommits(2)
		f.Stop()
		time.Sleep(time.Minute)
		losesSlots.Store(true)
		for _, expected := range []error{objstore.ErrUnavailable, nil} {
			_, err := behind.Open(project).Log.ReadState(t.Context(), repolog.Fresh)
			require.ErrorIs(t, err, expected)
		}
	})
}
