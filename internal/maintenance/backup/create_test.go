package backup_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// runBefore returns a store that calls action before the first request for a key with prefix. That request and
// all later ones with prefix wait for a minute first, so every other request of the caller has ended by then.
func runBefore(store objstore.Store, prefix string, action func()) objstore.Store {
	first, done := make(chan struct{}, 1), make(chan struct{})
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if strings.HasPrefix(request.Key, prefix) {
			select {
			case first <- struct{}{}:
				time.Sleep(time.Minute)
				action()
				close(done)
			case <-done:
			}
		}
		return send(ctx)
	})
}

// createSnapshotAround captures every log but that of lateName before action, and that one after it.
func (f *fixture) createSnapshotAround(lateName reponame.Name, action func()) {
	result, err := capture.Create(f.t.Context(), runBefore(f.source, keys.GetSlotsPrefix(lateName), action), f.backup, newCaptureOptions())
	require.NoError(f.t, err)
	require.Empty(f.t, result.Problems)
}

func TestSnapshotHasBothLogsOfEachStepOfAForkOrRename(t *testing.T) {
	source, target := randomNames[0], randomNames[1]
	forkAgain := func(f *fixture) { f.forkRepository(source, target) }
	removeFork := func(f *fixture) {
		f.RequireCollect(source, zeroGrace)
		f.deleteRepository(target)
		f.RequireCollect(target, purgePolicy)
	}
	for name, test := range map[string]struct{ prepare, overlap func(*fixture) }{
		"fork":           {overlap: forkAgain},
		"rename":         {overlap: func(f *fixture) { f.renameRepository(source, target) }},
		"release of pin": {prepare: forkAgain, overlap: removeFork},
		"short-lived fork": {overlap: func(f *fixture) {
			forkAgain(f)
			removeFork(f)
		}},
		"rename and return": {overlap: func(f *fixture) {
			f.renameRepository(source, target)
			f.renameRepository(target, source)
		}},
	} {
		for _, lateName := range []reponame.Name{source, target} {
			t.Run(fmt.Sprintf("%s, %s is read late", name, lateName), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.pushBranch(source, "main")
					f.pushBranch(target, "former")
					f.deleteRepository(target)
					if test.prepare != nil {
						test.prepare(f)
					}
					f.createSnapshotAround(lateName, func() { test.overlap(f) })
					requireAgreement(t, f.restoreSnapshot(0))
				})
			})
		}
	}
}

func TestSnapshotEndsWhileEveryPackIsReplacedFasterThanItIsUploaded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		ctx, stopLoad := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stopLoad()
		var load sync.WaitGroup
		load.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				f.pushBranch(project, fmt.Sprint("branch", index))
				f.RequireCollect(project, zeroGrace)
			}
		})
		firstKey := f.Sync(project).Packs[0].Key
		source := storetest.NewRecorder(runBefore(f.source, firstKey, func() {}), time.Millisecond)
		result, err := capture.Create(ctx, source, storetest.NewRecorder(f.backup, 20*time.Second), newCaptureOptions())
		stopLoad()
		load.Wait()
		require.NoError(t, err)
		assert.Empty(t, result.Problems)
		assert.Contains(t, listRefs(replayLog(t, f.restoreSnapshot(0), project)), "refs/heads/main")
	})
}

func TestVanishedPackMakesTheSnapshotCaptureALaterSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		source := runBefore(f.source, f.Sync(project).Packs[0].Key, func() { f.RequireCollect(project, zeroGrace) })
		result, err := capture.Create(t.Context(), source, f.backup, newCaptureOptions())
		require.NoError(t, err)
		assert.Empty(t, result.Problems)
		f.requireCurrentSnapshot()
	})
}

// countRequests takes a snapshot, and counts the requests to either store that name a repository with namePrefix.
func (f *fixture) countRequests(namePrefix string) (requestCount int) {
	source, backup := storetest.NewRecorder(f.source, 0), storetest.NewRecorder(f.backup, 0)
	_, err := capture.Create(f.t.Context(), source, backup, newCaptureOptions())
	require.NoError(f.t, err)
	for _, request := range slices.Concat(source.GetStats().Requests, backup.GetStats().Requests) {
		if strings.Contains(request.Key, namePrefix) {
			requestCount++
		}
	}
	return requestCount
}

func TestUnchangedRepositoriesCostNoRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []reponame.Name{project, "idle/pushed", "idle/settled", "idle/deleted", "idle/renamed"} {
			f.pushBranch(name, "main")
		}
		f.forkRepository("idle/pushed", "idle/fork")
		f.RequireCollect("idle/settled", zeroGrace)
		f.deleteRepository("idle/deleted")
		f.renameRepository("idle/renamed", "idle/target")
		f.createSnapshot()
		f.pushBranch(project, "topic")
		assert.Zero(t, f.countRequests("idle/"))
		f.requireCurrentSnapshot()

		f.RequireCollect(project, maintenance.Policy{Grace: time.Hour, Retention: time.Hour, Exhaustive: true})
		f.createSnapshot()
		assert.Equal(t, 1, f.countRequests(string(project)), "its replaced uploads are not fenced yet")
	})
}

func TestChangeIsFoundAfterCollectionHasDeletedItsUploads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		for index, name := range []reponame.Name{project, project, other} {
			f.createSnapshot()
			f.pushBranch(name, fmt.Sprint("branch", index))
			f.RequireCollect(name, zeroGrace)
			require.Empty(t, maintenancetest.ListKeys(t, f.source, keys.UploadsRoot))
			assert.Len(t, maintenancetest.ListKeys(t, f.source, keys.GetPrefix(keys.HeadsRoot, name)), 1)
			assert.EqualValues(t, 1, f.createSnapshot().ChangedCount)
			f.requireCurrentSnapshot()
		}
	})
}

func TestChangeIsFoundIfItsUploadPrecedesTheLastSnapshot(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		pause := f.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		var pusher sync.WaitGroup
		pusher.Go(func() { f.pushBranch(project, "topic") })
		<-pause.Reached
		f.createSnapshot()
		pause.Resume()
		pusher.Wait()
		f.createSnapshot()
		f.requireCurrentSnapshot()
	})
}

func TestListingThatOmitsSlotsOrSnapshotsDropsNone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		omitKeys := func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindList && (strings.HasPrefix(request.Key, keys.GetPrefix(keys.LogRoot, project)) || request.Key == "snapshots/") {
				return objstore.Response{}, nil
			}
			return send(ctx)
		}
		faulty := newFixture(t, objstore.Intercept(f.source, omitKeys), objstore.Intercept(f.backup, omitKeys))
		for index := range 9 {
			if f.pushBranch(project, fmt.Sprint("branch", index)); index%3 == 2 {
				faulty.createSnapshot()
			}
		}
		assert.Equal(t, []uint64{2, 3}, faulty.pruneBackup(2).KeptNumbers)
		f.restoreSnapshot(2)
		f.requireCurrentSnapshot()
	})
}

func TestLongLogIsBundledAndResumedFromItsCheckpoint(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := f.pushBranch(project, "main")
		commit.Pack = nil
		for index := range 600 {
			if f.Push(project, fmt.Sprint(strings.Repeat("b", 200), index), noCommit, commit); index%50 == 49 {
				f.createSnapshot()
			}
		}
		f.pruneBackup(1)
		assert.Less(t, len(maintenancetest.ListKeys(t, f.backup, "data/")), 10)
		f.requireCurrentSnapshot()
	})
}

func TestBackupContinuesAfterTheStoreIsReplacedByAnEarlierSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.pushBranch(project, "lost")
		f.pushBranch(other, "lost")
		f.createSnapshot()
		restored := newFixture(t, f.restoreSnapshot(1), f.backup)
		restored.pushBranch(project, "diverged")
		assert.Empty(t, restored.createSnapshot().Warnings)
		restored.requireCurrentSnapshot()
		requireSameLogs(t, f.source, f.restoreSnapshot(2))
	})
}

func TestBackupOfAnotherStoreIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		options := newCaptureOptions()
		options.Source.URL = "s3://moved"
		_, err := capture.Create(t.Context(), f.source, f.backup, options)
		require.ErrorIs(t, err, capture.ErrOtherSource)
		options.Rescan = true
		result, err := capture.Create(t.Context(), f.source, f.backup, options)
		require.NoError(t, err)
		assert.Zero(t, result.ChangedCount)
	})
}
