package repository

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newTestManager(t *testing.T, options Options) *Manager {
	t.Helper()
	manager := NewManager(repolog.NewClient(objstore.NewMemory(), repolog.Options{}), nil, options)
	t.Cleanup(manager.Close)
	return manager
}

func TestIdleRepositoryHoldsNoMemoryOrTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := newTestManager(t, Options{IdleTimeout: time.Minute})
		busy, idle := manager.Open("acme/busy"), manager.Open("acme/idle")
		for range 10 {
			time.Sleep(20 * time.Second)
			assert.Same(t, busy, manager.Open("acme/busy"))
		}
		assert.NotSame(t, idle, manager.Open("acme/idle"))
		time.Sleep(time.Minute + time.Second)
		assert.Zero(t, manager.Len())
		assert.Nil(t, manager.trimTimer)
	})
}

func TestOpenReplacesARepositoryWhoseLogWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		manager := NewManager(repolog.NewClient(store, repolog.Options{Logger: slog.New(slog.DiscardHandler)}), nil, Options{})
		defer manager.Close()
		_, err := manager.Open("acme/app").Log.Submit(t.Context(), repostate.Operation{Create: &repostate.Create{}}, nil)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey("acme/app", 1)))
		time.Sleep(time.Second)

		_, err = manager.Open("acme/app").Log.ReadState(t.Context(), repolog.Fresh)
		require.ErrorIs(t, err, objstore.ErrUnavailable)
		state, err := manager.Open("acme/app").Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		assert.Zero(t, state.Slot)
	})
}

func TestLimitsEvictTheLeastRecentlyOpened(t *testing.T) {
	for memoryLimit, expectedCount := range map[int64]int{600 * bytesPerRepository: 600, defaultMemoryLimit: maxRepositoryCount} {
		synctest.Test(t, func(t *testing.T) {
			manager := newTestManager(t, Options{MemoryLimit: memoryLimit})
			busy, idle := manager.Open("acme/busy"), manager.Open("acme/idle")
			for index := range 2 * maxRepositoryCount {
				manager.Open(reponame.Name(fmt.Sprint("acme/", index)))
				assert.Same(t, busy, manager.Open("acme/busy"))
				time.Sleep(3 * time.Millisecond)
			}
			time.Sleep(time.Second)
			assert.Equal(t, expectedCount, manager.Len())
			assert.NotSame(t, idle, manager.Open("acme/idle"))
		})
	}
}

func TestSizeOfAnUnusedRepositoryIsRefreshedOnlyByOpenOrAfterAPeriod(t *testing.T) {
	for name, refreshSize := range map[string]func(*Manager){
		"open":   func(manager *Manager) { manager.Open("acme/app") },
		"period": func(*Manager) { time.Sleep(sizeRefreshPeriod * time.Second) },
	} {
		synctest.Test(t, func(t *testing.T) {
			manager := newTestManager(t, Options{IdleTimeout: trimsPerIdleTimeout * time.Second})
			repo := manager.Open("acme/app")
			time.Sleep(2500 * time.Millisecond)
			emptySize := manager.GetByteCount()
			_, err := repo.Log.Submit(t.Context(), repostate.Operation{Create: &repostate.Create{}}, nil)
			require.NoError(t, err)
			assert.Equal(t, emptySize, manager.GetByteCount(), name)
			refreshSize(manager)
			assert.Greater(t, manager.GetByteCount(), emptySize, name)
			time.Sleep(time.Second) // The write has background tasks.
		})
	}
}

// AdmitRead waits for the store's capacity before it counts the request, so several trims may follow the request's Open.
func TestStateOfARequestThatIsAdmittedLongAfterOpenIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.PoolOptions{Capacity: 1 << 30}
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.States: pool, admission.Refs: pool}})
		const repositoryCount, memoryLimit = 16, 512 << 10
		logs := repolog.NewClient(objstore.NewMemory(), repolog.Options{MaxInlineRefCount: 100})
		defer logs.Close()
		manager := NewManager(logs, nil, Options{MemoryLimit: memoryLimit, IdleTimeout: trimsPerIdleTimeout * time.Second})
		defer manager.Close()
		var repositories []*Repository
		for index := range repositoryCount {
			createWithRefTable(t, logs.Open(reponame.Name(fmt.Sprint("acme/", index))), 2000, "refs/heads/0")
		}
		for index := range repositoryCount {
			repositories = append(repositories, manager.Open(reponame.Name(fmt.Sprint("acme/", index))))
		}
		time.Sleep(2500 * time.Millisecond)
		for _, repo := range repositories {
			release, err := repo.Account.AdmitRead(budget.NewContext(t.Context(), string(repo.Name), admission.High))
			require.NoError(t, err)
			countAllRefs(t, repo)
			release()
		}
		time.Sleep(time.Second)

		var byteCount int64
		manager.mutex.Lock()
		defer manager.mutex.Unlock()
		for _, cached := range manager.entries {
			byteCount += cached.repository.estimateSize()
		}
		assert.LessOrEqual(t, byteCount, int64(memoryLimit))
	})
}

func BenchmarkEvictExcessStatesBesideUnusedRepositories(b *testing.B) {
	manager := NewManager(repolog.NewClient(objstore.NewMemory(), repolog.Options{}), nil, Options{})
	defer manager.Close()
	for index := range maxRepositoryCount {
		manager.Open(reponame.Name(fmt.Sprint("acme/", index)))
	}
	manager.trim()
	manager.trim()
	for b.Loop() {
		manager.evictExcessStates()
	}
}

func TestOnlyOneUnusedRepositoryStaysAboveTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := newTestManager(t, Options{MemoryLimit: bytesPerRepository - 1})
		first, second := manager.Open("acme/first"), manager.Open("acme/second")
		for range 10 {
			time.Sleep(700 * time.Millisecond)
			assert.Same(t, first, manager.Open("acme/first"))
			assert.Same(t, second, manager.Open("acme/second"))
		}
		time.Sleep(time.Minute)
		assert.Equal(t, 1, manager.Len())
	})
}

func TestRepositoriesWithManyRefsDoNotEvictEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branchCount = 20_000
		logs, names := repolog.NewClient(objstore.NewMemory(), repolog.Options{MaxInlineRefCount: 100}), []reponame.Name{"acme/app", "acme/fork"}
		defer logs.Close()
		create := &repostate.Create{}
		for index := range branchCount {
			create.Refs = append(create.Refs, repostate.Ref{Name: fmt.Sprint("refs/heads/", index), ID: object.SHA1.HashObject(object.TypeBlob, nil)})
		}
		for _, name := range names {
			writer := logs.Open(name)
			result, err := writer.Submit(t.Context(), repostate.Operation{Create: create}, nil)
			require.NoError(t, err)
			writer.StoreRefTable(t.Context(), result.State)
		}
		manager := NewManager(logs, nil, Options{MemoryLimit: 10 * branchCount})
		defer manager.Close()
		opened := []*Repository{manager.Open(names[0]), manager.Open(names[1])}
		for _, repo := range slices.Repeat(opened, 3) {
			require.Same(t, repo, manager.Open(repo.Name))
			state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			ref, err := repo.Log.Refs.GetRef(t.Context(), state, "refs/heads/7")
			require.NoError(t, err)
			require.Equal(t, create.Refs[7].ID, ref.ID)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestKnownCommitsDoNotOutliveAPruning(t *testing.T) {
	repo, ids := newTestManager(t, Options{}).Open("acme/app"), []object.ID{object.SHA1.HashObject(object.TypeCommit, nil)}
	before := &repostate.State{}
	condemned := &repostate.State{Metadata: repostate.Metadata{Slot: 1, ValidationFloor: 1, Packs: []*repostate.Pack{{Condemned: true}}}}
	repo.SetKnownCommits(before, ids)
	repo.SetKnownCommits(condemned, ids)
	require.Equal(t, ids, repo.GetKnownCommits(before))
	require.Empty(t, repo.GetKnownCommits(&repostate.State{Metadata: repostate.Metadata{Slot: 2, ValidationFloor: 1}}))
}
