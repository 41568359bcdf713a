package repoadmin_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var secondCommit = maintenancetest.NewCommit("second", firstCommit)

// request is one call of a client. A rejection is an error.
type request = func(context.Context, instance) error

func newPushRequest(branch string, from, to maintenancetest.Commit) request {
	return func(ctx context.Context, i instance) error {
		result, err := i.TryPush(ctx, sourceName, branch, from, to)
		if err != nil {
			return err
		}
		return repoadmin.CheckVerdict(sourceName, result.Verdict)
	}
}

func newDeleteRequest(name reponame.Name) request {
	return func(ctx context.Context, i instance) error {
		_, err := i.admin.Delete(ctx, actor, name)
		return err
	}
}

func newCreateRequest(name reponame.Name) request {
	return func(ctx context.Context, i instance) error {
		_, err := i.admin.Create(ctx, actor, name, repoadmin.CreateOptions{})
		return err
	}
}

func newRenameRequest(source, target reponame.Name) request {
	return func(ctx context.Context, i instance) error {
		_, err := i.admin.Rename(ctx, actor, source, target)
		return err
	}
}

func newConfigureRequest(changes repoadmin.Changes) request {
	return func(ctx context.Context, i instance) error {
		_, err := i.admin.Configure(ctx, actor, sourceName, changes)
		return err
	}
}

func newRestoreRequest(options repoadmin.RestoreOptions) request {
	return func(ctx context.Context, i instance) error {
		_, err := i.admin.Restore(ctx, actor, sourceName, options)
		return err
	}
}

// overflowTombstones creates and deletes more refs than a state remembers.
func overflowTombstones(ctx context.Context, i instance) error {
	var creations, deletions []repostate.RefUpdate
	for index := range 600 {
		name := fmt.Sprintf("refs/tags/bulk%d", index)
		creations = append(creations, repostate.RefUpdate{Name: name, New: firstCommit.ID})
		deletions = append(deletions, repostate.RefUpdate{Name: name, Old: firstCommit.ID})
	}
	for _, updates := range [][]repostate.RefUpdate{creations, deletions} {
		result, err := i.Node.Ingester.Push(ctx, i.Open(sourceName), ingest.Request{Updates: updates})
		if err != nil || !result.Verdict.IsAccepted() {
			return errors.Join(err, repoadmin.CheckVerdict(sourceName, result.Verdict))
		}
	}
	return nil
}

func sendRequests(t *testing.T, server instance, requests ...request) {
	t.Helper()
	for index, send := range requests {
		require.NoError(t, send(t.Context(), server), "request %d", index)
	}
}

// pauseBeforeWrite starts send on a new instance, and pauses that before its first write under prefix.
func pauseBeforeWrite(t *testing.T, store objstore.Store, prefix string, send request) (resume func() error) {
	paused, done := startInstance(t, store), make(chan error, 1)
	pause := paused.PauseBefore(func(call objstore.Request) bool {
		return (call.Kind == objstore.KindPut || call.Kind == objstore.KindCreate) && strings.HasPrefix(call.Key, prefix)
	})
	go func() { done <- send(t.Context(), paused) }()
	<-pause.Reached
	return func() error {
		pause.Resume()
		return <-done
	}
}

func TestPausedRequestIsNotAppliedAfterItsEffectWasUndone(t *testing.T) {
	protect, unprotect := repoadmin.Changes{Protect: []string{"main"}}, repoadmin.Changes{Unprotect: []string{"main"}}
	for name, scenario := range map[string]struct {
		send     request
		undo     []request
		expected repostate.VerdictCode
	}{
		"update":             {newPushRequest("main", firstCommit, secondCommit), []request{newPushRequest("main", secondCommit, firstCommit)}, repostate.Stale},
		"new branch":         {newPushRequest("topic", noCommit, secondCommit), []request{newPushRequest("topic", secondCommit, noCommit)}, repostate.Stale},
		"forgotten deletion": {newPushRequest("topic", noCommit, secondCommit), []request{newPushRequest("topic", secondCommit, noCommit), overflowTombstones}, repostate.Stale},
		"push, reused name":  {newPushRequest("topic", noCommit, firstCommit), []request{newDeleteRequest(sourceName), newCreateRequest(sourceName)}, repostate.NotFound},
		"push, free name":    {newPushRequest("topic", noCommit, firstCommit), []request{newDeleteRequest(sourceName)}, repostate.NotFound},
		"delete, reused":     {newDeleteRequest(sourceName), []request{newPushRequest("main", noCommit, firstCommit)}, repostate.NotFound},
		"delete, restored":   {newDeleteRequest(sourceName), []request{newRestoreRequest(repoadmin.RestoreOptions{})}, repostate.NotFound},
		"create":             {newCreateRequest(targetName), []request{newDeleteRequest(targetName)}, repostate.AlreadyExists},
		"fork":               {forkSource, []request{newDeleteRequest(targetName)}, repostate.AlreadyExists},
		"protect":            {newConfigureRequest(protect), []request{newConfigureRequest(unprotect)}, repostate.Superseded},
		"default branch": {
			newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"}), []request{newConfigureRequest(repoadmin.Changes{DefaultBranch: "main"})}, repostate.Superseded,
		},
	} {
		for _, prefix := range []string{keys.UploadsRoot, keys.LogRoot} {
			t.Run(name+" before "+prefix, func(t *testing.T) {
				runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
					resume := pauseBeforeWrite(t, store, prefix, scenario.send)
					time.Sleep(time.Hour) // Other instances skip an upload of this age.
					sendRequests(t, other, append([]request{scenario.send}, scenario.undo...)...)
					requireCode(t, scenario.expected, resume())
					maintenancetest.RequireIntact(t, store, sourceName)
				})
			})
		}
	}
}

func TestPausedRequestIsAppliedAfterUnrelatedChanges(t *testing.T) {
	for name, requests := range map[string][2]request{
		"forgotten deletions":      {newPushRequest("topic", noCommit, secondCommit), overflowTombstones},
		"update to the same value": {newPushRequest("main", firstCommit, secondCommit), newPushRequest("main", firstCommit, firstCommit)},
		"another pattern":          {newConfigureRequest(repoadmin.Changes{Protect: []string{"a"}}), newConfigureRequest(repoadmin.Changes{Protect: []string{"b"}})},
		"rename after a setting":   {renameSource, newConfigureRequest(repoadmin.Changes{DefaultBranch: "next"})},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				resume := pauseBeforeWrite(t, store, keys.UploadsRoot, requests[0])
				sendRequests(t, other, requests[1])
				require.NoError(t, resume())
			})
		})
	}
}

// The second instance does not sync before its upload, so it first submits with a slot from before the two changes.
func TestPushIsAppliedAfterItsRefReturnedToTheCachedValue(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		state := other.Sync(sourceName)
		for index, update := range []repostate.RefUpdate{{Name: "refs/heads/topic", New: firstCommit.ID}, {Name: "refs/heads/topic", Old: firstCommit.ID}} {
			record := state.Decide([]repostate.Proposal{{
				UploadWindow: repostate.UploadWindow{ID: repostate.UploadID{byte(index)}, Expiry: state.Slot + 1},
				Operation:    &repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}},
			}}, repostate.Stamp{Time: state.Time})
			require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(sourceName, record.Slot), record.Encode()))
			state = state.Apply(record)
		}
		sendRequests(t, other, newPushRequest("topic", noCommit, secondCommit))
	})
}

func TestRenameCreatesItsTargetOnce(t *testing.T) {
	for _, freeTarget := range []request{newDeleteRequest(targetName), newRenameRequest(targetName, "team/third")} {
		for _, isRepeated := range []bool{false, true} {
			var isTargetFreed bool
			pauseAtEachRequest(t, renameSource, func(t *testing.T, other instance) {
				isTargetFreed = other.Sync(targetName).Exists()
				if isTargetFreed {
					sendRequests(t, other, freeTarget)
				}
				if isRepeated && other.Sync(sourceName).Status == repostate.Frozen {
					sendRequests(t, other, renameSource)
				}
			}, func(t *testing.T, _ objstore.Store, other instance, err error) {
				require.NoError(t, err)
				require.Equal(t, repostate.Redirected, other.Sync(sourceName).Status)
				require.Equal(t, !isTargetFreed, other.Sync(targetName).Exists())
			})
		}
	}
}

func TestPausedRenameSparesTheNextRepositoryWithItsName(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		resume := pauseBeforeWrite(t, store, keys.UploadsRoot, renameSource)
		sendRequests(t, other, renameSource, newRenameRequest(targetName, sourceName))
		require.NoError(t, resume(), "the repeated call did its work")
		requireFirstCommit(t, store, sourceName)
	})
}

func TestPausedMergeSparesInheritedPacks(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		resume := pauseBeforeWrite(t, store, keys.PacksRoot, func(ctx context.Context, i instance) error {
			_, err := i.TryCollect(ctx, sourceName, maintenance.Policy{Retention: time.Hour})
			return err
		})
		other.Fork(sourceName, "team/fork")
		sendRequests(t, other, renameSource, newRenameRequest(targetName, sourceName))
		require.NoError(t, resume())
		state := other.Sync(sourceName)
		require.True(t, state.IsInherited(state.Packs[0]))
	})
}

func TestOnlyTheBucketOwnerRestoresAFormerRepository(t *testing.T) {
	for name, scenario := range map[string]struct {
		freeName request
		slot     uint64
	}{"by slot": {newDeleteRequest(sourceName), 1}, "latest deletion": {renameSource, 0}} {
		t.Run(name, func(t *testing.T) {
			runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
				sendRequests(t, other, newDeleteRequest(sourceName), newCreateRequest(sourceName), scenario.freeName)
				requireCode(t, repostate.NotFound, newRestoreRequest(repoadmin.RestoreOptions{Slot: scenario.slot})(t.Context(), other))
				sendRequests(t, other, newRestoreRequest(repoadmin.RestoreOptions{Slot: scenario.slot, IncludesFormerRepositories: true}))
				requireFirstCommit(t, store, sourceName)
				require.Equal(t, []string{"create"}, listEventKinds(t, other))
			})
		})
	}
}

func TestFeedContinuesAfterARestoreAndRestartsAfterReuse(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, other instance) {
		sendRequests(t, other, newDeleteRequest(sourceName), newRestoreRequest(repoadmin.RestoreOptions{}))
		require.Equal(t, []string{"push", "delete", "create"}, listEventKinds(t, other))
		sendRequests(t, other, newDeleteRequest(sourceName), newCreateRequest(sourceName))
		require.Equal(t, []string{"create"}, listEventKinds(t, other))
		sendRequests(t, other, newDeleteRequest(sourceName), newPushRequest("main", noCommit, firstCommit))
		require.Equal(t, []string{"push"}, listEventKinds(t, other))
	})
}

func listEventKinds(t *testing.T, server instance) (kinds []string) {
	page, err := logevent.ReadPage(t.Context(), server.Open(sourceName).Log, logevent.GetEndOfSlot(0), server.Sync(sourceName), 100)
	require.NoError(t, err)
	for _, event := range page.Events {
		kinds = append(kinds, event.Kind)
	}
	return kinds
}
