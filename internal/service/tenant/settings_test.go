package tenant_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

var importList = revocation.NewListImporter(new(objstore.Clock))

func listNamespacesOfOneShard(count int) (namespaces []string) {
	for index := 0; len(namespaces) < count; index++ {
		if namespace := fmt.Sprint("tenant", index); tenant.GetShard(namespace) == 0 {
			namespaces = append(namespaces, namespace)
		}
	}
	return namespaces
}

type overwritingStore struct{ objstore.Store }

func newOverwritingStore(store objstore.Store) objstore.Store {
	return overwritingStore{storetest.IgnoreWriteConditions(store)}
}

func (overwritingStore) GetProfile() objstore.Profile { return objstore.VersityProfile }

var storeWrappers = map[string]func(objstore.Store) objstore.Store{
	"conditional": func(store objstore.Store) objstore.Store { return store },
	"overwriting": newOverwritingStore,
}

func TestConcurrentUpdatesOfOneShardAreAllKept(t *testing.T) {
	for name, wrap := range storeWrappers {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.store = wrap(f.store)
				namespaces := listNamespacesOfOneShard(8)
				var writers sync.WaitGroup
				for index, namespace := range namespaces {
					writer := f.startServer()
					writers.Go(func() { writer.setSettings(namespace, tenant.Settings{MaxBytes: int64(index + 1)}) })
				}
				writers.Go(func() {
					assert.NoError(t, revocation.AddEntry(t.Context(), f.store, revocation.NewSubjectTarget("agent"), revocation.Entry{}))
				})
				writers.Wait()
				reader := f.startServer()
				for index, namespace := range namespaces {
					assert.EqualValues(t, index+1, reader.loadSettings(namespace).MaxBytes)
				}
				reader.setSettings(namespaces[0], tenant.Settings{})
				assert.Len(t, maintenancetest.ListKeys(t, f.store, keys.SettingsRoot), 1)
			})
		})
	}
}

func TestInterruptedUpdateAppliesWhollyOrNever(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		namespaces := listNamespacesOfOneShard(2)
		f.startServer().setSettings(namespaces[0], tenant.Settings{MaxBytes: 1})
		for writeCount := range int64(3) {
			crashing := (&fixture{t: t, store: maintenancetest.FailWritesAfter(f.store, writeCount)}).startServer()
			_, err := crashing.Node.Namespaces.UpdateSettings(t.Context(), namespaces[0], func(settings *tenant.Settings) error {
				settings.ReadOnly = true
				return nil
			})
			assert.Equal(t, writeCount == 2, err == nil)
			f.startServer().setSettings(namespaces[1], tenant.Settings{MaxBytes: writeCount + 1})
			assert.Equal(t, err == nil, f.startServer().loadSettings(namespaces[0]).ReadOnly)
		}
	})
}

func TestReaderOfAReplacedShardUsesItsSuccessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer, reader := f.startServer(), f.startServer()
		writer.setSettings("acme", tenant.Settings{MaxBytes: 1})
		reader.loadSettings("globex")
		writer.setSettings("acme", tenant.Settings{MaxBytes: 2})
		assert.EqualValues(t, 2, reader.loadSettings("acme").MaxBytes)
	})
}

func TestDamagedShardRefusesWritesAndNamesItsKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startServer().setSettings("acme", tenant.Settings{ReadOnly: true})
		key := maintenancetest.ListKeys(t, f.store, keys.SettingsRoot)[0]
		require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody([]byte("damaged"))))
		instance := f.startServer()
		_, err := instance.TryPush(t.Context(), "acme/app", "main", maintenancetest.Commit{}, f.newCommit(1))
		require.ErrorContains(t, err, key)
		require.NoError(t, f.store.Delete(t.Context(), key))
		instance.setSettings("acme", tenant.Settings{ReadOnly: true})
		assert.False(t, instance.pushBytes("acme/app", 1).IsAccepted())
	})
}

func TestLostShardRefusesWritesUntilAnUpdate(t *testing.T) {
	for name, wrap := range storeWrappers {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.store = wrap(f.store)
				f.startServer().setSettings("acme", tenant.Settings{ReadOnly: true})
				require.NoError(t, f.store.Delete(t.Context(), maintenancetest.ListKeys(t, f.store, keys.SettingsRoot)...))
				lostPrefix := keys.GetSettingsPrefix(tenant.GetShard("acme"))

				instance := f.startServer()
				_, err := instance.TryPush(t.Context(), "acme/app", "main", maintenancetest.Commit{}, f.newCommit(1))
				require.ErrorContains(t, err, lostPrefix)
				_, err = revocation.ExportList(t.Context(), f.store)
				require.ErrorContains(t, err, lostPrefix)
				assert.Zero(t, instance.loadSettings("globex"))

				instance.setSettings("acme", tenant.Settings{})
				assert.Zero(t, f.startServer().loadSettings("acme"))
			})
		})
	}
}

func TestImportKeepsTheLaterSettingsInEitherOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.startServer()
		var exports [2][]byte
		for index, settings := range []tenant.Settings{{ReadOnly: true}, {}} {
			source.setSettings("acme", settings)
			source.setSettings(fmt.Sprint("other", index), tenant.Settings{MaxBytes: 7})
			time.Sleep(time.Second)
			var err error
			exports[index], err = revocation.ExportList(t.Context(), f.store)
			require.NoError(t, err)
		}
		for first := range exports {
			target := &fixture{t: t, store: objstore.NewMemory()}
			require.NoError(t, importList(t.Context(), target.store, exports[first]))
			assert.Equal(t, first == 0, target.startServer().loadSettings("acme").ReadOnly)
			require.NoError(t, importList(t.Context(), target.store, exports[1-first]))
			exported, err := revocation.ExportList(t.Context(), target.store)
			require.NoError(t, err)
			assert.Equal(t, exports[1], exported)
		}
	})
}
