package backup_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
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

// A record is named by its content, so a later purge of the same objects stores the same key again.
func TestPurgeRecordThatIsDeletedAndStoredAgainDuringASnapshotIsNoLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		secret := f.pushBranch(project, "secret")
		f.forkRepository(project, fork)
		f.Push(project, "secret", secret, noCommit)
		f.RequireCollect(project, purgePolicy)
		var wasRewritten atomic.Bool
		source := objstore.Intercept(f.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind != objstore.KindGet || !strings.HasPrefix(request.Key, keys.PurgesRoot) || wasRewritten.Swap(true) {
				return send(ctx)
			}
			content := readObject(t, f.source, request.Key)
			deletePrefix(t, f.source, request.Key)
			response, err := send(ctx)
			time.Sleep(time.Second)
			assert.NoError(t, f.source.Put(ctx, request.Key, objstore.NewBody(content)))
			return response, err
		})

		newFixture(t, source, f.backup).createSnapshot()

		require.True(t, wasRewritten.Load())
		f.requireSameKeysAfterRestore(keys.PurgesRoot)
	})
}
