package repair_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// failReads makes the reads of the keys that isFailing selects fail with failure, and returns the former store.
func (f *fixture) failReads(failure error, isFailing func(key string) bool) objstore.Store {
	intact := f.store
	f.Stop()
	f.store = new(objstore.Retrier).Wrap(objstore.Intercept(intact, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err == nil && request.Kind == objstore.KindGet && isFailing(request.Key) {
			return objstore.Response{}, failure
		}
		return response, err
	}))
	return intact
}

func TestRepairRebuildsAnUnreadableSlotOnlyAsAnAmbiguousPlan(t *testing.T) {
	for _, slot := range []uint64{1, 2, 3} {
		runOnFixture(t, fmt.Sprint(slot), func(t *testing.T, f *fixture) {
			f.pushCommits(3)
			intact := f.failReads(objstore.ErrServerFailure, func(key string) bool { return key == keys.GetSlotKey(project, slot) })
			plan, err := f.planRepair()
			require.NoError(t, err)
			assert.Equal(t, []uint64{slot}, plan.UnreadableSlots)
			assert.True(t, plan.IsAmbiguous())
			require.NoError(t, plan.Execute(t.Context()))
			maintenancetest.RequireIntact(t, intact, project)
			assert.Equal(t, f.commits[3].ID, maintenancetest.StartInstance(t, intact).Sync(project).GetHeadID())
		})
	}
}

// The repair command calls RebuildRefFiles before NewPlan, so an error would prevent the repair of the slot.
func TestRebuildRefFilesDoesNotFailForAnUnreadableSlot(t *testing.T) {
	for _, slot := range []uint64{1, 2, 3} {
		runOnFixture(t, fmt.Sprint(slot), func(t *testing.T, f *fixture) {
			f.pushCommits(3)
			f.failReads(objstore.ErrServerFailure, func(key string) bool { return key == keys.GetSlotKey(project, slot) })
			rebuiltKeys, err := repair.RebuildRefFiles(t.Context(), f.store, maintenancetest.StartInstance(t, f.store).Node.Logs, project, false)
			require.NoError(t, err)
			assert.Empty(t, rebuiltKeys)
		})
	}
}

func TestRepairKeepsAnUnreadableSlotThatTheStoreHealedMeanwhile(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		failingKey := keys.GetSlotKey(project, 2)
		f.failReads(objstore.ErrServerFailure, func(key string) bool { return key == failingKey })
		plan, err := f.planRepair()
		require.NoError(t, err)
		synctest.Wait()
		failingKey = ""
		require.ErrorIs(t, plan.Execute(t.Context()), objstore.ErrExists)
	})
}

func TestRepairNamesAnUnreadableUpload(t *testing.T) {
	// The manifest with the long name does not fit in its key.
	for _, branch := range []string{"topic", strings.Repeat("directory/", 80) + "topic"} {
		for _, failure := range []error{objstore.ErrServerFailure, fmt.Errorf("%w: %w", objstore.ErrTransient, io.ErrUnexpectedEOF)} {
			runOnFixture(t, fmt.Sprint(len(branch), failure), func(t *testing.T, f *fixture) {
				f.pushCommits(1)
				uploadKey := f.Push(project, branch, maintenancetest.Commit{}, maintenancetest.NewCommit("topic")).UploadKey
				f.pushCommits(1)
				f.failReads(failure, func(key string) bool { return key == uploadKey })
				f.loseSlots(2)
				_, err := f.planRepair()
				require.ErrorIs(t, err, repostate.ErrDamaged)
				require.ErrorContains(t, err, uploadKey)
				require.NoError(t, f.store.Delete(t.Context(), uploadKey))
				f.requireRepaired(1)
			})
		}
	}
}

func TestRepairNamesAnUploadOfWhichOnlyARangeIsUnreadable(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		var readCount atomic.Int32 // The plan reads the manifest and the first byte.
		f.failReads(objstore.ErrServerFailure, func(key string) bool { return key == f.uploadKeys[2] && readCount.Add(1) > 2 })
		f.loseSlots(2)
		err := f.checkPlanClosure()
		require.ErrorIs(t, err, repostate.ErrDamaged)
		require.ErrorContains(t, err, f.uploadKeys[2])
	})
}

func TestRepairTakesNoOutageForDamage(t *testing.T) {
	runOnFixture(t, "all reads", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		f.failReads(objstore.ErrServerFailure, func(key string) bool { return !keys.IsLatestKey(key) })
		_, err := f.planRepair()
		require.ErrorIs(t, err, objstore.ErrUnavailable)
	})
}
