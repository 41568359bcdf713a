package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

const restoredName reponame.Name = "acme/restored"

func (f *fixture) revokeSubject(subject string) {
	entry := revocation.Entry{RevokedAt: time.Now()}
	require.NoError(f.t, revocation.AddEntry(f.t.Context(), f.source, revocation.NewSubjectTarget(subject), entry))
}

func isRevoked(t *testing.T, store objstore.Store, subject string) bool {
	list, err := revocation.NewCache(store).LoadRecentList(t.Context())
	require.NoError(t, err)
	_, found := list.FindEntry(revocation.NewSubjectTarget(subject), time.Now())
	return found
}

func TestRestoreMergesLaterRevocations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.revokeSubject("in snapshot 1")
		f.createSnapshot()
		f.revokeSubject("in snapshot 2")
		f.createSnapshot()
		f.revokeSubject("in the source")

		target, options := objstore.NewMemory(), f.newRestoreOptions(1)
		options.OpenSource = func(context.Context, archive.Source) (objstore.Store, error) { return nil, objstore.ErrUnavailable }
		result, err := restore.RestoreBucket(t.Context(), f.backup, target, options)
		require.NoError(t, err)
		assert.NotEmpty(t, result.SourceError)
		assert.True(t, isRevoked(t, target, "in snapshot 1"))
		assert.True(t, isRevoked(t, target, "in snapshot 2"))
		assert.False(t, isRevoked(t, target, "in the source"))

		_, err = restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
		require.NoError(t, err)
		assert.True(t, isRevoked(t, target, "in the source"))
	})
}

func TestRestoreRefusesATargetInUse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.createSnapshot()
		for _, target := range []objstore.Store{f.source, f.restoreSnapshot(1)} {
			_, err := restore.RestoreBucket(t.Context(), f.backup, objstore.WithoutWrites(target), f.newRestoreOptions(2))
			require.ErrorIs(t, err, restore.ErrTargetInUse)
		}
		_, err := f.restoreRepository(t.Context(), project, project)
		require.ErrorIs(t, err, restore.ErrTargetInUse)
		_, err = f.restoreRepository(t.Context(), other, other)
		require.ErrorIs(t, err, restore.ErrNoRepository)
	})
}

func TestWorkersShareARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 400 {
			f.pushBranch(reponame.Name(fmt.Sprint("acme/r", index)), "main")
		}
		captureOptions := newCaptureOptions()
		captureOptions.ShardSize = 20
		_, err := capture.Create(t.Context(), f.source, f.backup, captureOptions)
		require.NoError(t, err)
		measureRestore := func(workerCount int) time.Duration {
			target, options, startedAt := objstore.NewMemory(), f.newRestoreOptions(0), time.Now()
			options.Concurrency = 2
			var workers sync.WaitGroup
			for range workerCount {
				workers.Go(func() {
					_, err := restore.RestoreBucket(t.Context(), storetest.NewRecorder(f.backup, time.Second), target, options)
					assert.NoError(t, err)
					assert.Len(t, listLogNames(t, target), 400)
				})
			}
			workers.Wait()
			requireSameLogs(t, f.source, target)
			return time.Since(startedAt)
		}
		assert.Less(t, 3*measureRestore(4), measureRestore(1))
	})
}

func TestSweepsFinishTheWorkThatASnapshotLeftAndVisitNoSettledRepository(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []reponame.Name{project, other, "idle/settled"} {
			f.pushBranch(name, "main")
			f.RequireCollect(name, zeroGrace)
		}
		f.StartFork(project, fork)
		f.deleteRepository(other)
		f.pushBranch("acme/unsettled", "main")
		f.createSnapshot()

		restored := newFixture(t, f.restoreSnapshot(0), nil)
		for range 8 {
			_, err := restored.CollectActive(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, maintenance.Observer{})
			require.NoError(t, err)
			time.Sleep(maintenance.DefaultRetention / 4)
		}
		assert.Empty(t, replayLog(t, restored.source, project).Pins)
		for _, prefix := range []string{keys.UploadsRoot, keys.DueRoot, keys.GetPrefix(keys.PacksRoot, other)} {
			assert.Empty(t, maintenancetest.ListKeys(t, restored.source, prefix))
		}
		for _, request := range restored.Recorder.GetStats().Requests {
			assert.NotContains(t, request.Key, "idle/")
		}
		requireAllIntact(t, restored.source)
	})
}

func TestRefsOfASettledRepositoryExpireAfterARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.pushBranch(project, "topic")
		changes := repoadmin.Changes{RefRules: []repostate.RefRule{{Pattern: "topic", ExpireAfterSeconds: 24 * 60 * 60}}}
		_, err := f.Node.Admin.Configure(t.Context(), "tester", project, changes)
		require.NoError(t, err)
		f.RequireCollect(project, zeroGrace)
		f.createSnapshot()
		time.Sleep(12 * time.Hour)

		restored := newFixture(t, f.restoreSnapshot(0), f.backup)
		_, err = restored.restoreRepository(t.Context(), project, restoredName)
		require.NoError(t, err)
		requireRefCountAfterSweeps := func(hourCount, expectedRefCount int) {
			for range hourCount {
				time.Sleep(time.Hour)
				require.NoError(t, restored.Sweep(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, time.Hour))
			}
			for _, name := range []reponame.Name{project, restoredName} {
				require.Len(t, listRefs(replayLog(t, restored.source, name)), expectedRefCount, name)
			}
		}
		requireRefCountAfterSweeps(11, 2)
		requireRefCountAfterSweeps(3, 1)
	})
}

func TestRestoredForkHasItsSettingsAndSharesNothing(t *testing.T) {
	for _, target := range []reponame.Name{restoredName, fork} {
		t.Run(string(target), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.populateBucket()
				f.createSnapshot()
				expected := replayLog(t, f.source, fork)
				removeRepository := func(name reponame.Name) {
					f.deleteRepository(name)
					f.RequireCollect(name, purgePolicy)
				}
				removeRepository(fork)
				removeRepository(project)

				_, err := newFixture(t, f.source, f.backup).restoreRepository(t.Context(), fork, target)
				require.NoError(t, err)
				actual := replayLog(t, f.source, target)
				expected.ForkedFrom, expected.OriginSlot = "", 0
				assert.Equal(t, expected.Settings, actual.Settings)
				assert.Equal(t, listRefs(expected), listRefs(actual))
				maintenancetest.RequireIntact(t, f.source, target)
				tip := maintenancetest.Commit{ID: listRefs(actual)["refs/heads/topic"]}
				f.Push(target, "topic", tip, maintenancetest.NewCommit("child", tip))
				_, err = f.restoreRepository(t.Context(), fork, target)
				require.ErrorIs(t, err, restore.ErrTargetInUse)
				f.RequireCollect(target, purgePolicy)
				assert.Equal(t, 2, maintenancetest.RequireIntact(t, f.source, target).LFSObjectCount)

				removeRepository(target)
				for _, key := range maintenancetest.ListKeys(t, f.source, "") {
					assert.False(t, strings.Contains(key, "acme/") && (strings.HasPrefix(key, keys.LFSRoot) || strings.HasSuffix(key, ".pack")), key)
				}
			})
		})
	}
}

func TestRestoreOfOneRepositoryCopiesAgainWhatCollectionHasDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		restorer := newFixture(t, f.source, f.backup)
		pause := restorer.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot)
		})
		var collector sync.WaitGroup
		collector.Go(func() {
			<-pause.Reached
			assert.Positive(t, f.RequireCollect(restoredName, purgePolicy).Deleted.KeyCount)
			pause.Resume()
		})
		_, err := restorer.restoreRepository(t.Context(), fork, restoredName)
		collector.Wait()
		require.NoError(t, err)
		maintenancetest.RequireIntact(t, f.source, restoredName)
		f.deleteRepository(restoredName)
		f.RequireCollect(restoredName, purgePolicy)
		assert.Empty(t, maintenancetest.ListKeys(t, f.source, keys.GetPrefix(keys.LFSRoot, restoredName)))
	})
}

func TestLostIndexSegmentCostsOnlyItsShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 12 {
			f.pushBranch(reponame.Name(fmt.Sprint("acme/r", index)), "main")
		}
		options, backup := newCaptureOptions(), archive.Open(f.backup)
		options.ShardSize = 4
		created, err := capture.Create(t.Context(), f.source, f.backup, options)
		require.NoError(t, err)
		index, err := backup.ReadIndex(t.Context(), created.Snapshot)
		require.NoError(t, err)
		require.NoError(t, f.backup.Delete(t.Context(), backup.OpenIndex().GetKey(index.Shards[1].Segments[0].Blob)))

		target, result := f.restoreDamagedSnapshot(0)
		require.Len(t, result.Problems, 1)
		assert.Contains(t, result.Problems[0].Message, "4 repositories with names after")
		assert.Len(t, listLogNames(t, target), 8)
		requireAllIntact(t, target)
	})
}

func TestIncrementalSnapshotCapturesTheSlotsOfARecovery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, "lost")
		f.createSnapshot()
		copied := newFixture(t, cloneStore(t, f.source), f.backup)
		deletePrefix(t, copied.source, keys.LFSRoot)
		objects, err := odb.NewCache(copied.source, odb.CacheOptions{})
		require.NoError(t, err)
		defer objects.Close()
		_, err = recovery.Run(t.Context(), recovery.Options{Store: copied.source, Objects: objects})
		require.NoError(t, err)

		assert.EqualValues(t, 1, copied.createSnapshot().ChangedCount)
		copied.requireCurrentSnapshot()
	})
}
