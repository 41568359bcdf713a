package backup_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const renamed reponame.Name = "acme/renamed"

var defaultPolicy = maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}

// tryCollectForAMonth runs the collections of five weeks, and returns the errors of the repositories.
func (f *fixture) tryCollectForAMonth() (failures []error) {
	var mutex sync.Mutex
	observer := maintenance.Observer{OnReport: func(_ maintenance.Report, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, err)
		}
	}}
	for _, interval := range []time.Duration{2 * time.Hour, 2 * time.Hour, maintenance.DefaultRetention, maintenance.DefaultRetention, 7 * 24 * time.Hour} {
		time.Sleep(interval)
		_, err := f.CollectActive(f.t.Context(), defaultPolicy, observer)
		require.NoError(f.t, err)
	}
	return failures
}

func (f *fixture) collectForAMonth() {
	f.t.Helper()
	require.NoError(f.t, errors.Join(f.tryCollectForAMonth()...))
}

func (f *fixture) deleteSlot(name reponame.Name, slot uint64) {
	require.NoError(f.t, f.source.Delete(f.t.Context(), keys.GetSlotKey(name, slot)))
}

// newColdCopy returns a fixture with the same backup, on a copy of the bucket without the tails of the logs.
func (f *fixture) newColdCopy() *fixture {
	copied := newFixture(f.t, cloneStore(f.t, f.source), f.backup)
	deletePrefix(f.t, copied.source, keys.DerivedRoot)
	return copied
}

// forkSuccessors holds what may become of a fork. Each function returns the name that then has its content.
var forkSuccessors = map[string]func(*fixture) reponame.Name{
	"active": func(*fixture) reponame.Name { return fork },
	"renamed": func(f *fixture) reponame.Name {
		f.renameRepository(fork, renamed)
		return renamed
	},
	"deleted": func(f *fixture) reponame.Name {
		f.deleteRepository(fork)
		return fork
	},
}

// requireLFSObjects undoes the deletion of name, if any, and requires it to be intact with expectedCount Git LFS objects.
func (f *fixture) requireLFSObjects(name reponame.Name, expectedCount int) {
	f.t.Helper()
	if !f.Sync(name).Exists() {
		_, err := f.Node.Admin.Restore(f.t.Context(), "tester", name, repoadmin.RestoreOptions{})
		require.NoError(f.t, err)
	}
	require.Equal(f.t, expectedCount, maintenancetest.RequireIntact(f.t, f.source, name).LFSObjectCount)
}

func TestForkOfADamagedSourceIsRestoredWholeAndOutlastsCollection(t *testing.T) {
	for status, changeFork := range forkSuccessors {
		for laterPushCount := range 3 {
			t.Run(fmt.Sprintf("%s, %d pushes after the snapshot", status, laterPushCount), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.pushBranch(project, "main")
					f.pushBranch(project, "second")
					f.createSnapshot()
					for index := range laterPushCount {
						f.pushBranch(project, fmt.Sprint("later", index))
					}
					f.addLFSObject(project, "inherited")
					f.forkRepository(project, fork)
					holder := changeFork(f)
					f.deleteSlot(project, 3)
					require.Equal(t, []reponame.Name{project}, listProblemNames(f.createDamagedSnapshot().Problems))
					require.Equal(t, []reponame.Name{project}, listProblemNames(f.verifySnapshot(check.Options{})))

					target, result := f.restoreDamagedSnapshot(0)
					require.Equal(t, []reponame.Name{project}, listProblemNames(result.Problems))
					restored := newFixture(t, target, nil)
					restored.requireLFSObjects(holder, 1)
					restored.RequireCollect(project, zeroGrace)
					restored.pushBranch(project, "restored")
					restored.collectForAMonth()
					restored.requireLFSObjects(holder, 1)
					maintenancetest.RequireIntact(t, target, project)
				})
			})
		}
	}
}

func TestUnchangedForkGetsItsOwnCopiesWhenItsPinVanishes(t *testing.T) {
	for status, changeFork := range forkSuccessors {
		t.Run(status, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.addLFSObject(project, "inherited")
				f.pushBranch(project, "topic")
				f.forkRepository(project, fork)
				holder := changeFork(f)
				f.createSnapshot()

				replica := f.newColdCopy()
				replica.deleteSlot(project, f.Sync(project).Slot)
				maintenancetest.RequireRecover(t, replica.source, recovery.Options{})
				replica.createSnapshot()
				replica.deleteRepository(project)
				replica.RequireCollect(project, purgePolicy)
				replica.createSnapshot()
				replica.pruneBackup(1)
				require.Empty(t, replica.verifySnapshot(check.Options{}))
				newFixture(t, replica.restoreSnapshot(0), nil).requireLFSObjects(holder, 1)
			})
		})
	}
}

func TestLastCapturedStateOfADamagedForkKeepsThePacksThatItsSourceHasReleased(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, "inherited")
		f.forkRepository(project, fork)
		f.createSnapshot()
		for _, name := range []reponame.Name{project, fork, project} {
			if f.Sync(name).Exists() {
				f.deleteRepository(name)
			}
			f.RequireCollect(name, purgePolicy)
		}
		require.Empty(t, maintenancetest.ListKeys(t, f.source, keys.LFSRoot))
		f.deleteSlot(fork, 2)
		require.Equal(t, []reponame.Name{fork}, listProblemNames(f.createDamagedSnapshot().Problems))
		f.pruneBackup(1)
		target, _ := f.restoreDamagedSnapshot(0)
		newFixture(t, target, nil).requireLFSObjects(fork, 1)
	})
}

func TestLostFileIsReportedForEachRepositoryThatHasInheritedIt(t *testing.T) {
	prepare := func(f *fixture) (packKey string) {
		f.pushBranch(project, "main")
		f.forkRepository(project, other)
		f.pushBranch(project, "lost")
		packKey = f.Sync(project).Packs[1].Key
		f.renameRepository(project, renamed)
		f.forkRepository(renamed, fork)
		return packKey
	}
	expectedNames := []reponame.Name{fork, project, renamed}
	requireReports := func(f *fixture) {
		_, result := f.restoreDamagedSnapshot(0)
		for _, problems := range [][]archive.Problem{result.Problems, f.verifySnapshot(check.Options{}), f.verifySnapshot(check.Options{Quick: true})} {
			require.Equal(f.t, expectedNames, listProblemNames(problems))
		}
	}
	t.Run("in the store", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			deletePrefix(t, f.source, prepare(f))
			require.Equal(t, expectedNames, listProblemNames(f.createDamagedSnapshot().Problems))
			requireReports(f)
		})
	})
	t.Run("in the backup", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			packKey := prepare(f)
			f.createSnapshot()
			deletePrefix(t, f.backup, findBlobKey(t, f.backup, readObject(t, f.source, packKey)))
			requireReports(f)
		})
	})
}

func findBlobKey(t *testing.T, backup objstore.Store, content []byte) string {
	for _, key := range maintenancetest.ListKeys(t, backup, "") {
		if string(readObject(t, backup, key)) == string(content) {
			return key
		}
	}
	require.FailNow(t, "the backup has no blob with that content")
	return ""
}

func TestLFSObjectThatARecoveryHasDroppedIsNotExpectedWhenItsPrefixReturns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, "kept")
		f.addLFSObject(project, "lost")
		f.renameRepository(project, renamed)
		recovered := f.newColdCopy()
		deletePrefix(t, recovered.source, fmt.Sprintf("%s%x", keys.GetLFSPrefix(project, 1), sha256.Sum256([]byte("lost"))))
		maintenancetest.RequireRecover(t, recovered.source, recovery.Options{})
		recovered.createSnapshot()
		recovered.renameRepository(renamed, project)
		recovered.deleteRepository(project)
		recovered.createSnapshot()
		require.Empty(t, recovered.verifySnapshot(check.Options{}))
		newFixture(t, recovered.restoreSnapshot(0), nil).requireLFSObjects(project, 1)
	})
}
