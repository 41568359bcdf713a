package httpserver_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// createLFSRepositories returns a store in which each of names has objectCount Git LFS entries and no ref.
func createLFSRepositories(t *testing.T, objectCount int, names ...reponame.Name) objstore.Store {
	store := objstore.NewMemory()
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	for _, name := range names {
		creation := &repostate.Create{}
		for index := range objectCount {
			creation.LFSObjects = append(creation.LFSObjects, repostate.LFSObject{OID: fmt.Sprintf("%064x", index), Size: 1, LFSPrefix: keys.GetLFSPrefix(name, 1)})
		}
		_, err := logs.Open(name).Submit(t.Context(), repostate.Operation{Create: creation}, nil)
		require.NoError(t, err)
	}
	time.Sleep(time.Minute) // A recently written log is busy, and is not evicted.
	return store
}

func startManager(t *testing.T, store objstore.Store, memoryLimit int64) *repository.Manager {
	logs := repolog.NewClient(store, repolog.Options{})
	t.Cleanup(logs.Close)
	manager := repository.NewManager(logs, nil, repository.Options{MemoryLimit: memoryLimit})
	t.Cleanup(manager.Close)
	return manager
}

func loadAdmittedState(ctx context.Context, t *testing.T, repo *repository.Repository) (release func()) {
	release, err := repo.Account.AdmitRead(ctx)
	require.NoError(t, err)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	require.NoError(t, err)
	require.Positive(t, state.LFSObjects.Len())
	return release
}

func TestStatesWithManyLFSObjectsAreEvictedAfterTheirRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit = 500_000
		names := []reponame.Name{"acme/a", "acme/b", "acme/c", "acme/d"}
		manager := startManager(t, createLFSRepositories(t, 2000, names...), memoryLimit)
		ctx, _ := admissiontest.NewContext(t, admission.States, 1<<30)
		for _, name := range names {
			loadAdmittedState(ctx, t, manager.Open(name))()
			assert.LessOrEqual(t, manager.GetByteCount(), int64(2*memoryLimit))
		}
	})
}

func TestRepositoryIsNotEvictedBetweenItsAdmissionAndItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []reponame.Name{"acme/a", "acme/b", "acme/c"}
		manager := startManager(t, createLFSRepositories(t, 2000, names...), 400_000)
		ctx, _ := admissiontest.NewContext(t, admission.States, 1<<30)
		admitted := manager.Open("acme/waiting")
		defer admitted.Account.AdmitWrite(ctx)()
		for _, name := range names {
			loadAdmittedState(ctx, t, manager.Open(name))()
		}
		time.Sleep(5 * time.Second)
		assert.Same(t, admitted, manager.Open("acme/waiting"))
	})
}

func TestLoadReservesMemoryForAllLFSEntries(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		manager := startManager(t, createLFSRepositories(t, 30_000, "acme/a"), 0)
		ctx, states := admissiontest.NewContext(t, admission.States, 1<<30)
		defer loadAdmittedState(ctx, t, manager.Open("acme/a"))()
		if unreservedBytes := manager.GetByteCount() - states.GetUsage().Held; unreservedBytes > 0 {
			violation = fmt.Errorf("the load took %d unreserved bytes", unreservedBytes)
		}
	})
	knownbug.ExpectFailure(t, violation, "unreserved bytes")
}

func TestLoadOfAWriteReservesMemory(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		manager := startManager(t, createLFSRepositories(t, 30_000, "acme/a"), 0)
		ctx, states := admissiontest.NewContext(t, admission.States, 1<<30)
		repo := manager.Open("acme/a")
		defer repo.Account.AdmitWrite(ctx)()
		_, err := repo.Log.ReadState(ctx, repolog.Fresh)
		require.NoError(t, err)
		if states.GetUsage().Held == 0 {
			violation = fmt.Errorf("the load took %d unreserved bytes", manager.GetByteCount())
		}
	})
	knownbug.ExpectFailure(t, violation, "unreserved bytes")
}

func TestConcurrentLoadsAreAdmittedByTheirStoredSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 32 << 20
		names := []reponame.Name{"acme/a", "acme/b", "acme/c", "acme/d"}
		manager := startManager(t, createLFSRepositories(t, 70_000, names...), 0)
		ctx, states := admissiontest.NewContext(t, admission.States, capacity)
		admitted := make(chan func(), len(names))
		for _, name := range names {
			go func() {
				release, err := manager.Open(name).Account.AdmitRead(admission.WithRepository(ctx, string(name)))
				assert.NoError(t, err)
				admitted <- release
			}()
			synctest.Wait()
		}
		assert.Len(t, admitted, 2, "one load of unknown size, and one that fills the namespace's share")
		assert.Greater(t, states.GetUsage().Held, int64(capacity/2))
		for range names {
			(<-admitted)()
		}
		assert.Zero(t, states.GetUsage().Held)
	})
}

func TestRunningRequestIsChargedForLFSEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := startManager(t, createLFSRepositories(t, 2000, "acme/a"), 0)
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.States: {Capacity: 1 << 30}, admission.Refs: {Capacity: 1 << 30},
		}})
		defer loadAdmittedState(budget.NewContext(t.Context(), "acme/a", admission.High), t, manager.Open("acme/a"))()
		time.Sleep(5 * time.Second)
		assert.Greater(t, budget.GetPools()[admission.Refs].GetUsage().Held, manager.GetByteCount()/2)
	})
}

func TestListWaitsForMemoryAndThenEndsItsPage(t *testing.T) {
	names := []reponame.Name{"acme/a", "acme/b", "acme/c"}
	for busyTime, expectedPageCount := range map[time.Duration]int{10 * time.Second: 1, time.Hour: 3} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, createLFSRepositories(t, 2000, names...))
			ctx, states := admissiontest.NewBusyContext(t, admission.States, busyTime)
			query, startedAt := repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10}, time.Now()
			var listedNames []reponame.Name
			for range expectedPageCount {
				page, err := instance.Node.Admin.List(ctx, query)
				require.NoError(t, err)
				for _, description := range page.Repositories {
					listedNames = append(listedNames, description.Name)
				}
				query.After = page.Next
			}
			assert.Empty(t, query.After)
			assert.Equal(t, names, listedNames)
			assert.GreaterOrEqual(t, time.Since(startedAt), 10*time.Second)
			assert.Less(t, time.Since(startedAt), 2*time.Minute)
			assert.Zero(t, states.GetUsage().WaitingCount)
		})
	}
}

func TestEachListPageWaitsForMemoryInOneQueue(t *testing.T) {
	t.Run("one namespace", func(t *testing.T) { checkListBesideABusyOne(t, "busy/%d") })
	t.Run("many namespaces", func(t *testing.T) { checkListBesideABusyOne(t, "busy-%d/app") })
}

func checkListBesideABusyOne(t *testing.T, busyNameFormat string) {
	names := []reponame.Name{"quiet/a", "quiet/b"}
	for index := range 60 {
		names = append(names, reponame.Name(fmt.Sprintf(busyNameFormat, index)))
	}
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, createLFSRepositories(t, 2000, names...))
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.States: {Capacity: 8 << 20}}})
		measureList := func(prefix string) time.Duration {
			startedAt := time.Now()
			_, err := instance.Node.Admin.List(budget.NewContext(t.Context(), "", admission.High), repoadmin.ListQuery{Prefixes: []string{prefix}, Limit: 100})
			assert.NoError(t, err)
			return time.Since(startedAt)
		}
		busyDuration := make(chan time.Duration)
		go func() { busyDuration <- measureList("busy") }()
		require.Eventually(t, func() bool { return budget.GetPools()[admission.States].GetUsage().WaitingCount > 40 }, time.Minute, time.Millisecond)
		quietDuration := measureList("quiet/")
		assert.Less(t, quietDuration, <-busyDuration/4)
	})
}

func TestStalledLoadsOfOneNamespaceDelayNoLoadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []reponame.Name{"acme/a", "acme/b", "other/a"}
		manager := startManager(t, createLFSRepositories(t, 70_000, names...), 0)
		ctx, _ := admissiontest.NewContext(t, admission.States, 32<<20)
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond) // An admission without a load ends after a second.
		defer cancel()
		for _, name := range names {
			release, err := manager.Open(name).Account.AdmitRead(admission.WithRepository(ctx, string(name)))
			require.NoError(t, err, name)
			defer release()
		}
	})
}
