package backup_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// withCorruptBackupKey returns f with a backup that fails the reads of key, wrapped as the commands wrap it.
func (f *fixture) withCorruptBackupKey(key string) *fixture {
	return newFixture(f.t, f.source, transfer.LimitRequests(transfer.DetectCorruption(failReadsOfKey(f.backup, key)), 1))
}

func TestBlobWhoseReadsFailIsDamageOfOneRepository(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.pushBranch(other, "main")
		f.createSnapshot()
		for _, key := range maintenancetest.ListKeys(t, f.backup, keys.GetPrefix(archive.DataRoot, project)) {
			damaged := newFixture(t, f.source, cloneStore(t, f.backup)).withCorruptBackupKey(key)
			assert.Equal(t, []reponame.Name{project}, listProblemNames(damaged.verifySnapshot(check.Options{})))
			target, result := damaged.restoreDamagedSnapshot(0)
			assert.Equal(t, []reponame.Name{project}, listProblemNames(result.Problems))
			maintenancetest.RequireIntact(t, target, other)
			_, err := damaged.tryCreate(f.source, func(o *capture.Options) { o.Full = true })
			require.NoError(t, err)
			damaged.requireCurrentSnapshot()
		}
	})
}

func TestRecordWhoseReadsFailBlocksNoOtherSnapshotAndIsNotPruned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.createSnapshot()
		damaged := f.withCorruptBackupKey(archive.GetSnapshotKey(2))
		damaged.restoreSnapshot(1)
		_, err := damaged.tryCreate(f.source, func(o *capture.Options) { o.Full = true })
		require.NoError(t, err)
		damaged.requireCurrentSnapshot()
		_, err = prune.PruneBackup(t.Context(), damaged.backup, prune.Options{Policy: prune.Policy{KeepLast: 3}})
		require.ErrorIs(t, err, objstore.ErrCorrupt)
		f.restoreSnapshot(2)
	})
}

func TestLostBundleCostsNeitherTheCurrentStateNorAFork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := f.pushBranch(project, "main")
		commit.Pack = nil
		for index := range 120 {
			if f.Push(project, fmt.Sprint(strings.Repeat(strings.Repeat("b", 200)+"/", 4), index), noCommit, commit); index%20 == 19 {
				f.createSnapshot()
			}
		}
		f.forkRepository(project, fork)
		backup := archive.Open(f.backup)
		index, err := backup.ReadIndex(t.Context(), f.createSnapshot().Snapshot)
		require.NoError(t, err)
		repo, err := backup.NewLocator(index).LoadRepository(t.Context(), project)
		require.NoError(t, err)
		require.NotEmpty(t, repo.Manifest.Log.Bundles)

		for _, blob := range []archive.BlobRef{repo.Manifest.Log.Bundles[0].Blob, repo.Manifest.Log.Checkpoint} {
			damaged := newFixture(t, f.source, cloneStore(t, f.backup))
			deletePrefix(t, damaged.backup, repo.Directory.GetKey(blob))
			target, result := damaged.restoreDamagedSnapshot(0)
			require.Equal(t, []reponame.Name{project}, listProblemNames(result.Problems))
			restored := newFixture(t, target, nil)
			if blob != repo.Manifest.Log.Checkpoint {
				assert.Equal(t, 121, restored.Sync(project).Refs.Len())
			}
			_, _ = restored.TryCollect(t.Context(), project, purgePolicy)
			maintenancetest.RequireIntact(t, target, fork)
		}
	})
}

func TestRepositoryIsRestoredWithoutItsLostLFSObject(t *testing.T) {
	for name, loseObject := range map[string]func(*fixture, string){
		"in the store": func(f *fixture, oid string) {
			deletePrefix(f.t, f.source, keys.GetLFSPrefix(project, 1)+oid)
			f.createDamagedSnapshot()
		},
		"in the backup": func(f *fixture, _ string) {
			f.createSnapshot()
			deletePrefix(f.t, f.backup, findBlobKey(f.t, f.backup, []byte("lost")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.addLFSObject(project, "lost")
				f.addLFSObject(project, "kept")
				f.forkRepository(project, fork)
				oid := fmt.Sprintf("%x", sha256.Sum256([]byte("lost")))
				loseObject(f, oid)
				for range 2 {
					result, err := f.restoreRepository(t.Context(), fork, restoredName)
					require.NoError(t, err)
					require.Len(t, result.Problems, 1)
					assert.Contains(t, result.Problems[0].Message, oid)
					assert.Equal(t, 1, result.LFSObjectCount)
					f.requireLFSObjects(restoredName, 1)
				}
			})
		})
	}
}

func TestRepeatedRestoreReadsTheBlobsThatWereUnreadableUntilThePrefixIsServed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		snapshot := f.createSnapshot().Snapshot
		indexKey := archive.Open(f.backup).OpenIndex().GetKey(snapshot.Index)
		for _, key := range maintenancetest.ListKeys(t, f.backup, "") {
			if key == indexKey || key == archive.GetSnapshotKey(snapshot.Number) {
				continue
			}
			target, result := f.withCorruptBackupKey(key).restoreDamagedSnapshot(0)
			require.NotEmpty(t, result.Problems, key)
			served := cloneStore(t, target)
			result, err := restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
			require.NoError(t, err)
			require.Empty(t, result.Problems, key)
			requireSameLogs(t, f.source, target)
			requireAllIntact(t, target)

			if _, isData := keys.ParseRepository(key); isData {
				require.NoError(t, served.Create(t.Context(), keys.GetLocationKey("s3://restored"), nil))
				expectedKeys := maintenancetest.ListKeys(t, served, "")
				result, err = restore.RestoreBucket(t.Context(), f.backup, served, f.newRestoreOptions(0))
				require.NoError(t, err)
				require.Equal(t, expectedKeys, maintenancetest.ListKeys(t, served, ""))
				require.NotEmpty(t, result.Problems, key)
			}
		}
	})
}
