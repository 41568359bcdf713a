package repair_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// forceRepair accepts ambiguous verdicts, as --force does.
func (f *fixture) forceRepair() {
	plan, err := f.planRepair()
	require.NoError(f.t, err)
	require.NoError(f.t, plan.Execute(f.t.Context()))
	maintenancetest.RequireIntact(f.t, f.store, project)
	assert.Equal(f.t, f.commits[len(f.commits)-1].ID, f.readColdState().GetHeadID())
}

func TestRepairCanBeRepeatedAfterACrashAtEachWrite(t *testing.T) {
	for crashIndex, hasCrashed := int64(1), true; hasCrashed; crashIndex++ {
		hasCrashed = false
		runOnFixture(t, fmt.Sprint("write ", crashIndex), func(t *testing.T, f *fixture) {
			var writeCount atomic.Int64
			f.planBranchLoss()
			crashing := *f
			crashing.store = objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind != objstore.KindGet && request.Kind != objstore.KindList && writeCount.Add(1) >= crashIndex {
					return objstore.Response{}, assert.AnError
				}
				return send(ctx)
			})
			plan, err := crashing.planRepair()
			require.NoError(t, err)
			hasCrashed = plan.Execute(t.Context()) != nil
			f.forceRepair()
			head := f.readColdState().GetPosition()
			assert.Contains(t, maintenancetest.ListKeys(t, f.store, keys.HeadsRoot), keys.GetHeadKey(project, head.Slot, [4]byte(head.Hash[:])))
		})
	}
}

func TestRepairRebuildsALostReset(t *testing.T) {
	for name, repairFirstLoss := range map[string]func(*fixture){
		"proven":       func(f *fixture) { f.pushCommits(5); f.loseSlots(3); f.forceRepair() },
		"copied packs": func(f *fixture) { f.planBranchLoss(); f.forceRepair() },
	} {
		for _, laterCount := range []int{0, 2, 20} {
			for _, hasCheckpoints := range []bool{true, false} {
				runOnFixture(t, fmt.Sprint(name, ", ", laterCount, " later slots, checkpoints ", hasCheckpoints), func(t *testing.T, f *fixture) {
					repairFirstLoss(f)
					f.pushCommits(laterCount)
					expected := f.readColdState()
					f.Stop()
					if f.loseSlots(expected.LastReset.Slot); !hasCheckpoints {
						f.deleteCheckpoints()
					}
					f.forceRepair()
					repaired := f.readColdState()
					assert.Equal(t, describeRefsAndSettings(expected), describeRefsAndSettings(repaired))
					assert.True(t, slices.Contains(repaired.LastReset.SupersededSlots, expected.LastReset.SupersededSlots[0]))
				})
			}
		}
	}
}

// slotDamages holds the ways in which a store can lose slots.
var slotDamages = map[string]func(*fixture, ...uint64){
	"lost": (*fixture).loseSlots,
	"corrupt": func(f *fixture, slots ...uint64) {
		for _, slot := range slots {
			require.NoError(f.t, f.store.Put(f.t.Context(), keys.GetSlotKey(project, slot), objstore.NewBody([]byte("damaged"))))
		}
	},
}

// Only the copy of the second Reset has the slot that the first one rebuilt, since its upload is gone.
func TestRepairUsesTheCopyOfAResetWhoseSuccessorsAreDamagedToo(t *testing.T) {
	for kind, damageSlots := range slotDamages {
		for successorCount := range uint64(4) {
			for _, evidence := range []string{"slots and checkpoints", "slots", "checkpoints"} {
				runOnFixture(t, fmt.Sprintf("%s with %d successors, later %s", kind, successorCount, evidence), func(t *testing.T, f *fixture) {
					f.pushCommits(5)
					damageSlots(f, 3)
					f.forceRepair()
					time.Sleep(24 * time.Hour)
					f.RequireCollect(project, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
					f.pushCommits(3)
					damageSlots(f, f.Sync(project).Slot-1)
					f.forceRepair()
					resetSlot := f.readColdState().LastReset.Slot
					if f.pushCommits(max(int(successorCount), 1)); evidence != "checkpoints" {
						f.pushCommits(2)
					}
					require.NoError(t, f.Open(project).Log.Settle(t.Context()))
					expected := f.readColdState()
					f.Stop()
					require.NoError(t, f.store.Delete(t.Context(), keys.GetTailKey(project), keys.Checkpoint{Slot: resetSlot}.GetKey(project)))
					if evidence == "slots" {
						f.deleteCheckpoints()
					}
					for slot := resetSlot; slot <= resetSlot+successorCount; slot++ {
						damageSlots(f, slot)
					}

					plan, err := f.planRepair()
					require.NoError(t, err)
					require.False(t, plan.IsAmbiguous())
					require.NoError(t, plan.Execute(t.Context()))

					maintenancetest.RequireIntact(t, f.store, project)
					cold := maintenancetest.StartInstance(t, f.store)
					assert.Equal(t, describeRefsAndSettings(expected), describeRefsAndSettings(cold.Sync(project)))
					state, err := cold.Open(project).Log.History.LoadStateAt(t.Context(), 3)
					require.NoError(t, err)
					assert.Equal(t, f.commits[3].ID, state.GetHeadID())
				})
			}
		}
	}
}

func TestRepairIgnoresTheCopyOfAResetWhoseSlotWasUsedAgain(t *testing.T) {
	for laterCount := range 3 {
		runOnFixture(t, fmt.Sprint(laterCount, " later slots"), func(t *testing.T, f *fixture) {
			f.pushCommits(3)
			reset := (&repostate.Reset{State: f.Sync(project).NewCheckpoint(0)}).NewRecord("repair", repostate.Stamp{WriterID: 1})
			require.NoError(t, f.store.Create(t.Context(), keys.GetDerivedKey(project, keys.ResetCopy, "4"), reset.Encode()))
			f.pushCommits(2 + laterCount)
			f.Stop()
			require.NoError(t, f.store.Delete(t.Context(), keys.GetTailKey(project)))
			slotDamages["corrupt"](f, 4, 5)

			assert.Len(t, f.requireRepaired(2).Packs, 5+laterCount)
		})
	}
}

func TestPushWhoseUploadARebuiltSlotDecidesEnds(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		paused, pushErr := maintenancetest.StartInstance(t, f.store), make(chan error)
		write := paused.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		go func() {
			_, err := paused.TryPush(t.Context(), project, "topic", maintenancetest.Commit{}, lostCommit)
			pushErr <- err
		}()
		time.Sleep(time.Second)
		state := f.readColdState()
		proposals, err := f.Open(project).Log.Writer.ReadProposals(t.Context(), state, 2)
		require.NoError(t, err)
		stored, rebuilt := state.Decide(nil, repostate.Stamp{WriterID: 1}), state.Decide(proposals, repostate.Stamp{})
		reset := &repostate.Reset{State: state.Apply(rebuilt).NewCheckpoint(0), Substitutes: []repostate.Substitute{{Slot: 2, Frame: rebuilt.Encode()}}}
		for _, record := range []*repostate.SlotRecord{stored, reset.NewRecord("repair", repostate.Stamp{WriterID: 2})} {
			require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(project, record.Slot), record.Encode()))
		}
		write.Resume()
		require.ErrorIs(t, <-pushErr, repolog.ErrOutcomeUnknown)
	})
}

func TestRepairDeletesALatestCheckpointWhoseSlotAndRefTableAreLost(t *testing.T) {
	runOnFixture(t, "slot 3", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		checkpoint := f.Sync(project).NewCheckpoint(0)
		checkpoint.DetachRefs()
		f.Stop()
		require.NoError(t, f.store.Put(t.Context(), keys.GetLatestKey(project), objstore.NewBody(checkpoint.Encode())))
		f.loseSlots(3)
		f.commits = f.commits[:3]
		f.forceRepair()
	})
}

func TestColdPushIgnoresATailFromBeforeTheReset(t *testing.T) {
	runOnFixture(t, "without the latest checkpoint", func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		f.storeTail(4)
		tail, err := f.store.Get(t.Context(), keys.GetTailKey(project), objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, f.store.Delete(t.Context(), keys.GetTailKey(project)))
		f.loseSlots(3)
		f.requireRepaired(1)
		require.NoError(t, f.store.Put(t.Context(), keys.GetTailKey(project), objstore.NewBody(tail)))
		require.NoError(t, f.store.Delete(t.Context(), keys.GetLatestKey(project)))

		f.Instance = maintenancetest.StartInstance(t, objstore.Intercept(f.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(50 * time.Millisecond)
			return send(ctx)
		}))
		f.pushCommits(2)
		maintenancetest.RequireIntact(t, f.store, project)
	})
}
