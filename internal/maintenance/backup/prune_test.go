package backup_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPurgedSecretLeavesTheBackupWithTheSnapshotsBeforeThePurge(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range randomNames { // Their entries keep the segment with the first entry of project in use.
			f.pushBranch(name, "main")
		}
		f.pushBranch(project, "main")
		secret := f.pushBranch(project, "secret")
		secretPack := readObject(t, f.source, f.Sync(project).Packs[1].Key)
		hasSecret := func() bool {
			return slices.ContainsFunc(maintenancetest.ListKeys(t, f.backup, ""), func(key string) bool {
				return bytes.Equal(readObject(t, f.backup, key), secretPack)
			})
		}
		f.createSnapshot()
		f.Push(project, "secret", secret, noCommit)
		_, err := f.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.NoError(t, err)
		f.createSnapshot()
		f.pruneBackup(2)
		require.True(t, hasSecret())
		f.pruneBackup(1)
		assert.False(t, hasSecret())
		assert.False(t, newFixture(t, f.restoreSnapshot(0), nil).HasObject(project, secret.BlobID))
	})
}

func TestPausedCreateCannotCommitANumberThatWasPruned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		paused := runBefore(f.source, keys.PeriodsRoot, func() {
			f.RequireCollect(project, zeroGrace)
			f.createSnapshot()
			f.createSnapshot()
			assert.Positive(t, f.pruneBackup(1).DeletedBlobCount)
		})
		result, err := capture.Create(t.Context(), paused, f.backup, newCaptureOptions())
		require.NoError(t, err)
		assert.EqualValues(t, 3, result.Number)
		f.requireListedSnapshotsIntact()
	})
}

func TestRestoreOfASnapshotThatIsPrunedMeanwhileStaysUnfinished(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.RequireCollect(project, zeroGrace)
		f.createSnapshot()
		target, backup := objstore.NewMemory(), runBefore(f.backup, archive.DataRoot, func() { f.pruneBackup(1) })
		_, err := restore.RestoreBucket(t.Context(), backup, target, f.newRestoreOptions(1))
		require.ErrorIs(t, err, archive.ErrNoSnapshot)
		_, err = restore.CheckFinished(t.Context(), target)
		require.ErrorIs(t, err, restore.ErrUnfinished)
	})
}

func TestPolicySelectsSnapshotsRelativeToTheNewest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 8 { // Virtual time starts at midnight, so each day has three.
			f.createSnapshot()
			time.Sleep(8 * time.Hour)
		}
		time.Sleep(1000 * time.Hour)
		for policy, expected := range map[prune.Policy][]uint64{
			{}:                           {8},
			{KeepLast: 2}:                {7, 8},
			{KeepWithin: 17 * time.Hour}: {6, 7, 8},
			{KeepDaily: 2}:               {6, 8},
			{KeepDaily: 9, KeepLast: 2}:  {3, 6, 7, 8},
		} {
			result, err := prune.PruneBackup(t.Context(), objstore.WithoutWrites(f.backup), prune.Options{Policy: policy, DryRun: true})
			require.NoError(t, err)
			assert.Equal(t, expected, result.KeptNumbers, policy)
		}
	})
}

func TestPruneKeepsTheRecentSnapshotsAfterOneOfAHostWithAWrongClock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		storeTime := time.Now()
		for _, clockStep := range []time.Duration{0, 400 * 24 * time.Hour} {
			time.Sleep(clockStep)
			storeTime = storeTime.Add(5 * time.Minute)
			_, err := f.tryCreate(f.source, func(options *capture.Options) {
				options.Clock = new(objstore.Clock)
				options.Clock.AddSample(storeTime, time.Now())
			})
			require.NoError(t, err)
		}
		result, err := prune.PruneBackup(t.Context(), f.backup, prune.Options{Policy: prune.Policy{KeepWithin: time.Hour}})
		require.NoError(t, err)
		assert.Equal(t, []uint64{1, 2}, result.KeptNumbers)
	})
}

func TestPruneDeletesThePurgedPackThatAnEarlierCreateStoredAfterThePreviousPrune(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		secret := f.pushBranch(project, "secret")
		secretPack := readObject(t, f.source, f.Sync(project).Packs[1].Key)
		blobKey := archive.Open(f.backup).OpenRepository(project).GetKey(archive.BlobRef{Generation: 1, Hash: sha256.Sum256(secretPack)})
		paused := runBefore(f.backup, blobKey, func() {
			f.Push(project, "secret", secret, noCommit)
			_, err := f.Purge(t.Context(), project, nil, maintenance.Observer{})
			require.NoError(t, err)
			f.createSnapshot()
			f.pruneBackup(1)
		})
		_, err := capture.Create(t.Context(), f.source, paused, newCaptureOptions())
		require.NoError(t, err)
		require.False(t, newFixture(t, f.restoreSnapshot(0), nil).HasObject(project, secret.BlobID))
		require.Equal(t, blobKey, findBlobKey(t, f.backup, secretPack))
		f.pruneBackup(1)
		assert.Empty(t, maintenancetest.ListKeys(t, f.backup, blobKey))
	})
}
