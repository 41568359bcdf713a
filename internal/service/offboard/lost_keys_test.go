package offboard_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/offboard"
)

var secretCommit = maintenancetest.NewCommit("secret")

// recoverWithoutKeys deletes the keys with prefixes, recovers the bucket, and returns a cold instance.
func recoverWithoutKeys(t *testing.T, store objstore.Store, server *maintenancetest.Instance, prefixes ...string) *maintenancetest.Instance {
	server.Stop()
	time.Sleep(10 * time.Minute)
	for _, prefix := range append(prefixes, keys.DerivedRoot) {
		require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, prefix)...))
	}
	maintenancetest.RequireRecover(t, store, recovery.Options{DiscardsMissingLogs: true})
	require.NotEmpty(t, maintenancetest.ListKeys(t, store, keys.LostRoot))
	return maintenancetest.StartInstance(t, store)
}

// dropSecretPush pushes secretCommit to name, and lets a recovery drop that push.
func dropSecretPush(t *testing.T, store objstore.Store, server *maintenancetest.Instance, name reponame.Name) *maintenancetest.Instance {
	slot := server.Push(name, "secret", maintenancetest.Commit{}, secretCommit).Slot
	return recoverWithoutKeys(t, store, server, keys.GetSlotKey(name, slot))
}

func purgeObjects(t *testing.T, server *maintenancetest.Instance, name reponame.Name, ids ...object.ID) error {
	result, err := server.PurgeStore(t.Context(), name, purge.Request{ObjectIDs: ids, KeepsOtherObjects: len(ids) > 0}, maintenance.Observer{})
	require.Empty(t, result.Holders)
	return err
}

func TestPurgeOfAnObjectReportsOnlyTheLostPackThatHoldsIt(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		server = dropSecretPush(t, store, server, erasedName)
		lostKeys := maintenancetest.ListKeys(t, store, keys.LostRoot)

		require.NoError(t, purgeObjects(t, server, erasedName, maintenancetest.NewCommit("another").ID))
		require.ErrorIs(t, purgeObjects(t, server, erasedName, secretCommit.ID), purge.ErrLostKeyRemains)
		require.Equal(t, lostKeys, maintenancetest.ListKeys(t, store, keys.LostRoot))

		require.NoError(t, store.Delete(t.Context(), lostKeys...))
		require.NoError(t, purgeObjects(t, server, erasedName, secretCommit.ID))
	})
}

func TestPurgeOfEveryUnreachableObjectDeletesOnlyItsOwnLostKeys(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "initech/app", "main")
		server = dropSecretPush(t, store, server, "initech/app")
		otherKeys := maintenancetest.ListKeys(t, store, keys.LostRoot)
		server = dropSecretPush(t, store, server, erasedName)

		require.NoError(t, purgeObjects(t, server, erasedName))

		require.Equal(t, otherKeys, maintenancetest.ListKeys(t, store, keys.LostRoot))
	})
}

func TestPurgeReportsTheLostKeysOfAFormerName(t *testing.T) {
	for description, dropContent := range map[string]func(*testing.T, objstore.Store, *maintenancetest.Instance, reponame.Name) *maintenancetest.Instance{
		"push": dropSecretPush,
		"Git LFS object": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance, name reponame.Name) *maintenancetest.Instance {
			require.NoError(t, store.Create(t.Context(), fmt.Sprintf("%s%x", keys.GetLFSPrefix(name, 9), sha256.Sum256([]byte("secret"))), []byte("secret")))
			return recoverWithoutKeys(t, store, server)
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				server = dropContent(t, store, server, erasedName)
				renameRepository(t, server, erasedName, "initech/app")

				require.ErrorIs(t, purgeObjects(t, server, "initech/app"), purge.ErrLostKeyRemains)
			})
		})
	}
}

func TestNamespacePurgeReportsTheLostPackOfAnotherTenantsDroppedFork(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		const forkName = "initech/app"
		server.Fork(erasedName, forkName)
		pushBranch(server, forkName, "shared")
		pushBranch(server, erasedName, "shared")
		server = recoverWithoutKeys(t, store, server, keys.GetPrefix(keys.LogRoot, forkName))
		lostKeys := maintenancetest.ListKeys(t, store, keys.LostRoot)

		remainders := runOnAllNames(t, newPurger(server), offboard.Purger.PurgeNames)

		require.Len(t, remainders, 1)
		require.Contains(t, remainders[0].Error, purge.ErrLostKeyRemains.Error())
		require.Equal(t, lostKeys, maintenancetest.ListKeys(t, store, keys.LostRoot))
		require.Len(t, runOnAllNames(t, newPurger(server), offboard.Purger.PurgeNames), 1, "a repeated purge must not forget the objects")

		require.NoError(t, store.Delete(t.Context(), lostKeys...))
		require.Empty(t, runOnAllNames(t, newPurger(server), offboard.Purger.PurgeNames))
	})
}

func TestNamespacePurgeDeletesItsLostKeys(t *testing.T) {
	for description, getMissingPrefix := range map[string]func(*repostate.State) string{
		"whole log":  func(*repostate.State) string { return keys.GetPrefix(keys.LogRoot, erasedName) },
		"last slot":  func(state *repostate.State) string { return keys.GetSlotKey(erasedName, state.Slot) },
		"every pack": func(*repostate.State) string { return keys.UploadsRoot },
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				pushBranch(server, erasedName, "last")
				server = recoverWithoutKeys(t, store, server, getMissingPrefix(server.Sync(erasedName)))

				require.Empty(t, runOnAllNames(t, newPurger(server), offboard.Purger.PurgeNames))

				require.Empty(t, maintenancetest.ListKeys(t, store, keys.LostRoot))
			})
		})
	}
}

func TestErasureReportsTheLostSlotsOfAFormerNameInAnotherNamespace(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		const formerName = "initech/app"
		pushBranch(server, formerName, "main")
		dropped := server.Push(formerName, personalText, maintenancetest.Commit{}, secretCommit)
		server = recoverWithoutKeys(t, store, server, dropped.Pack.Key)
		renameRepository(t, server, formerName, erasedName+"-moved")

		remainders := purgeNamespace(t, server, true)

		require.Len(t, remainders, 1)
		require.Contains(t, remainders[0].Error, keys.LostRoot)
		require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.LostRoot)...))
		require.Empty(t, purgeNamespace(t, server, true))
		requireNoPersonalText(t, store)
	})
}

func TestErasureReportsTheLostSlotsOfAForkInAnotherNamespace(t *testing.T) {
	const forkName, secondForkName = "initech/app", "trial/app"
	for description, dropSlots := range map[string]func(*testing.T, objstore.Store, *maintenancetest.Instance) *maintenancetest.Instance{
		"fork without its pin":              dropForks(forkName),
		"fork of such a fork":               dropForks(forkName, secondForkName),
		"fork without its creation and pin": dropForkWithoutCreationAndPin,
		"the same, whose name is used again": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) *maintenancetest.Instance {
			server = dropForkWithoutCreationAndPin(t, store, server)
			pushBranch(server, forkName, "unrelated")
			return server
		},
		"pinned fork without its creation": func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) *maintenancetest.Instance {
			server.Fork(erasedName, forkName)
			server.Push(forkName, personalText+"0", maintenancetest.NewCommit(personalText+"0"), maintenancetest.Commit{})
			return recoverWithoutKeys(t, store, server, keys.GetSlotKey(forkName, 1))
		},
	} {
		t.Run(description, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				server = dropSlots(t, store, server)
				require.Empty(t, purgeNamespace(t, server, false))
				require.ErrorContains(t, checkNoKeyHasPersonalText(t, store), "/log/"+forkName)

				remainders := eraseNamespace(t, store, "globex")

				require.Len(t, remainders, 1)
				require.Equal(t, remainders, eraseNamespace(t, store, "globex"), "a repeated erasure must not forget the fork")
				files, err := purge.ListLostFiles(t.Context(), store)
				require.NoError(t, err)
				for _, file := range files {
					require.Contains(t, remainders[0].Error, file.Owner)
					require.NoError(t, store.Delete(t.Context(), file.Key))
				}
				require.Empty(t, eraseNamespace(t, store, "globex"))
				requireNoPersonalText(t, store)
			})
		})
	}
}

func dropForkWithoutCreationAndPin(t *testing.T, store objstore.Store, server *maintenancetest.Instance) *maintenancetest.Instance {
	const forkName = "initech/app"
	server.Fork(erasedName, forkName)
	pinSlot := server.Sync(erasedName).Slot
	server.Push(forkName, personalText+"0", maintenancetest.NewCommit(personalText+"0"), maintenancetest.Commit{})
	return recoverWithoutKeys(t, store, server, keys.GetSlotKey(forkName, 1), keys.GetSlotKey(erasedName, pinSlot))
}

// dropForks returns a function that forks each of names from the previous one, the first from erasedName, and lets a recovery drop the forks and their pins.
func dropForks(names ...reponame.Name) func(*testing.T, objstore.Store, *maintenancetest.Instance) *maintenancetest.Instance {
	return func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) *maintenancetest.Instance {
		missingKey, source := server.Push(erasedName, "missing", maintenancetest.Commit{}, secretCommit).Pack.Key, reponame.Name(erasedName)
		for _, name := range names {
			server.Fork(source, name)
			source = name
		}
		return recoverWithoutKeys(t, store, server, missingKey)
	}
}

func TestRepeatedErasureReportsTheLostSlotsOfARecordedFork(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "initech/app", "main")
		dropped := server.Push("initech/app", personalText, maintenancetest.Commit{}, secretCommit)
		server = recoverWithoutKeys(t, store, server, dropped.Pack.Key)
		record := keys.RelatedSlot{Name: erasedName, Log: "initech/app", Slot: 100, IsFork: true}
		require.NoError(t, store.Create(t.Context(), record.GetKey(), nil))

		remainders := purgeNamespace(t, server, true)

		require.Len(t, remainders, 1)
		require.Contains(t, remainders[0].Error, keys.LostRoot)
	})
}

func TestErasureIgnoresTheLostSlotsOfAnUnrelatedFork(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		missingKey := server.Push("initech/app", "main", maintenancetest.Commit{}, secretCommit).Pack.Key
		server.Fork("initech/app", "trial/app")

		require.Empty(t, purgeNamespace(t, recoverWithoutKeys(t, store, server, missingKey), true))
	})
}

func TestErasureIgnoresTheLostSlotsThatContinueAnUnrelatedLog(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, "initech/app", "main")
		missingKey := server.Push("initech/app", "secret", maintenancetest.Commit{}, secretCommit).Pack.Key
		pushBranch(server, "initech/app", "later")

		require.Empty(t, purgeNamespace(t, recoverWithoutKeys(t, store, server, missingKey), true))
	})
}

func TestPurgeOfADeletionReportsTheLostKeysThatMayHoldItsObjects(t *testing.T) {
	for _, owner := range []reponame.Name{erasedName, "initech/app"} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			pushBranch(server, owner, "main")
			server = dropSecretPush(t, store, server, owner)
			if owner != erasedName {
				pushBranch(server, erasedName, "secret")
			}
			requireDeletion(t, server, erasedName)
			request := purge.Request{DeletionSlots: []uint64{server.Sync(erasedName).Slot}, KeepsOtherObjects: true}
			pushBranch(server, erasedName, "unrelated")
			lostKeys := maintenancetest.ListKeys(t, store, keys.LostRoot)

			for range 2 {
				_, err := server.PurgeStore(t.Context(), erasedName, request, maintenance.Observer{})
				require.ErrorIs(t, err, purge.ErrLostKeyRemains, owner)
			}

			require.Equal(t, lostKeys, maintenancetest.ListKeys(t, store, keys.LostRoot))
			require.NoError(t, store.Delete(t.Context(), lostKeys...))
			_, err := server.PurgeStore(t.Context(), erasedName, request, maintenance.Observer{})
			require.NoError(t, err)
		})
	}
}

// pushSHA256Tag pushes a tag of a blob with content to a SHA-256 repository, and returns the ID of the blob and the slot.
func pushSHA256Tag(t *testing.T, server *maintenancetest.Instance, name reponame.Name, content string) (object.ID, uint64) {
	builder, id := packtest.Builder{Format: object.SHA256}, object.SHA256.HashObject(object.TypeBlob, []byte(content))
	builder.AddObject(object.TypeBlob, []byte(content))
	builder.AddObject(object.TypeBlob, []byte(content+" again")) // A search for fewer IDs than the pack has objects uses its index.
	result, err := ingest.NewService(ingest.Options{}).Push(t.Context(), server.Open(name), ingest.Request{
		Actor: "tester", Format: object.SHA256, Updates: []repostate.RefUpdate{{Name: "refs/tags/" + content, New: id}}, Pack: bytes.NewReader(builder.BuildPack()),
	})
	require.NoError(t, err)
	require.Equal(t, repostate.Verdict{}, result.Verdict)
	return id, result.Slot
}

func TestPurgeSearchesTheLostPacksOfBothObjectFormats(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		const sha256Name = "initech/app"
		pushSHA256Tag(t, server, sha256Name, "kept")
		secretID, slot := pushSHA256Tag(t, server, sha256Name, "secret")
		server = recoverWithoutKeys(t, store, server, keys.GetSlotKey(sha256Name, slot))
		server = dropSecretPush(t, store, server, erasedName)

		require.NoError(t, purgeObjects(t, server, sha256Name, object.SHA256.HashObject(object.TypeBlob, []byte("another"))))
		require.NoError(t, purgeObjects(t, server, erasedName, maintenancetest.NewCommit("another").ID))
		require.ErrorIs(t, purgeObjects(t, server, sha256Name, secretID), purge.ErrLostKeyRemains)
		require.ErrorIs(t, purgeObjects(t, server, erasedName, secretCommit.ID), purge.ErrLostKeyRemains)
	})
}
