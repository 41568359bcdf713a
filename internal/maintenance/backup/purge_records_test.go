package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestSnapshotThatHasARelatedLogFromBeforeItsErasureKeepsItsRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.eraseRenamedRepository()
		f.createSnapshotAround(other, func() {
			f.deleteRepository(project)
			_, err := f.PurgeStore(t.Context(), project, purge.Request{}, maintenance.Observer{})
			require.NoError(t, err)
			require.NoError(t, f.EraseLog(t.Context(), project))
			require.NoError(t, f.EraseRelatedLogs(t.Context(), other))
		})
		restored := newFixture(t, f.restoreSnapshot(0), nil)
		require.True(t, restored.Sync(project).Exists())
		require.ErrorIs(t, restored.EraseRelatedLogs(t.Context(), other), purge.ErrRelatedLogRemains)
	})
}

func TestSnapshotHasThePurgeRecordsThatChangeWithoutASlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		secret := f.pushBranch(project, "secret")
		f.forkRepository(project, fork)
		f.Push(project, "secret", secret, noCommit)
		f.RequireCollect(project, purgePolicy)
		purgeSecret := func(name reponame.Name, expectedHolderCount int) {
			request := purge.Request{ObjectIDs: []object.ID{secret.BlobID}, KeepsOtherObjects: true}
			result, err := f.PurgeStore(t.Context(), name, request, maintenance.Observer{})
			require.NoError(t, err)
			require.Len(t, result.Holders, expectedHolderCount)
			f.requireSameKeysAfterRestore(keys.PurgesRoot)
		}
		f.requireSameKeysAfterRestore(keys.PurgesRoot)
		purgeSecret(project, 1)
		f.Push(fork, "secret", secret, noCommit)
		purgeSecret(fork, 0)
		purgeSecret(project, 0)
	})
}

func TestSnapshotAfterAnErasureLacksThePurgeRecordsThatItHasDeletedLast(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.deleteRepository(project)
		_, err := f.PurgeStore(t.Context(), project, purge.Request{}, maintenance.Observer{})
		require.NoError(t, err)
		record := (&inventory.Record{Slot: 1}).Encode()
		require.NoError(t, f.source.Create(t.Context(), keys.GetPurgeKey(project, record), record))
		deletePrefix(t, f.source, keys.UploadsRoot)
		eraser := maintenancetest.StartInstance(t, runBefore(f.source, keys.GetPrefix(keys.PurgesRoot, project), func() { f.createSnapshot() }))
		require.NoError(t, eraser.EraseLog(t.Context(), project))
		f.requireSameKeysAfterRestore(keys.PurgesRoot)
	})
}
