package backup_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// pushChain moves main over count commits, one per slot, and returns the keys of their packs.
func (f *fixture) pushChain(previous maintenancetest.Commit, count int) (packKeys []string) {
	for index := range count {
		next := maintenancetest.NewCommit(fmt.Sprint("chain", index), previous)
		packKeys, previous = append(packKeys, f.Push(project, "main", previous, next).Pack.Key), next
	}
	return packKeys
}

func (f *fixture) findRollback() (*repair.RollbackError, bool) {
	instance := maintenancetest.StartInstance(f.t, f.source)
	_, err := repair.NewPlan(f.t.Context(), instance.Node.Store, instance.Node.Logs, project, nil)
	require.ErrorIs(f.t, err, repair.ErrUnrepairable)
	err = repair.OfferRollback(f.t.Context(), instance.Node.Store, instance.Node.Logs, project, err)
	return errors.AsType[*repair.RollbackError](err)
}

func TestUnrepairableRepositoryIsReplacedFromTheBackup(t *testing.T) {
	for _, lostSlot := range []uint64{1, 2, 3} {
		t.Run(fmt.Sprint("slot ", lostSlot), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushChain(f.pushBranch(project, "main"), 3)
				f.createSnapshot()
				f.forkRepository(project, fork)
				expectedRefs := listRefs(f.Sync(project))
				damaged := f.newColdCopy()
				damaged.deleteSlot(project, lostSlot)
				packKey := f.Sync(project).Packs[lostSlot-1].Key
				deletePrefix(t, damaged.source, packKey)
				deletePrefix(t, damaged.source, keys.GetLatestKey(project))

				rollback, isOffered := damaged.findRollback()
				require.True(t, isOffered)
				assert.ErrorContains(t, rollback, expectedRefs["refs/heads/main"].String()[:7])
				require.NoError(t, rollback.Plan.Execute(t.Context()))
				require.NoError(t, damaged.source.Create(t.Context(), packKey, readObject(t, f.source, packKey))) // The fork needs it.
				if damaged.Sync(project).Exists() {
					damaged.deleteRepository(project)
				}
				_, err := damaged.restoreRepository(t.Context(), project, project)
				require.NoError(t, err)
				_, err = damaged.Node.Maintainer.PurgeStore(t.Context(), project, purge.Request{}, maintenance.Observer{})
				require.NoError(t, err)
				damaged.collectForAMonth()
				assert.Equal(t, expectedRefs, listRefs(damaged.Sync(project)))
				maintenancetest.RequireIntact(t, damaged.source, project)
				maintenancetest.RequireIntact(t, damaged.source, fork)
				damaged.createSnapshot()
			})
		})
	}
}

func TestNoRollbackIsOfferedWhileACheckpointServesTheRepository(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushChain(f.pushBranch(project, "main"), 3)
		f.RequireCollect(project, zeroGrace)
		damaged := f.newColdCopy()
		damaged.deleteSlot(project, 1)
		require.Empty(t, maintenancetest.ListKeys(t, damaged.source, keys.UploadsRoot))
		_, isOffered := damaged.findRollback()
		assert.False(t, isOffered)
	})
}
