package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// failReadsOfKey returns a store that answers each read of key with a server error, as MinIO does for a corrupt object.
func failReadsOfKey(store objstore.Store, key string) objstore.Store {
	return new(objstore.Retrier).Wrap(objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindGet && request.Key == key {
			return objstore.Response{}, objstore.ErrServerFailure
		}
		return send(ctx)
	}))
}

// tryRepair repairs a log in a cold instance, and accepts an ambiguous plan.
func (f *fixture) tryRepair(name reponame.Name) error {
	instance := maintenancetest.StartInstance(f.t, f.source)
	defer instance.Stop()
	plan, err := repair.NewPlan(f.t.Context(), instance.Node.Store, instance.Node.Logs, name, nil)
	if err != nil {
		return err
	}
	return plan.Execute(f.t.Context())
}

func TestSlotThatStaysUnreadableAfterItsRepairDoesNotStopTheBackup(t *testing.T) {
	for name, slot := range map[string]uint64{"last captured slot": 2, "new slot": 3} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.pushBranch(project, "second")
				f.createSnapshot()
				f.pushBranch(project, "third")
				f.pushBranch(project, "fourth")
				damaged := newFixture(t, failReadsOfKey(f.newColdCopy().source, keys.GetSlotKey(project, slot)), f.backup)
				require.Equal(t, []reponame.Name{project}, listProblemNames(damaged.createDamagedSnapshot().Problems))
				require.NoError(t, damaged.tryRepair(project))
				damaged.pushBranch(project, "repaired")

				damaged.createSnapshot()
				require.Empty(t, damaged.verifySnapshot(check.Options{}))
				target, _ := damaged.restoreDamagedSnapshot(0)
				assert.Equal(t, 5, maintenancetest.RequireIntact(t, target, project).RefCount)
			})
		})
	}
}

func TestDamagedSlotThatNoRepairSupersedesIsReported(t *testing.T) {
	for kind, damageKey := range damageKinds {
		t.Run(kind, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for _, branch := range []string{"main", "second", "third", "fourth"} {
					f.pushBranch(project, branch)
				}
				repaired := f.newColdCopy()
				repaired.deleteSlot(project, 3)
				require.NoError(t, repaired.tryRepair(project))
				damaged := newFixture(t, damageKey(t, repaired.source, keys.GetSlotKey(project, 2)), f.backup)
				require.Equal(t, []reponame.Name{project}, listProblemNames(damaged.createDamagedSnapshot().Problems))
			})
		})
	}
}

func TestSnapshotHasTheLFSObjectThatARebuiltSlotRegistered(t *testing.T) {
	for status, changeRepository := range forkSuccessors {
		t.Run(status, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(fork, "main")
				f.createSnapshot()
				f.addLFSObject(fork, "rebuilt")
				f.pushBranch(fork, "topic")
				holder := changeRepository(f)
				repaired := f.newColdCopy()
				repaired.deleteSlot(fork, 2)
				require.NoError(t, repaired.tryRepair(fork))

				repaired.createSnapshot()
				target, result := repaired.restoreDamagedSnapshot(0)
				require.Empty(t, result.Problems)
				newFixture(t, target, nil).requireLFSObjects(holder, 1)
			})
		})
	}
}

func TestLostLastSlotIsReportedIfACheckpointCoversIt(t *testing.T) {
	for _, name := range []reponame.Name{project, fork} {
		t.Run(string(name), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.forkRepository(project, fork)
				require.NoError(t, f.Open(name).Log.Settle(t.Context()))
				f.deleteSlot(name, f.Sync(name).Slot)
				require.Equal(t, []reponame.Name{name}, listProblemNames(f.createDamagedSnapshot().Problems))
			})
		})
	}
}

func TestLogThatARecoveryHasEmptiedLeavesTheBackup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.pushBranch(other, "main")
		f.createSnapshot()
		replica := f.newColdCopy()
		deletePrefix(t, replica.source, keys.GetPrefix(keys.UploadsRoot, project))
		maintenancetest.RequireRecover(t, replica.source, recovery.Options{})
		require.Empty(t, readSlots(t, replica.source, project))
		assert.Equal(t, []reponame.Name{project}, listProblemNames(replica.createSnapshot().Warnings))
		replica.requireCurrentSnapshot()
	})
}
