package repair_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// runForcedRepair is `packlog repair --force`.
func (f *fixture) runForcedRepair(ctx context.Context, instance *maintenancetest.Instance) error {
	plan, err := repair.NewPlan(ctx, instance.Node.Store, instance.Node.Logs, project, nil)
	if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost {
		plan = lost.Plan
	} else if err != nil {
		return err
	}
	return plan.Execute(ctx)
}

func (f *fixture) startInstance() *maintenancetest.Instance {
	return maintenancetest.StartInstance(f.t, f.store)
}

func (f *fixture) listRefValues() (values []string) {
	for ref := range f.startInstance().Sync(project).MustViewRefs().All() {
		values = append(values, fmt.Sprint(ref.Name, " ", ref.ID))
	}
	return values
}

func (f *fixture) deleteAndRestore() {
	_, err := f.Node.Admin.Delete(f.t.Context(), "admin", project)
	require.NoError(f.t, err)
	_, err = f.startInstance().Node.Admin.Restore(f.t.Context(), "admin", project, repoadmin.RestoreOptions{})
	require.NoError(f.t, err)
}

// requireMaintainable requires expectedRefs after each operation that reads old slots.
func (f *fixture) requireMaintainable(expectedRefs []string) {
	require.Equal(f.t, expectedRefs, f.listRefValues())
	maintenancetest.RequireIntact(f.t, f.store, project)
	f.Instance = f.startInstance()
	f.RequireCollect(project, maintenance.Policy{Retention: time.Hour})
	f.deleteAndRestore()
	restored := f.Sync(project)
	incarnations, err := f.Open(project).NameHistory.LoadIncarnations(f.t.Context(), restored)
	require.NoError(f.t, err)
	require.Equal(f.t, restored.FirstSlot, incarnations[0].CreatedSlot)
	expected := repository.Incarnation{RepositoryID: 1, CreatedSlot: restored.Slot, CreatedSequence: restored.Sequence, CreatedAt: incarnations[0].CreatedAt}
	require.Equal(f.t, expected, incarnations[len(incarnations)-1])
	f.RequireCollect(project, maintenance.Policy{})
	maintenancetest.RequireIntact(f.t, f.store, project)
	require.Equal(f.t, expectedRefs, f.listRefValues())
}

// writeVariedHistory commits most kinds of operations, and collects their uploads.
func (f *fixture) writeVariedHistory() {
	side := maintenancetest.NewCommit("side")
	f.pushCommits(2)
	f.deleteAndRestore()
	f.Sync(project)
	f.Push(project, "side", maintenancetest.Commit{}, side)
	f.Fork(project, "team/fork")
	f.Push(project, "side", side, maintenancetest.Commit{})
	f.RequireCollect(project, maintenance.Policy{})
	f.Push(project, "side", maintenancetest.Commit{}, side)
	f.Submit(project, repostate.Operation{Configure: &repostate.Configure{Protect: []string{"refs/heads/main"}}})
	f.pushCommits(2)
	f.RequireCollect(project, maintenance.Policy{})
	require.NoError(f.t, f.store.Delete(f.t.Context(), keys.GetTailKey(project)))
}

func TestForcedRepairToleratesTheLossOfEachSlotAndThenOfItsNeighbors(t *testing.T) {
	for slot, headSlot := uint64(1), uint64(1); slot <= headSlot; slot++ {
		runOnFixture(t, fmt.Sprint(slot), func(t *testing.T, f *fixture) {
			f.writeVariedHistory()
			headSlot = f.Sync(project).Slot
			expectedRefs, createdSlot := f.listRefValues(), f.Sync(project).CreatedSlot
			for _, lostSlot := range []uint64{slot, slot + 1, max(slot-1, 1)} {
				f.loseSlots(lostSlot)
				err := f.runForcedRepair(t.Context(), f.startInstance())
				require.Equal(t, expectedRefs, f.listRefValues())
				if lostSlot <= createdSlot && errors.Is(err, repair.ErrUnrepairable) {
					return
				}
				require.NoError(t, err, "slot %d", lostSlot)
				maintenancetest.RequireIntact(t, f.store, project)
			}
			f.requireMaintainable(expectedRefs)
			maintenancetest.RequireIntact(t, f.store, "team/fork")
		})
	}
}

func TestForcedRepairCanCrashOrPauseAtEveryRequest(t *testing.T) {
	for _, event := range []string{"crash", "push", "deletion"} {
		for requestCount, isFinished := 0, false; !isFinished; requestCount++ {
			runOnFixture(t, fmt.Sprint(event, requestCount), func(t *testing.T, f *fixture) {
				f.pushCommits(3)
				f.RequireCollect(project, maintenance.Policy{})
				expectedRefs := f.listRefValues()
				f.loseSlots(2)
				ctx, crash := context.WithCancel(t.Context())
				defer crash()
				repairer, done := f.startInstance(), make(chan error, 1)
				pause := repairer.PauseAfterRequests(requestCount)
				go func() { done <- f.runForcedRepair(ctx, repairer) }()
				select {
				case err := <-done:
					isFinished = true
					require.NoError(t, err)
					return
				case <-pause.Reached:
				}
				switch event {
				case "crash":
					crash()
				case "push":
					f.pushCommits(8)
					f.RequireCollect(project, maintenance.Policy{})
					expectedRefs = f.listRefValues()
				case "deletion":
					f.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
				}
				pause.Resume()
				t.Log("result of the interrupted repair:", <-done)
				if event == "deletion" {
					_, err := f.startInstance().Node.Admin.Restore(t.Context(), "admin", project, repoadmin.RestoreOptions{})
					require.NoError(t, err)
					require.Equal(t, expectedRefs, f.listRefValues())
					return
				}
				require.NoError(t, f.runForcedRepair(t.Context(), f.startInstance()))
				f.requireMaintainable(expectedRefs)
			})
		}
	}
}

func TestLostSlotViolatesAPreconditionThatPrecedesIt(t *testing.T) {
	runOnFixture(t, "setting", func(t *testing.T, f *fixture) {
		patterns := []string{"refs/heads/main"}
		f.pushCommits(2)
		lostSlot := f.Submit(project, repostate.Operation{Configure: &repostate.Configure{Protect: patterns}}).Slot
		f.pushCommits(20)
		f.RequireCollect(project, maintenance.Policy{})
		f.loseSlots(lostSlot)
		require.NoError(t, f.requireLostHistory().Execute(t.Context()))
		for _, observedSlot := range []uint64{lostSlot - 1, lostSlot} {
			write := f.startInstance().Open(project).Committer.StartWrite(t.Context(), commit.Request{Precondition: commit.AtSlot(observedSlot)})
			result, err := write.CommitOperation(t.Context(), repostate.Operation{Configure: &repostate.Configure{Unprotect: patterns}})
			require.NoError(t, err)
			require.Equal(t, observedSlot == lostSlot, result.Verdict.IsAccepted(), result.Verdict.Message)
		}
	})
}
