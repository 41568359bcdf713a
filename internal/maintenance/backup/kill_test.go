package backup_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var errKilled = errors.New("the process was killed")

// killer ends a process at one of its store requests.
type killer struct {
	remainingCount atomic.Int64
	// isApplied means that the last request takes effect, although its reply is lost.
	isApplied bool
	cancel    context.CancelFunc
}

func (k *killer) wrapStore(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		switch remainingCount := k.remainingCount.Add(-1); {
		case remainingCount >= 0:
			return send(ctx)
		case remainingCount == -1 && k.isApplied:
			_, _ = send(ctx)
		}
		k.cancel()
		return objstore.Response{}, errKilled
	})
}

// killAtEachRequest calls run and then checkResult on copies of f, once for each request of run and each outcome of that request.
func (f *fixture) killAtEachRequest(run func(context.Context, *fixture, *killer) error, checkResult func(*fixture)) {
	for caseIndex := int64(0); ; caseIndex++ {
		ctx, cancel := context.WithCancel(f.t.Context())
		killer := &killer{isApplied: caseIndex%2 == 1, cancel: cancel}
		killer.remainingCount.Store(caseIndex / 2)
		copied := newFixture(f.t, cloneStore(f.t, f.source), cloneStore(f.t, f.backup))
		err := run(ctx, copied, killer)
		cancel()
		if checkResult(copied); killer.remainingCount.Load() >= 0 {
			require.NoError(f.t, err)
			require.Greater(f.t, caseIndex, int64(20))
			return
		}
	}
}

// populateBucket stores one of everything that a snapshot holds.
func (f *fixture) populateBucket() {
	f.pushBranch(project, "main")
	f.addLFSObject(project, "inherited")
	discarded := f.pushBranch(project, "discarded")
	f.forkRepository(project, fork)
	f.Push(project, "discarded", discarded, noCommit)
	f.RequireCollect(project, purgePolicy)
	f.pushBranch(fork, "topic")
	f.addLFSObject(fork, "own")
	f.Submit(fork, repostate.Operation{Configure: &repostate.Configure{Head: "refs/heads/topic", Protect: []string{"refs/heads/main"}}})
	f.pushBranch(other, "main")
	f.revokeSubject("before")
	require.NoError(f.t, f.source.Put(f.t.Context(), keys.GetPeriodsKey(2*time.Hour, 0), objstore.NewBody(nil)))
}

func (f *fixture) requireListedSnapshotsIntact() {
	snapshots, err := archive.Open(f.backup).ListSnapshots(f.t.Context())
	require.NoError(f.t, err)
	for _, snapshot := range snapshots {
		require.Empty(f.t, f.verifySnapshot(check.Options{SnapshotNumber: snapshot.Number}))
	}
}

func TestKilledCreateLeavesOnlyCompleteSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(other, "first")
		f.createSnapshot()
		f.populateBucket()
		f.killAtEachRequest(func(_ context.Context, f *fixture, killer *killer) error {
			// The context stays open, so this is also an outage, which must not pass for damage.
			_, err := capture.Create(t.Context(), killer.wrapStore(f.source), killer.wrapStore(f.backup), newCaptureOptions())
			return err
		}, func(f *fixture) {
			f.requireListedSnapshotsIntact()
			f.pruneBackup(1)
			f.createSnapshot()
			f.requireCurrentSnapshot()
		})
	})
}

func TestKilledPruneLeavesOnlyCompleteSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		for _, branch := range []string{"first", "second", "third", "fourth"} {
			f.pushBranch(other, branch)
			f.RequireCollect(other, zeroGrace)
			f.createSnapshot()
		}
		expected := newFixture(t, f.source, cloneStore(t, f.backup))
		require.Positive(t, expected.pruneBackup(2).DeletedBlobCount)
		f.killAtEachRequest(func(ctx context.Context, f *fixture, killer *killer) error {
			_, err := prune.PruneBackup(ctx, killer.wrapStore(f.backup), prune.Options{Policy: prune.Policy{KeepLast: 2}})
			return err
		}, func(f *fixture) {
			f.requireListedSnapshotsIntact()
			assert.Equal(t, []uint64{3, 4}, f.pruneBackup(2).KeptNumbers)
			assert.Equal(t, maintenancetest.ListKeys(t, expected.backup, ""), maintenancetest.ListKeys(t, f.backup, ""))
		})
	})
}

func TestInterruptedVerifyReportsNoDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		f.killAtEachRequest(func(_ context.Context, f *fixture, killer *killer) error {
			result, err := check.VerifySnapshot(t.Context(), killer.wrapStore(f.backup), check.Options{})
			assert.Empty(t, result.Problems)
			assert.Equal(t, killer.remainingCount.Load() < 0, err != nil)
			return err
		}, func(*fixture) {})
	})
}

func TestKilledRestoreIsRefusedUntilItIsRepeated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		var target objstore.Store
		f.killAtEachRequest(func(ctx context.Context, f *fixture, killer *killer) error {
			target = objstore.NewMemory()
			_, err := restore.RestoreBucket(ctx, killer.wrapStore(f.backup), killer.wrapStore(target), f.newRestoreOptions(0))
			return err
		}, func(f *fixture) {
			if _, err := restore.CheckFinished(t.Context(), target); err != nil || len(maintenancetest.ListKeys(t, target, "")) == 0 {
				_, err := restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
				require.NoError(t, err)
			}
			requireSameLogs(t, f.source, target)
			requireAllIntact(t, target)
			assert.True(t, isRevoked(t, target, "before"))
			for _, root := range []string{keys.PeriodsRoot, keys.PurgesRoot, keys.LFSRoot} {
				require.NotEmpty(t, maintenancetest.ListKeys(t, target, root), root)
				assert.Equal(t, maintenancetest.ListKeys(t, f.source, root), maintenancetest.ListKeys(t, target, root))
			}
		})
	})
}

func TestKilledRestoreOfOneRepositoryIsCompletedByItsRepetition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		f.killAtEachRequest(func(ctx context.Context, f *fixture, killer *killer) error {
			killed := newFixture(t, killer.wrapStore(f.source), killer.wrapStore(f.backup))
			defer killed.Stop()
			_, err := killed.restoreRepository(ctx, fork, restoredName)
			return err
		}, func(f *fixture) {
			requireAllIntact(t, f.source)
			_, _ = f.TryCollect(t.Context(), restoredName, zeroGrace)
			_, err := f.restoreRepository(t.Context(), fork, restoredName)
			require.NoError(t, err)
			assert.Equal(t, 2, maintenancetest.RequireIntact(t, f.source, restoredName).LFSObjectCount)
		})
	})
}
