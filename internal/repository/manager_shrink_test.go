package repository

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var branchValue = object.SHA1.HashObject(object.TypeBlob, nil)

// createWithRefTable creates the branches 0 to branchCount-1, and the default branch head.
func createWithRefTable(t *testing.T, log *repolog.Log, branchCount int, head string) {
	t.Helper()
	create := &repostate.Create{Settings: repostate.Settings{Head: head}}
	for index := range branchCount {
		create.Refs = append(create.Refs, repostate.Ref{Name: fmt.Sprint("refs/heads/", index), ID: branchValue})
	}
	result, err := log.Submit(t.Context(), repostate.Operation{Create: create}, nil)
	require.NoError(t, err)
	log.StoreRefTable(t.Context(), result.State)
}

func countAllRefs(t *testing.T, repo *Repository) (refCount int) {
	t.Helper()
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	refs, err := repo.Log.Refs.LoadAllRefs(t.Context(), state)
	require.NoError(t, err)
	for range refs.All() {
		refCount++
	}
	return refCount
}

// keepInUse opens names before each trim of the next duration.
func keepInUse(manager *Manager, duration time.Duration, names ...reponame.Name) {
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(300 * time.Millisecond) {
		for _, name := range names {
			manager.Open(name)
		}
	}
}

func TestRepositoriesInUseUnloadRefsOnlyAboveTheLimit(t *testing.T) {
	const branchCount = 2000
	for head, expectedID := range map[string]object.ID{"refs/heads/7": branchValue, "refs/heads/unborn": {}} {
		synctest.Test(t, func(t *testing.T) {
			logs := repolog.NewClient(objstore.NewMemory(), repolog.Options{MaxInlineRefCount: 100})
			defer logs.Close()
			const memoryLimit = 100 * branchCount
			manager := NewManager(logs, nil, Options{MemoryLimit: memoryLimit})
			defer manager.Close()
			var names []reponame.Name
			unloadCount := 0
			for index := range 20 {
				name := reponame.Name(fmt.Sprint("acme/app-", index))
				names = append(names, name)
				createWithRefTable(t, logs.Open(name), branchCount, "refs/heads/0")
				repo := manager.Open(name)
				require.Equal(t, branchCount, countAllRefs(t, repo))
				_, err := repo.Log.Submit(t.Context(), repostate.Operation{ValidatedAt: 1, Configure: &repostate.Configure{Head: head}}, nil)
				require.NoError(t, err)
				held, byteCount := repo.Log.NewCursor().State, manager.GetByteCount()
				keepInUse(manager, 2*time.Second, names...)
				require.LessOrEqual(t, manager.GetByteCount(), int64(unloadOvershoot*memoryLimit))
				if byteCount <= unloadOvershoot*memoryLimit {
					require.Equal(t, byteCount, manager.GetByteCount())
				} else {
					unloadCount++
				}
				require.Empty(t, held.ListUnloadedBlocks(repostate.NewPrefixRange("")), "a request keeps the blocks of its state")
			}
			require.Positive(t, unloadCount)
			for _, name := range names {
				require.Equal(t, expectedID, manager.Open(name).Log.NewCursor().State.GetHeadID())
				require.Equal(t, branchCount, countAllRefs(t, manager.Open(name)))
			}
		})
	}
}

func TestRepositoryInUseMovesToTheNewestRefTable(t *testing.T) {
	for _, test := range []struct {
		branchCount int
		memoryLimit int64
		isReloaded  bool
	}{{minReloadedChangeCount, 1 << 20, true}, {minReloadedChangeCount - 1, 1 << 20, false}, {minReloadedChangeCount, 1 << 30, false}} {
		synctest.Test(t, func(t *testing.T) {
			manager := newTestManager(t, Options{MemoryLimit: test.memoryLimit})
			defer manager.logs.Close()
			repo := manager.Open("acme/app")
			createWithRefTable(t, repo.Log, test.branchCount, "refs/heads/0")
			keepInUse(manager, 3*time.Second, repo.Name)
			require.Equal(t, test.isReloaded, repo.Log.NewCursor().State.Refs.CountChanges() < test.branchCount, "%+v", test)
			require.Equal(t, test.branchCount, countAllRefs(t, repo))
		})
	}
}

func TestUnloadedRefsStayChargedUntilTheEarlierRequestsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.PoolOptions{Capacity: 1 << 30}
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.States: pool, admission.Refs: pool}})
		ctx := budget.NewContext(t.Context(), "acme/unloaded", admission.High)
		logs := repolog.NewClient(objstore.NewMemory(), repolog.Options{MaxInlineRefCount: 100})
		defer logs.Close()
		manager, names := NewManager(logs, nil, Options{MemoryLimit: 1}), []reponame.Name{"acme/exempt", "acme/unloaded"}
		defer manager.Close()
		for _, name := range names {
			createWithRefTable(t, logs.Open(name), 2000, "refs/heads/0")
			countAllRefs(t, manager.Open(name))
		}
		repo := manager.Open(names[1])
		releaseEarlier := repo.Account.AdmitWrite(ctx)
		loadedBytes := admission.GetUsage(ctx, admission.Refs).Held
		keepInUse(manager, 3*time.Second, names...)
		require.NotEmpty(t, repo.Log.NewCursor().State.ListUnloadedBlocks(repostate.NewPrefixRange("")))

		defer repo.Account.AdmitWrite(ctx)()
		repo.Account.AdmitWrite(ctx)()
		keepInUse(manager, 3*time.Second, names...)
		require.Equal(t, loadedBytes, admission.GetUsage(ctx, admission.Refs).Held)
		releaseEarlier()
		keepInUse(manager, 3*time.Second, names...)
		require.Less(t, admission.GetUsage(ctx, admission.Refs).Held, loadedBytes/10)
	})
}
