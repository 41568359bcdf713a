package verify_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestDamageIsReportedWhileMaintenanceDeletesOtherPacks(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		lostKey, branchCount := f.addLFSObject(), 0
		// Each attempt lists the Git LFS objects first, and then finds its packs replaced and deleted.
		store := objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && request.Key == keys.GetLFSPrefix(project, 1) {
				branchCount++
				f.Push(project, fmt.Sprint("branch-", branchCount), noCommit, maintenancetest.NewCommit(fmt.Sprint(branchCount)))
				f.RequireCollect(project, maintenance.Policy{Exhaustive: true, Retention: time.Hour})
			}
			return send(ctx)
		})
		report, err := maintenancetest.StartInstance(t, store).Verify(project)
		require.NoError(t, err)
		assert.NotZero(t, branchCount)
		assert.Equal(t, []verify.Problem{{Kind: "lfs", Subject: lostKey, Message: "missing"}}, report.Problems)
	})
}

func TestLFSObjectsOfADeletedRepositoryAreCheckedWhileItCanBeRestored(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		key := f.addLFSObject()
		f.writeKey(key, []byte("data"))
		deletion := f.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		f.Push(project, "main", noCommit, baseCommit)
		maintenancetest.RequireIntact(t, f.store, project)

		f.deleteKey(key)
		f.requireProblemKind(project, "lfs")

		f.Submit(project, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{deletion.State.Sequence}}})
		maintenancetest.RequireIntact(t, f.store, project)
	})
}
