package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requireSameKeysAfterRestore takes a snapshot, and requires that its restore has the keys of the source under root.
func (f *fixture) requireSameKeysAfterRestore(root string) {
	f.t.Helper()
	f.createSnapshot()
	require.Equal(f.t, maintenancetest.ListKeys(f.t, f.source, root), maintenancetest.ListKeys(f.t, f.restoreSnapshot(0), root))
}

// eraseRenamedRepository erases the log of other, whose repository began under the name project. That name is in use again.
func (f *fixture) eraseRenamedRepository() {
	f.pushBranch(project, "personal")
	f.renameRepository(project, other)
	f.Submit(project, repostate.Operation{Create: &repostate.Create{}})
	f.deleteRepository(other)
	_, err := f.PurgeStore(f.t.Context(), other, purge.Request{}, maintenance.Observer{})
	require.NoError(f.t, err)
	require.NoError(f.t, f.RecordRelatedLogs(f.t.Context(), other, purge.CreationIndex{}))
	require.NoError(f.t, f.EraseLog(f.t.Context(), other))
}

func TestErasureInARestoredBucketReportsTheRelatedLog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.eraseRenamedRepository()
		require.ErrorIs(t, f.EraseRelatedLogs(t.Context(), other), purge.ErrRelatedLogRemains)
		f.createSnapshot()
		restored := newFixture(t, f.restoreSnapshot(0), nil)
		require.NoError(t, restored.RecordRelatedLogs(t.Context(), other, purge.CreationIndex{}))
		require.ErrorIs(t, restored.EraseRelatedLogs(t.Context(), other), purge.ErrRelatedLogRemains)

		deletePrefix(t, f.source, keys.RelatedLogsRoot)
		f.requireSameKeysAfterRestore(keys.RelatedLogsRoot)
	})
}

// A restore compares every fork with its sources, which is the check that an unchecked link asks for.
func TestRestoreReplacesUncheckedLinksWithLinks(t *testing.T) {
	for _, holder := range []reponame.Name{fork, project} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.pushBranch(project, "main")
			f.addLFSObject(project, "inherited")
			f.forkRepository(project, fork)
			replica := f.newColdCopy()
			replica.deleteSlot(project, f.Sync(project).Slot)
			require.NoError(t, repository.StoreLinks(t.Context(), replica.source, keys.NewUncheckedLink(project, holder)))
			replica.createSnapshot()

			restored := newFixture(t, replica.restoreSnapshot(0), nil)
			restored.deleteRepository(project)
			restored.RequireCollect(project, purgePolicy)
			restored.collectForAMonth()
			restored.requireLFSObjects(fork, 1)
		})
	}
}
