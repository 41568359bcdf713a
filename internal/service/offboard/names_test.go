package offboard_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
)

const uncreatedName = "globex/new"

// buildFirstUpload returns a function that stores in store the upload of a first push to uncreatedName, and nothing else.
func buildFirstUpload(t *testing.T, store objstore.Store) (putUpload func()) {
	other := objstore.NewMemory()
	key := maintenancetest.StartInstance(t, other).Push(uncreatedName, personalText, maintenancetest.Commit{}, maintenancetest.NewCommit("first")).Pack.Key
	content, err := other.Get(t.Context(), key, objstore.Range{})
	require.NoError(t, err)
	return func() { assert.NoError(t, store.Put(t.Context(), key, objstore.NewBody(content))) }
}

func TestPurgeOfANamespaceRemovesAnUncommittedFirstPush(t *testing.T) {
	for _, delay := range []time.Duration{0, 15 * time.Minute} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			time.AfterFunc(delay, buildFirstUpload(t, store))
			time.Sleep(time.Second)
			purger := newPurger(maintenancetest.StartInstance(t, store))
			purger.AwaitsDelayedUploads = delay > 0

			require.Empty(t, runOnAllNames(t, purger, offboard.Purger.PurgeNames))

			assert.Empty(t, maintenancetest.ListKeys(t, store, keys.UploadsRoot+"globex/"))
			require.Empty(t, runOnAllNames(t, purger, offboard.Purger.EraseLogs))
			requireErased(t, store)
			pushBranch(server, uncreatedName, "main")
			assert.Equal(t, 1, maintenancetest.RequireIntact(t, store, uncreatedName).RefCount)
		})
	}
}

func TestNamesOfANamespaceIncludeThatOfAMultipartUpload(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		key := server.Sync(erasedName).Packs[0].Key
		purger := newPurger(server)
		purger.Store = multipartStore{store, []string{strings.Replace(key, erasedName, uncreatedName, 1), strings.Replace(key, "globex", "globex-2", 1)}, t}

		names, err := purger.ListNames(t.Context())

		require.NoError(t, err)
		assert.Equal(t, []reponame.Name{erasedName, uncreatedName}, names)
	})
}

// multipartStore has incomplete uploads of uploadKeys, none of which may be aborted.
type multipartStore struct {
	objstore.Store
	uploadKeys []string
	t          *testing.T
}

func (s multipartStore) AbortMultipartUploads(_ context.Context, _ string, isSelected objstore.UploadFilter) (int, error) {
	for _, key := range s.uploadKeys {
		assert.False(s.t, isSelected(key, time.Now()))
	}
	return 0, nil
}

func TestPurgeOfANamespaceKeepsThePacksOfALostLogThatAForkUses(t *testing.T) {
	for _, isSettled := range []bool{false, true} {
		runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
			server.Push("globex/single", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
			if isSettled {
				server.RequireCollect("globex/single", repackPolicy)
			}
			server.Fork("globex/single", "acme/fork")
			require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.LogRoot+"globex/single/")...))

			remainders := purgeNamespace(t, maintenancetest.StartInstance(t, store), false)

			require.Len(t, remainders, 1)
			assert.Contains(t, remainders[0].Error, "recover")
			assert.Len(t, maintenancetest.ListKeys(t, store, server.Sync("acme/fork").Packs[0].Key), 1)
		})
	}
}

func TestFormerNameOfALiveRepositoryDoesNotBlockOtherErasures(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		require.Empty(t, purgeNamespace(t, server, false))
		pushBranch(server, "globex/old", "main")
		renameRepository(t, server, "globex/old", "globex/live")
		pushBranch(server, "globex/live", "draft")
		deleteBranch(server, "globex/live", "draft")

		remainders := runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs)

		require.Len(t, remainders, 2)
		assert.True(t, remainders[0].IsInUse && remainders[1].IsInUse)
		assert.Empty(t, listKeysWithText(t, store, "refs/heads/"+personalText))
		assert.True(t, server.HasObject("globex/live", maintenancetest.NewCommit("draft").ID))
	})
}

func TestErasureSkipsANameWhoseFirstPushIsInFlight(t *testing.T) {
	runWithRepository(t, func(t *testing.T, store objstore.Store, server *maintenancetest.Instance) {
		require.Empty(t, purgeNamespace(t, server, false))
		buildFirstUpload(t, store)()

		remainders := runOnAllNames(t, newPurger(maintenancetest.StartInstance(t, store)), offboard.Purger.EraseLogs)

		require.Len(t, remainders, 1)
		assert.True(t, remainders[0].IsInUse)
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.LogRoot, uncreatedName)))
		assert.Len(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.UploadsRoot, uncreatedName)), 1)
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.GetPrefix(keys.UploadsRoot, erasedName)))
	})
}
