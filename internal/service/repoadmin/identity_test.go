package repoadmin_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const thirdName reponame.Name = "team/third"

// resolveName returns the name that serves a fetch from name, or "" if there is none.
func resolveName(t *testing.T, server instance, name reponame.Name) reponame.Name {
	_, err := server.Open(name).SyncExisting(t.Context())
	if err == nil {
		return name
	}
	require.ErrorIs(t, err, repository.ErrNotFound)
	target, _ := repository.GetRenameTarget(err)
	return target
}

func TestRedirectLeadsOnlyToTheRenamedRepository(t *testing.T) {
	names := []reponame.Name{sourceName, targetName, thirdName, "team/fourth"}
	for seed := range uint64(8) {
		runWithSource(t, func(t *testing.T, store objstore.Store, server instance) {
			random := rand.New(rand.NewPCG(seed, 0))
			// The model numbers the repositories from 1.
			currentNames, repositoryIDs, deletedIDs := []reponame.Name{"", sourceName}, map[reponame.Name]int{sourceName: 1}, map[reponame.Name]int{}
			for step := range 60 {
				name, target := names[random.IntN(len(names))], names[random.IntN(len(names))]
				id := repositoryIDs[name]
				switch action, exists := random.IntN(6), currentNames[id] == name; {
				case action < 4 && exists && currentNames[repositoryIDs[target]] != target:
					sendRequests(t, server, newRenameRequest(name, target))
					currentNames[id], repositoryIDs[target], deletedIDs[target] = target, id, 0
				case action == 4 && exists:
					sendRequests(t, server, newDeleteRequest(name))
					currentNames[id], repositoryIDs[name], deletedIDs[name] = "", 0, id
				case action == 4 && id != 0:
					sendRequests(t, server, newDeleteRequest(name))
					repositoryIDs[name] = 0
				case action < 2 && deletedIDs[name] != 0:
					_, err := server.admin.Restore(t.Context(), actor, name, repoadmin.RestoreOptions{})
					require.NoError(t, err)
					currentNames[deletedIDs[name]], repositoryIDs[name], deletedIDs[name] = name, deletedIDs[name], 0
				case action == 5 && !exists:
					sendRequests(t, server, newCreateRequest(name))
					currentNames, repositoryIDs[name], deletedIDs[name] = append(currentNames, name), len(currentNames), 0
				default:
					continue
				}
				for _, reader := range []instance{server, startInstance(t, store)} {
					for _, name := range names {
						require.Equal(t, currentNames[repositoryIDs[name]], resolveName(t, reader, name), "seed %d, step %d, name %s", seed, step, name)
					}
				}
			}
		})
	}
}

// interruptRename commits the first stepCount operations of a rename: the freeze, the pin and the creation.
func interruptRename(server instance, stepCount int) {
	frozen := server.Submit(sourceName, repostate.Operation{Actor: actor, Freeze: &repostate.Freeze{Target: targetName}}).State
	if stepCount == 1 {
		return
	}
	creation := server.StartFork(sourceName, targetName)
	if stepCount == 3 {
		creation.Create.Settings = repostate.Settings{Head: frozen.Head, RenamedFrom: sourceName, OriginSlot: frozen.FrozenSlot}
		server.Submit(targetName, creation)
	}
}

func listNames(t *testing.T, server instance) (names []reponame.Name) {
	page, err := server.admin.List(t.Context(), repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10})
	require.NoError(t, err)
	for _, description := range page.Repositories {
		names = append(names, description.Name)
	}
	return names
}

func TestFrozenSourceIsServedOnlyUntilItsTargetExists(t *testing.T) {
	for stepCount, expectedName := range map[int]reponame.Name{1: sourceName, 2: sourceName, 3: targetName} {
		runWithSource(t, func(t *testing.T, _ objstore.Store, server instance) {
			interruptRename(server, stepCount)
			require.Equal(t, expectedName, resolveName(t, server, sourceName))
			require.Equal(t, []reponame.Name{expectedName}, listNames(t, server))
			_, describeErr := server.admin.Describe(t.Context(), sourceName)
			_, forkErr := server.admin.Fork(t.Context(), actor, sourceName, thirdName)
			for _, err := range []error{describeErr, forkErr} {
				if expectedName == sourceName {
					require.NoError(t, err)
				} else {
					requireCode(t, repostate.Renamed, err)
				}
			}
		})
	}
}

func TestInterruptedRenameEndsWithoutARepeatedCall(t *testing.T) {
	for trigger, send := range map[string]request{
		"push advertisement": func(ctx context.Context, i instance) error {
			_, err := i.Open(sourceName).SyncForPush(ctx)
			if target, _ := repository.GetRenameTarget(err); target != targetName {
				return fmt.Errorf("expected a redirect to %s, got %w", targetName, err)
			}
			return nil
		},
		"collection": func(ctx context.Context, i instance) error {
			_, err := i.CollectActive(ctx, maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, maintenance.Observer{})
			return err
		},
	} {
		for stepCount := 1; stepCount <= 3; stepCount++ {
			runWithSource(t, func(t *testing.T, store objstore.Store, server instance) {
				interruptRename(server, stepCount)
				sendRequests(t, startInstance(t, store), send)
				require.Equal(t, repostate.Redirected, server.Sync(sourceName).Status, "%s after %d steps", trigger, stepCount)
				requireFirstCommit(t, store, targetName)
			})
		}
	}
}

// An earlier release deleted the target of an interrupted rename, and kept serving the source.
func TestResumedRenameKeepsTheLastCopy(t *testing.T) {
	collectSource := func(ctx context.Context, i instance) error {
		_, err := i.TryCollect(ctx, sourceName, purgePolicy)
		return err
	}
	for expectedName, resume := range map[reponame.Name]request{targetName: renameSource, sourceName: collectSource} {
		runWithSource(t, func(t *testing.T, store objstore.Store, server instance) {
			interruptRename(server, 3)
			server.Submit(targetName, repostate.Operation{Delete: &repostate.Delete{}})
			server.RequireCollect(targetName, purgePolicy)
			sendRequests(t, server, resume, collectSource)
			requireFirstCommit(t, store, expectedName)
		})
	}
}

func TestDeletionOfARenameTargetAlsoEndsItsFrozenSource(t *testing.T) {
	for deletedName, requests := range map[reponame.Name][]request{
		targetName: {newDeleteRequest(targetName)},
		thirdName:  {newRenameRequest(targetName, thirdName), newDeleteRequest(thirdName)},
	} {
		runWithSource(t, func(t *testing.T, store objstore.Store, server instance) {
			interruptRename(server, 3)
			sendRequests(t, server, requests...)
			require.Empty(t, resolveName(t, server, sourceName))
			_, err := server.admin.Restore(t.Context(), actor, deletedName, repoadmin.RestoreOptions{})
			require.NoError(t, err)
			require.Equal(t, deletedName, resolveName(t, server, sourceName))
			requireFirstCommit(t, store, deletedName)
		})
	}
}

func TestRestoreToASlotUsesTheDeletionOfThatRepository(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, server instance) {
		privateCommit := maintenancetest.NewCommit("private", firstCommit)
		sendRequests(t, server, newDeleteRequest(sourceName))
		server.Push(sourceName, "main", noCommit, firstCommit)
		secondSlot := server.Push(sourceName, "main", firstCommit, privateCommit).Slot
		for _, slot := range []uint64{1, 1, secondSlot, 1, secondSlot, secondSlot} {
			sendRequests(t, server, newDeleteRequest(sourceName), newRestoreRequest(repoadmin.RestoreOptions{Slot: slot, IncludesFormerRepositories: true}))
			require.Equal(t, slot == secondSlot, server.HasObject(sourceName, privateCommit.ID), "slot %d", slot)
		}

		// The first repository expires, while the second stays restorable.
		server.Submit(sourceName, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{server.Sync(sourceName).Pins[0].ID}}})
		sendRequests(t, server, newDeleteRequest(sourceName))
		requireCode(t, repostate.NotFound, newRestoreRequest(repoadmin.RestoreOptions{Slot: 1, IncludesFormerRepositories: true})(t.Context(), server))
	})
}

func TestRestoreToASlotKeepsLaterLFSObjects(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, server instance) {
		uploaded := repostate.LFSObject{OID: strings.Repeat("a", 64), LFSPrefix: keys.GetLFSPrefix(sourceName, 1)}
		require.NoError(t, store.Put(t.Context(), uploaded.LFSPrefix+uploaded.OID, objstore.NewBody(nil)))
		server.Submit(sourceName, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{uploaded}}})
		sendRequests(t, server, newDeleteRequest(sourceName), newRestoreRequest(repoadmin.RestoreOptions{Slot: 1}))
		require.Equal(t, 1, maintenancetest.RequireIntact(t, store, sourceName).LFSObjectCount)
	})
}
