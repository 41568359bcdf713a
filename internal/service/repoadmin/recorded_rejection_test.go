package repoadmin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestCopyOfARequestThatWasRejectedForAnUnusedNameIsRejected(t *testing.T) {
	for name, send := range map[string]request{
		"delete": newDeleteRequest(targetName),
		"rename": newRenameRequest(targetName, "team/third"),
		"configure": func(ctx context.Context, i instance) error {
			_, err := i.admin.Configure(ctx, actor, targetName, repoadmin.Changes{DefaultBranch: "next"})
			return err
		},
		"fork": func(ctx context.Context, i instance) error {
			_, err := i.admin.Fork(ctx, actor, targetName, "team/third")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				requireCode(t, repostate.NotFound, addKey(send)(t.Context(), other))
				other.Push(targetName, "main", noCommit, firstCommit)
				requireCode(t, repostate.NotFound, addKey(send)(t.Context(), startInstance(t, store)))
				maintenancetest.RequireIntact(t, store, targetName)
				sendRequests(t, other, send)
			})
		})
	}
}

func TestNameWithOnlyARejectionStaysUnknown(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		requireCode(t, repostate.NotFound, addKey(newDeleteRequest(targetName))(t.Context(), other))
		page, err := other.admin.List(t.Context(), repoadmin.ListQuery{Prefixes: []string{string(targetName)}, Limit: 10})
		require.NoError(t, err)
		require.Empty(t, page.Repositories)
		_, err = startInstance(t, store).Verify(targetName)
		require.ErrorIs(t, err, repolog.ErrNoLog)
		other.RequireCollect(targetName, purgePolicy)
		_, err = other.TryCollect(t.Context(), targetName, purgePolicy)
		require.ErrorIs(t, err, maintenance.ErrNotFound)
	})
}

func TestCopyOfARejectedRefRestorationGetsTheSameRejection(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		send := addKey(func(ctx context.Context, i instance) error {
			_, err := i.admin.RestoreRef(ctx, actor, sourceName, repoadmin.RestoreRefOptions{Ref: "topic", Slot: 1})
			return err
		})
		rejection := send(t.Context(), other)
		require.ErrorContains(t, rejection, "did not exist after slot 1")
		sendRequests(t, other, newDeleteRequest(sourceName), newCreateRequest(sourceName))
		require.Equal(t, rejection, send(t.Context(), startInstance(t, store)))
	})
}

func TestCopyOfARefRestorationPastRetentionGetsTheSameRejection(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		unrelated := maintenancetest.NewCommit("unrelated")
		other.Push(sourceName, "main", firstCommit, unrelated)
		time.Sleep(time.Second)
		other.RequireCollect(sourceName, purgePolicy)
		restoreMain := func(ctx context.Context, i instance) error {
			_, err := i.admin.RestoreRef(ctx, actor, sourceName, repoadmin.RestoreRefOptions{Ref: "main", Slot: 1})
			return err
		}
		send := addKey(restoreMain)
		rejection := send(t.Context(), other)
		require.ErrorContains(t, rejection, "past its retention period")
		other.Push(sourceName, "topic", noCommit, firstCommit)
		require.Equal(t, rejection, send(t.Context(), startInstance(t, store)))
		sendRequests(t, other, restoreMain)
	})
}
