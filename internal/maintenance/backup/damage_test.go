package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// damageKinds holds functions that return store with the object under key damaged.
var damageKinds = map[string]func(t *testing.T, store objstore.Store, key string) objstore.Store{
	"lost": func(t *testing.T, store objstore.Store, key string) objstore.Store {
		deletePrefix(t, store, key)
		return store
	},
	"corrupt": func(t *testing.T, store objstore.Store, key string) objstore.Store {
		flipByte(t, store, key)
		return store
	},
	"unreadable": func(_ *testing.T, store objstore.Store, key string) objstore.Store {
		return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == key {
				return objstore.Response{}, objstore.ErrUnavailable
			}
			return send(ctx)
		})
	},
}

func TestDamagedRepositoryIsReportedUntilItIsIntactAndCostsNoOtherItsBackup(t *testing.T) {
	for subject, getKey := range map[string]func(*fixture) string{
		"slot":       func(*fixture) string { return keys.GetSlotKey(project, 3) },
		"pack":       func(f *fixture) string { return f.Sync(project).Packs[2].Key },
		"LFS object": func(f *fixture) string { return maintenancetest.ListKeys(f.t, f.source, keys.LFSRoot)[0] },
	} {
		for kind, damageKey := range damageKinds {
			t.Run(kind+" "+subject, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.pushBranch(project, "main")
					f.createSnapshot()
					f.pushBranch(project, "inherited")
					f.forkRepository(project, fork)
					f.pushBranch(project, "topic")
					f.addLFSObject(project, "large")
					f.pushBranch(other, "main")

					damaged := newFixture(t, damageKey(t, cloneStore(t, f.source), getKey(f)), f.backup)
					for range 2 {
						assert.Equal(t, []reponame.Name{project}, listProblemNames(damaged.createDamagedSnapshot().Problems))
					}
					assert.Equal(t, []reponame.Name{project}, listProblemNames(f.verifySnapshot(check.Options{})))
					target, result := f.restoreDamagedSnapshot(0)
					assert.Equal(t, []reponame.Name{project}, listProblemNames(result.Problems))
					assert.Contains(t, listRefs(replayLog(t, target, project)), "refs/heads/main")
					maintenancetest.RequireIntact(t, target, other)
					for _, pack := range f.Sync(fork).Packs {
						assert.Equal(t, readObject(t, f.source, pack.Key), readObject(t, target, pack.Key))
					}

					f.createSnapshot()
					f.requireCurrentSnapshot()
				})
			})
		}
	}
}

func TestLostLogKeepsItsLastCapturedState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		emptied := newFixture(t, objstore.NewMemory(), f.backup)
		assert.Equal(t, []reponame.Name{project}, listProblemNames(emptied.createDamagedSnapshot().Problems))
		f.pruneBackup(1)
		target, _ := f.restoreDamagedSnapshot(0)
		requireSameLogs(t, f.source, target)
		requireAllIntact(t, target)
	})
}

func isIntact(t *testing.T, store objstore.Store, name reponame.Name) bool {
	report, err := maintenancetest.StartInstance(t, store).Verify(name)
	return err == nil && len(report.Problems) == 0
}

func TestVerifyFindsEveryDamagedKeyAndANewCopyReplacesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		require.Empty(t, f.verifySnapshot(check.Options{Quick: true}))
		for _, key := range maintenancetest.ListKeys(t, f.backup, "") {
			damaged := newFixture(t, f.source, cloneStore(t, f.backup))
			flipByte(t, damaged.backup, key)
			assert.NotEmpty(t, damaged.verifySnapshot(check.Options{}), key)
			options := newCaptureOptions()
			if name, isData := keys.ParseRepository(key); isData {
				target, result := damaged.restoreDamagedSnapshot(0)
				expectedNames := []reponame.Name{name}
				if name == project && !isIntact(t, target, fork) {
					expectedNames = []reponame.Name{fork, project}
				}
				assert.Equal(t, expectedNames, listProblemNames(result.Problems))
				assert.GreaterOrEqual(t, len(listLogNames(t, target)), len(listLogNames(t, f.source))-1)
				deletePrefix(t, damaged.backup, key)
				assert.NotEmpty(t, damaged.verifySnapshot(check.Options{Quick: true}), key)
				options.Recopy = []reponame.Name{name}
			} else {
				options.Full = true
			}
			_, err := capture.Create(t.Context(), f.source, damaged.backup, options)
			require.NoError(t, err)
			damaged.pruneBackup(1)
			damaged.requireCurrentSnapshot()
		}
	})
}

func TestChangedRepositoryWithALostManifestIsCopiedAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		deletePrefix(t, f.backup, archive.DataRoot)
		f.pushBranch(project, "topic")
		assert.Equal(t, []reponame.Name{project}, listProblemNames(f.createSnapshot().Warnings))
		f.requireCurrentSnapshot()
	})
}
