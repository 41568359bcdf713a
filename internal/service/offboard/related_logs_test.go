package offboard_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
)

// listKeysWithText searches the whole bucket.
func listKeysWithText(t *testing.T, store objstore.Store, text string) []string {
	return slices.DeleteFunc(maintenancetest.ListKeys(t, store, ""), func(key string) bool {
		content, err := store.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		return !strings.Contains(string(content), text)
	})
}

func renameRepository(t *testing.T, server *maintenancetest.Instance, from, to reponame.Name) {
	_, err := server.Node.Admin.Rename(t.Context(), personalText, from, to)
	require.NoError(t, err)
}

// forkWithActorInPin creates holder as release 0.4.0 does.
func forkWithActorInPin(server *maintenancetest.Instance, source, holder reponame.Name) {
	pinned := server.Submit(source, repostate.Operation{Actor: personalText, AddPin: &repostate.AddPin{Holder: holder}}).State
	create := pinned.MustViewRefs().NewCopy(source)
	create.Settings = repostate.Settings{ForkedFrom: source, OriginSlot: pinned.Slot}
	server.Submit(holder, repostate.Operation{Create: create})
}

func deleteAndPurge(t *testing.T, server *maintenancetest.Instance, name reponame.Name) {
	_, err := server.Node.Admin.Delete(t.Context(), "admin", name)
	require.NoError(t, err)
	_, err = server.PurgeStore(t.Context(), name, purge.Request{}, maintenance.Observer{})
	require.NoError(t, err)
}

func TestErasureRemovesTheActorFromSourcesAndFormerNames(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, templateName, "main")
		_, err := server.Node.Admin.Fork(t.Context(), personalText, templateName, "globex/task")
		require.NoError(t, err)
		pushBranch(server, "trial/app", personalText)
		renameRepository(t, server, "trial/app", "globex/first")
		renameRepository(t, server, "globex/first", "globex/second")

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

		assert.Empty(t, listKeysWithText(t, store, personalText))
		assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, templateName).RefCount)
		maintenancetest.RequireIntact(t, store, "trial/app")
	})
}

func TestErasureReportsARelatedLogUntilThatIsErased(t *testing.T) {
	const relatedName = "trial/app"
	for name, prepare := range map[string]func(t *testing.T, server *maintenancetest.Instance){
		"reused former name": func(t *testing.T, server *maintenancetest.Instance) {
			pushBranch(server, relatedName, personalText)
			renameRepository(t, server, relatedName, "globex/moved")
			server.Submit(relatedName, repostate.Operation{Create: &repostate.Create{}})
			pushBranch(server, relatedName, "main")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				prepare(t, server)
				for range 2 {
					remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)
					require.Len(t, remainders, 1)
					assert.Contains(t, remainders[0].Error, relatedName)
					requireErased(t, store)
				}
				assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, relatedName).RefCount)

				deleteAndPurge(t, server, relatedName)
				require.NoError(t, server.EraseLog(t.Context(), relatedName))
				assert.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
				assert.Empty(t, listKeysWithText(t, store, personalText))
			})
		})
	}
}

func TestErasureNamesTheForkThatKeepsALog(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		pushBranch(server, templateName, "main")
		server.Fork(templateName, "globex/base")
		server.Fork("globex/base", "globex/task")
		server.Fork("globex/task", "initech/app")
		pushBranch(server, "globex/base", personalText)

		remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), true)
		require.Len(t, remainders, 2)
		for _, remainder := range remainders {
			assert.Contains(t, remainder.Error, "initech/app")
		}

		deleteAndPurge(t, server, "initech/app")
		require.Len(t, eraseNamespace(t, store, "globex"), 2, "the log of the fork has the copied refs")
		requireErased(t, store)
		require.Empty(t, eraseNamespace(t, store, "initech"))
		require.Empty(t, eraseNamespace(t, store, "globex"))
		requireErased(t, store)
	})
}

func TestErasureRemovesTheCommitIDsOfPurgeRecords(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		leak := maintenancetest.NewCommit("leak")
		pushBranch(server, erasedName, "leak")
		server.Push(erasedName, "leak", leak, maintenancetest.Commit{})
		_, err := server.PurgeStore(t.Context(), erasedName, purge.Request{ObjectIDs: []object.ID{leak.BlobID}, KeepsOtherObjects: true}, maintenance.Observer{})
		require.NoError(t, err)

		require.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))

		assert.Empty(t, listKeysWithText(t, store, string(leak.ID.Bytes())))
	})
}

func TestSweepDeletesACheckpointThatWasDelayedPastAnErasure(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			require.NoError(t, server.Open(erasedName).Log.Settle(t.Context()))
			delayed := map[string][]byte{}
			for _, key := range append(maintenancetest.ListKeys(t, store, keys.GetCheckpointsPrefix(erasedName)), keys.GetLatestKey(erasedName)) {
				content, err := store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				delayed[key] = content
			}
			require.Empty(t, purgeNamespace(t, server, true))
			if isReused {
				pushBranch(server, erasedName, "main")
			}
			sweeper := maintenancetest.StartInstance(t, store)
			for index := range 8 {
				time.Sleep(14 * time.Minute)
				require.NoError(t, sweeper.Sweep(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: time.Hour}, 10*time.Minute))
				for key, content := range delayed {
					if index == 0 {
						require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(content)))
					}
				}
			}
			assert.Empty(t, listKeysWithText(t, store, personalText))
		})
	}
}

func TestErasureReplacesASlotWhoseReadsTheStoreFails(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		require.Empty(t, purgeNamespace(t, server, false))
		eraser := maintenancetest.StartInstance(t, new(objstore.Retrier).Wrap(objstore.Intercept(store,
			func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				if request.Kind == objstore.KindGet && request.Key == keys.GetSlotKey(erasedName, 2) && strings.Contains(string(response.Data), personalText) {
					return objstore.Response{}, objstore.ErrServerFailure
				}
				return response, err
			})))
		require.NoError(t, eraser.EraseLog(t.Context(), erasedName))
		requireErased(t, store)
	})
}

func TestErasureKeepsTheLogAndPacksOfALinkedRepository(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *maintenancetest.Instance) (owner reponame.Name){
		"new name": func(t *testing.T, server *maintenancetest.Instance) reponame.Name {
			renameRepository(t, server, erasedName, "acme/web")
			return erasedName
		},
		"fork of a former name": func(t *testing.T, server *maintenancetest.Instance) reponame.Name {
			pushBranch(server, "trial/app", "main")
			server.Fork("trial/app", "acme/web")
			renameRepository(t, server, "trial/app", "globex/moved")
			return "trial/app"
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
				owner := prepare(t, server)
				link := keys.Link{Owner: owner, Holder: "acme/web", AddedAt: server.Sync("acme/web").Sources[0].AddedAt}
				require.NoError(t, store.Create(t.Context(), link.GetKey(), nil))
				server.Submit(owner, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{server.Sync(owner).Pins[0].ID}}})

				purgeNamespace(t, maintenancetest.StartInstance(t, store), false)
				eraser := maintenancetest.StartInstance(t, store)
				assert.NotEmpty(t, runOnAllNames(t, newPurger(eraser), offboard.Purger.EraseLogs))
				require.NoError(t, eraser.RecordRelatedLogs(t.Context(), "globex/moved", purge.CreationIndex{}))
				assert.Error(t, errors.Join(eraser.EraseLog(t.Context(), erasedName), eraser.EraseRelatedLogs(t.Context(), "globex/moved")))
				maintenancetest.RequireIntact(t, store, "acme/web")

				deleteAndPurge(t, server, "acme/web")
				assert.Len(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true), 1, "the log of acme/web has the copied refs")
				assert.Empty(t, eraseNamespace(t, store, "acme"))
				assert.Empty(t, purgeNamespace(t, maintenancetest.StartInstance(t, store), true))
				requireErased(t, store)
			})
		})
	}
}
