package repoadmin_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func newKeyedPushRequest(key, branch string, from, to maintenancetest.Commit) request {
	return func(ctx context.Context, i instance) error {
		push := ingest.Request{RequestID: repostate.NewRequestID(actor, key), CopyKind: ingest.SameUpdates, Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, Old: from.ID, New: to.ID}}}
		if to.Pack != nil {
			push.Pack = bytes.NewReader(to.Pack)
		}
		result, err := i.Node.Ingester.Push(ctx, i.Open(sourceName), push)
		return cmp.Or(err, repoadmin.CheckVerdict(sourceName, result.Verdict))
	}
}

func addKey(send request) request {
	return func(ctx context.Context, i instance) error {
		i.admin = i.admin.WithRequest(commit.Request{ID: repostate.NewRequestID(actor, "key")})
		return send(ctx, i)
	}
}

// newBusyBranchRequest moves branch through count new commits and then to last, each time with another key.
func newBusyBranchRequest(branch string, count int, first, last maintenancetest.Commit) request {
	return func(ctx context.Context, i instance) error {
		previous := first
		for index := range count {
			next := maintenancetest.NewCommit(fmt.Sprint(branch, index))
			if err := newKeyedPushRequest(next.ID.String(), branch, previous, next)(ctx, i); err != nil {
				return err
			}
			previous = next
		}
		return newPushRequest(branch, previous, last)(ctx, i)
	}
}

func TestRacingCopiesApplyOnceAndALateOneIsNotAppliedAgain(t *testing.T) {
	evictReceipts := newBusyBranchRequest("other", 70, noCommit, noCommit)
	update, creation := newKeyedPushRequest("key", "main", firstCommit, secondCommit), newKeyedPushRequest("key", "topic", noCommit, firstCommit)
	for name, requests := range map[string][]request{
		"rolled back":        {update, newPushRequest("main", secondCommit, firstCommit), evictReceipts},
		"changed and back":   {update, newBusyBranchRequest("main", 1, secondCommit, secondCommit)},
		"forgotten by a ref": {update, newBusyBranchRequest("main", 70, secondCommit, secondCommit)},
		"branch deleted":     {creation, newPushRequest("topic", firstCommit, noCommit), evictReceipts},
		"repository deleted": {creation, newDeleteRequest(sourceName)},
		"delete":             {addKey(newDeleteRequest(sourceName)), newPushRequest("main", noCommit, firstCommit), evictReceipts},
		"create":             {addKey(newCreateRequest(targetName)), newDeleteRequest(targetName)},
		"fork":               {addKey(forkSource), newDeleteRequest(targetName)},
		"rename":             {addKey(renameSource), newRenameRequest(targetName, sourceName)},
		"configure":          {addKey(newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"})), newConfigureRequest(repoadmin.Changes{DefaultBranch: "main"})},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				send := requests[0]
				var copies sync.WaitGroup
				for range 3 {
					copies.Go(func() { assert.NoError(t, send(t.Context(), startInstance(t, store))) })
				}
				copies.Wait()
				sendRequests(t, other, requests...)
				events := listEventKinds(t, other)
				require.ErrorIs(t, send(t.Context(), startInstance(t, store)), commit.ErrChangedAgain)
				require.Equal(t, events, listEventKinds(t, other))
				require.False(t, other.Sync(targetName).Exists())
				maintenancetest.RequireIntact(t, store, sourceName)
			})
		})
	}
}

func TestCopyGetsItsVerdictAfterManyPushesToOtherRefs(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		send := newKeyedPushRequest("key", "main", firstCommit, secondCommit)
		sendRequests(t, other, send, newBusyBranchRequest("other", 70, noCommit, noCommit))
		cold := startInstance(t, store)
		sendRequests(t, cold, send)
		require.Zero(t, cold.Recorder.GetStats().Counts[objstore.KindCreate])
	})
}

func TestCopyOfARejectedPushIsRejectedUntilItsKeyExpires(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		send := newKeyedPushRequest("key", "main", secondCommit, firstCommit)
		requireCode(t, repostate.Stale, send(t.Context(), other))
		sendRequests(t, other, newPushRequest("main", firstCommit, secondCommit))
		requireCode(t, repostate.Stale, send(t.Context(), startInstance(t, store)))
		time.Sleep(commit.RequestLifetime)
		sendRequests(t, other, send, send)
		require.Equal(t, firstCommit.ID, other.Sync(sourceName).GetHeadID())
	})
}

func TestEqualPushesWithDifferentKeysAreNotCopies(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		sendRequests(t, other, newKeyedPushRequest("first", "main", firstCommit, secondCommit))
		requireCode(t, repostate.Stale, newKeyedPushRequest("second", "main", firstCommit, secondCommit)(t.Context(), other))
	})
}

func TestKeyAddsNoStoreRequestToAnAcceptedPush(t *testing.T) {
	var counts []any
	for _, key := range []string{"", "key"} {
		runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
			cold := startInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				// The order of concurrent replies affects the request count, so each kind of key has its own latency.
				time.Sleep(10*time.Millisecond + time.Duration(min(len(request.Key), 64))*time.Microsecond)
				return send(ctx)
			}))
			sendRequests(t, cold, newKeyedPushRequest(key, "main", firstCommit, secondCommit))
			counts = append(counts, cold.Recorder.GetStats().Counts)
		})
	}
	require.Equal(t, counts[0], counts[1])
}
