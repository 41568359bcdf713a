package repair_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const forkName reponame.Name = "other/fork"

// zeroGracePolicy repacks a repository, and deletes the replaced packs at once.
var zeroGracePolicy = maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}

// forkWithoutPinUpload creates forkName, deletes the upload of its pin, and returns the slot of the pin.
func (f *fixture) forkWithoutPinUpload() uint64 {
	f.Fork(project, forkName)
	for _, key := range maintenancetest.ListKeys(f.t, f.store, keys.GetUploadsPrefix(project, 0)) {
		if upload, _ := keys.ParseUploadKey(key); !upload.HasPack {
			require.NoError(f.t, f.store.Delete(f.t.Context(), key))
		}
	}
	return f.Sync(project).Slot
}

func (f *fixture) requireIntactAfterCollection() {
	for _, name := range []reponame.Name{project, forkName, project} {
		maintenancetest.StartInstance(f.t, f.store).RequireCollect(name, zeroGracePolicy)
	}
	maintenancetest.RequireIntact(f.t, f.store, project)
	maintenancetest.RequireIntact(f.t, f.store, forkName)
}

func (f *fixture) executeRepair(store objstore.Store, name reponame.Name) error {
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	plan, err := repair.NewPlan(f.t.Context(), store, logs, name, nil)
	if err != nil {
		return err
	}
	return plan.Execute(f.t.Context())
}

func TestForcedRepairProtectsAForkWhosePinIsLost(t *testing.T) {
	for _, laterCount := range []int{0, 1} {
		for _, hasForkUploads := range []bool{false, true} {
			runOnFixture(t, fmt.Sprint(laterCount, hasForkUploads), func(t *testing.T, f *fixture) {
				f.pushCommits(2)
				pinSlot := f.forkWithoutPinUpload()
				f.pushCommits(laterCount)
				f.Stop()
				require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(project, pinSlot), objstore.NewBody(nil)))
				if !hasForkUploads {
					require.NoError(t, f.store.Delete(t.Context(), maintenancetest.ListKeys(t, f.store, keys.GetUploadsPrefix(forkName, 0))...))
				}
				require.NoError(t, f.executeRepair(f.store, project))
				f.requireIntactAfterCollection()
			})
		}
	}
}

// The upload of an abandoned push explains the newest slot, so nothing shows that it held a pin.
func TestRepairOfTheNewestSlotProtectsAForkWhosePinIsLost(t *testing.T) {
	runOnFixture(t, "unambiguous", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		f.abandonPush("topic", maintenancetest.Commit{})
		pinSlot := f.forkWithoutPinUpload()
		f.Stop()
		require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(project, pinSlot), objstore.NewBody(nil)))
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.False(t, plan.IsAmbiguous())
		require.NoError(t, plan.Execute(t.Context()))
		f.requireIntactAfterCollection()
	})
}

func TestDiscardProtectsTheForkOfADiscardedPin(t *testing.T) {
	runOnFixture(t, "pin in slot 5", func(_ *testing.T, f *fixture) {
		f.replaceHistory(func() {
			f.pushCommits(2)
			f.Fork(project, forkName)
		}, "main")
		f.discardHistory("slots 4 through 5")
		f.requireIntactAfterCollection()
	})
}

func TestCollectionWaitsForTheForkSearchOfAnInterruptedRepair(t *testing.T) {
	runOnFixture(t, "listing fails", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		pinSlot := f.forkWithoutPinUpload()
		f.pushCommits(1)
		f.Stop()
		f.loseSlots(pinSlot)
		crashErr := errors.New("the process has crashed")
		require.ErrorIs(t, f.executeRepair(objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && request.Key == keys.LogRoot {
				return objstore.Response{}, crashErr
			}
			return send(ctx)
		}), project), crashErr)

		_, err := maintenancetest.StartInstance(t, f.store).TryCollect(t.Context(), project, zeroGracePolicy)
		require.ErrorContains(t, err, "packlog repair team/project")
		require.NoError(t, f.executeRepair(f.store, project))
		f.requireIntactAfterCollection()
	})
}

func TestRepairOfASourceKeepsThePacksOfAForkWithADamagedLog(t *testing.T) {
	runOnFixture(t, "fork is repaired later", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		pinSlot := f.forkWithoutPinUpload()
		f.pushCommits(1)
		f.Stop()
		f.loseSlots(pinSlot)
		require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(forkName, 1), objstore.NewBody(nil)))
		for _, key := range maintenancetest.ListKeys(t, f.store, keys.LogRoot+string(forkName)) {
			if !strings.Contains(key, "/slots/") {
				require.NoError(t, f.store.Delete(t.Context(), key))
			}
		}
		require.NoError(t, f.executeRepair(f.store, project))

		_, err := maintenancetest.StartInstance(t, f.store).TryCollect(t.Context(), project, zeroGracePolicy)
		require.ErrorContains(t, err, string(forkName))
		require.NoError(t, f.executeRepair(f.store, forkName))
		f.requireIntactAfterCollection()
	})
}

// Release 0.4.0 left this state after a repair, and a lost newest slot leaves it without one.
func TestRepairOfAForkReplacesItsMissingPin(t *testing.T) {
	runOnFixture(t, "no gap", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		pinSlot := f.forkWithoutPinUpload()
		f.Stop()
		f.loseSlots(pinSlot)
		time.Sleep(time.Minute)
		report, err := maintenancetest.StartInstance(t, f.store).Verify(forkName)
		require.NoError(t, err)
		assert.Len(t, report.Problems, 1)

		require.NoError(t, f.executeRepair(f.store, forkName))

		f.requireIntactAfterCollection()
	})
}

func TestUnreadableLogOfAnotherNameDoesNotFailTheForkSearch(t *testing.T) {
	runOnFixture(t, "server errors", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		f.Push("other/unrelated", "main", maintenancetest.Commit{}, f.commits[1])
		pinSlot := f.forkWithoutPinUpload()
		f.pushCommits(1)
		f.loseSlots(pinSlot)
		intact := f.failReads(objstore.ErrServerFailure, func(key string) bool { return strings.Contains(key, "other/unrelated") })
		require.NoError(t, f.executeRepair(f.store, project))
		f.store = intact
		f.requireIntactAfterCollection()
	})
}
