package repoadmin_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// displacingCount exceeds the receipts of one kind that a state holds.
const displacingCount = 70

func newBusySettingsRequest(name reponame.Name) request {
	return func(ctx context.Context, i instance) (err error) {
		for index := 0; index < displacingCount && err == nil; index++ {
			pattern := fmt.Sprint("release-", index)
			_, err = i.admin.WithRequest(commit.Request{ID: repostate.NewRequestID(actor, pattern)}).Configure(ctx, actor, name, repoadmin.Changes{Protect: []string{pattern}})
		}
		return err
	}
}

// newBulkUpdateRequest updates more branches than a state holds tombstones.
func newBulkUpdateRequest(from, to maintenancetest.Commit) request {
	return func(ctx context.Context, i instance) error {
		updates := make([]repostate.RefUpdate, 600)
		for index := range updates {
			updates[index] = repostate.RefUpdate{Name: fmt.Sprint("refs/heads/bulk-", index), Old: from.ID, New: to.ID}
		}
		result, err := i.Node.Ingester.Push(ctx, i.Open(sourceName), ingest.Request{Updates: updates})
		return cmp.Or(err, repoadmin.CheckVerdict(sourceName, result.Verdict))
	}
}

func restoreFirstValueOfMain(ctx context.Context, i instance) error {
	_, err := i.admin.RestoreRef(ctx, actor, sourceName, repoadmin.RestoreRefOptions{Ref: "main", Slot: 1})
	return err
}

// listDisplacements returns sequences of a keyed request, and of requests that end its effect and displace its key.
func listDisplacements() map[string][]request {
	busyBranch, busySettings := newBusyBranchRequest("other", displacingCount, noCommit, noCommit), newBusySettingsRequest(sourceName)
	update, creation := newKeyedPushRequest("key", "main", firstCommit, secondCommit), newKeyedPushRequest("key", "topic", noCommit, secondCommit)
	advance, reuseName := newPushRequest("main", firstCommit, secondCommit), newPushRequest("main", noCommit, firstCommit)
	return map[string][]request{
		"push, rolled back":         {update, newBusyBranchRequest("main", displacingCount, secondCommit, firstCommit)},
		"commit, rolled back":       {newBuiltCommitRequest("key", firstCommit), restoreFirstValueOfMain, newBusyBranchRequest("main", displacingCount, firstCommit, firstCommit)},
		"push, overwritten":         {update, newBusyBranchRequest("main", displacingCount, secondCommit, secondCommit)},
		"push, name reused":         {update, newDeleteRequest(sourceName), reuseName, busyBranch},
		"push, repository deleted":  {update, busyBranch, newDeleteRequest(sourceName)},
		"push without a change":     {newKeyedPushRequest("key", "main", firstCommit, firstCommit), advance, busyBranch},
		"creation, updated":         {creation, newBusyBranchRequest("topic", displacingCount, secondCommit, firstCommit)},
		"creation, tombstone gone":  {creation, newPushRequest("topic", secondCommit, noCommit), busyBranch, newBulkUpdateRequest(noCommit, firstCommit), newBulkUpdateRequest(firstCommit, noCommit)},
		"creation, tombstone full":  {creation, newBusyBranchRequest("topic", displacingCount, secondCommit, noCommit)},
		"restore-ref, no change":    {addKey(restoreFirstValueOfMain), advance, busyBranch},
		"restore-ref, busy ref":     {addKey(restoreFirstValueOfMain), newBusyBranchRequest("main", displacingCount, firstCommit, secondCommit)},
		"restore-ref, then deleted": {addKey(restoreFirstValueOfMain), busyBranch, newDeleteRequest(sourceName)},
		"delete":                    {addKey(newDeleteRequest(sourceName)), reuseName, busySettings},
		"delete, deleted again":     {addKey(newDeleteRequest(sourceName)), reuseName, busySettings, newDeleteRequest(sourceName)},
		"create":                    {addKey(newCreateRequest(targetName)), newBusySettingsRequest(targetName), newDeleteRequest(targetName)},
		"fork":                      {addKey(forkSource), newBusySettingsRequest(targetName), newDeleteRequest(targetName)},
		"rename":                    {addKey(renameSource), newRenameRequest(targetName, sourceName), busySettings},
		"configure":                 {addKey(newConfigureRequest(repoadmin.Changes{Unprotect: []string{"release-0"}})), busySettings},
	}
}

func TestDisplacedCopyIsNeitherAppliedNorRejected(t *testing.T) {
	for name, requests := range listDisplacements() {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				outdated := startInstance(t, store)
				outdated.Sync(sourceName)
				resume := pauseBeforeWrite(t, store, keys.UploadsRoot, requests[0])
				sendRequests(t, other, requests...)
				events := listEventKinds(t, other)
				time.Sleep(commit.RequestLifetime / 2)
				require.ErrorIs(t, resume(), commit.ErrChangedAgain)
				for _, server := range []instance{outdated, startInstance(t, store), other} {
					require.ErrorIs(t, requests[0](t.Context(), server), commit.ErrChangedAgain)
				}
				require.Equal(t, events, listEventKinds(t, other))
				require.False(t, other.Sync(targetName).Exists())
			})
		})
	}
}

func TestDisplacedCopySucceedsWhileItsEffectHolds(t *testing.T) {
	for name, requests := range map[string][]request{
		"configure":   {addKey(newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"})), newBusySettingsRequest(sourceName)},
		"create":      {addKey(newCreateRequest(targetName)), newBusySettingsRequest(targetName)},
		"restore-ref": {addKey(restoreFirstValueOfMain), newBusyBranchRequest("other", displacingCount, noCommit, noCommit)},
		"deletion":    {newKeyedPushRequest("key", "topic", firstCommit, noCommit), newBulkUpdateRequest(noCommit, firstCommit), newBulkUpdateRequest(firstCommit, noCommit)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				sendRequests(t, other, newPushRequest("topic", noCommit, firstCommit))
				sendRequests(t, other, requests...)
				events := listEventKinds(t, other)
				sendRequests(t, startInstance(t, store), requests[0])
				require.Equal(t, events, listEventKinds(t, other))
			})
		})
	}
}

func TestDisplacedKeyLastsForItsLifetimeEvenIfItsSlotIsUnreadable(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		requests := listDisplacements()["delete"]
		sendRequests(t, other, requests...)
		deletionKey := keys.GetSlotKey(sourceName, other.Sync(sourceName).DeletedSlot)
		failingStore := objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if call.Key == deletionKey {
				return objstore.Response{}, errors.New("injected read error")
			}
			return send(ctx)
		})
		require.ErrorIs(t, requests[0](t.Context(), startInstance(t, failingStore)), repolog.ErrOutcomeUnknown)
		require.True(t, other.Sync(sourceName).Exists())
		time.Sleep(commit.RequestLifetime + time.Second)
		sendRequests(t, startInstance(t, store), requests[0])
		require.False(t, other.Sync(sourceName).Exists())
	})
}

func TestKeyedPushOfANewCommitSearchesNoSlot(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, newBusyBranchRequest("main", 2*displacingCount, firstCommit, firstCommit))
		checkedStore := objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if call.Key == keys.GetSlotKey(sourceName, 2) {
				t.Errorf("unexpected read of %s", call.Key)
			}
			return send(ctx)
		})
		sendRequests(t, startInstance(t, checkedStore), newKeyedPushRequest("key", "main", firstCommit, secondCommit))
		sendRequests(t, startInstance(t, checkedStore), newBuiltCommitRequest("second key", secondCommit))
	})
}

// newBuiltCommitRequest commits a file to main as the API does: each copy has the same blob and another commit.
func newBuiltCommitRequest(key string, parent maintenancetest.Commit) request {
	var copyCount atomic.Int64
	return func(ctx context.Context, i instance) error {
		repo := i.Open(sourceName)
		signature := object.Signature{Name: "author", Email: "author@example.com", Time: time.Unix(copyCount.Add(1), 0)}
		built, err := commitbuilder.Build(ctx, repo.OpenObjects(i.Sync(sourceName)), commitbuilder.Request{
			Parents: []object.ID{parent.ID}, Author: signature, Committer: signature, Message: "message",
			Changes: []commitbuilder.Change{{Path: "added", Content: []byte(key)}},
		})
		var encodedPack bytes.Buffer
		if err == nil {
			err = built.WritePack(ctx, &encodedPack, 0)
		}
		if err != nil {
			return err
		}
		update := repostate.RefUpdate{Name: "refs/heads/main", Old: parent.ID, New: built.ID}
		result, err := i.Node.Ingester.Push(ctx, repo, ingest.Request{RequestID: repostate.NewRequestID(actor, key), Updates: []repostate.RefUpdate{update}, Pack: &encodedPack, CopyKind: ingest.SameBlobs})
		return cmp.Or(err, repoadmin.CheckVerdict(sourceName, result.Verdict))
	}
}

func TestStalePushSearchesOnlyUpToItsConflict(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		sendRequests(t, other, newBusyBranchRequest("other", 2*displacingCount, noCommit, secondCommit), newPushRequest("topic", noCommit, firstCommit))
		server := startInstance(t, objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if call.Key == keys.GetSlotKey(sourceName, 2) {
				t.Errorf("unexpected read of %s", call.Key)
			}
			return send(ctx)
		}))
		updates := []repostate.RefUpdate{{Name: "refs/heads/main", Old: firstCommit.ID, New: secondCommit.ID}, {Name: "refs/heads/topic", New: secondCommit.ID}}
		result, err := server.Node.Ingester.Push(t.Context(), server.Open(sourceName), ingest.Request{Updates: updates, CopyKind: ingest.SameUpdates, MayBeResent: true})
		require.NoError(t, err)
		require.Equal(t, repostate.Stale, result.Verdict.Code)
	})
}
