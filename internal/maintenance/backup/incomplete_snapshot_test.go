package backup_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// omitFiles commits a copy of the newest snapshot in which the manifest of name lacks the files with keyPrefix, and has no problem.
func (f *fixture) omitFiles(name reponame.Name, keyPrefix string) {
	backup, ctx := archive.Open(f.backup), f.t.Context()
	snapshot, err := backup.ReadSnapshot(ctx, 0)
	require.NoError(f.t, err)
	index, err := backup.ReadIndex(ctx, snapshot)
	require.NoError(f.t, err)
	previous, err := backup.ReadShard(ctx, index.Shards[0])
	require.NoError(f.t, err)
	repo, err := backup.LoadRepository(ctx, previous[name])
	require.NoError(f.t, err)
	fileCount := len(repo.Manifest.Files)
	repo.Manifest.Files = slices.DeleteFunc(repo.Manifest.Files, func(file archive.File) bool { return strings.HasPrefix(file.Key, keyPrefix) })
	require.Less(f.t, len(repo.Manifest.Files), fileCount)

	snapshot.Number++
	current, writer := maps.Clone(previous), backup.OpenIndex().NewWriter(snapshot.Number)
	current[name], err = repo.Directory.NewWriter(snapshot.Number).WriteManifest(ctx, repo.Entry, repo.Manifest)
	require.NoError(f.t, err)
	index.Shards, err = writer.UpdateShard(ctx, index.Shards[0], previous, current, archive.DefaultShardSize)
	require.NoError(f.t, err)
	snapshot.Index, err = writer.WriteIndex(ctx, index)
	require.NoError(f.t, err)
	require.NoError(f.t, backup.CommitSnapshot(ctx, snapshot))
}

// Release 0.4.0 wrote such manifests after a recovery or a repair.
func TestFullCreateCompletesASnapshotThatOmitsFiles(t *testing.T) {
	for omission, test := range map[string]struct {
		name      reponame.Name
		keyPrefix string
		lacksPin  bool
	}{
		"own copies":                 {fork, "", true},
		"own copies of LFS objects":  {fork, keys.LFSRoot, true},
		"LFS object of the ancestor": {project, keys.LFSRoot, false},
	} {
		for status, changeFork := range forkSuccessors {
			t.Run(omission+", "+status, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.pushBranch(project, "main")
					f.addLFSObject(project, "inherited")
					f.forkRepository(project, fork)
					holder, copied := changeFork(f), f.newColdCopy()
					if test.lacksPin {
						copied.deleteSlot(project, f.Sync(project).Slot)
						maintenancetest.RequireRecover(t, copied.source, recovery.Options{})
					}
					copied.deleteRepository(project)
					copied.RequireCollect(project, purgePolicy)
					copied.createSnapshot()
					copied.omitFiles(test.name, test.keyPrefix)
					copied.createSnapshot()
					_, result := copied.restoreDamagedSnapshot(0)
					require.Contains(t, listProblemNames(result.Problems), holder)
					require.Contains(t, listProblemNames(copied.verifySnapshot(check.Options{})), holder)

					_, err := copied.tryCreate(copied.source, func(options *capture.Options) { options.Full = true })
					require.NoError(t, err)
					copied.pruneBackup(1)
					require.Empty(t, copied.verifySnapshot(check.Options{}))
					newFixture(t, copied.restoreSnapshot(0), nil).requireLFSObjects(holder, 1)
				})
			})
		}
	}
}

// Release 0.4.0 restored the fork of an outdated source without links, and appended no fences to that source.
func TestRecoveryProtectsTheForksThatARestoreHasLeftWithoutLinks(t *testing.T) {
	for status, changeFork := range forkSuccessors {
		t.Run(status, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.createSnapshot()
				f.pushBranch(project, "topic")
				f.addLFSObject(project, "inherited")
				f.forkRepository(project, fork)
				holder := changeFork(f)
				f.deleteSlot(project, 2)
				f.createDamagedSnapshot()
				target, _ := f.restoreDamagedSnapshot(0)
				deletePrefix(t, target, keys.LinksRoot)
				for slot := len(readSlots(t, target, project)); slot > 1; slot-- {
					require.NoError(t, target.Delete(t.Context(), keys.GetSlotKey(project, uint64(slot))))
				}

				maintenancetest.RequireRecover(t, target, recovery.Options{})
				restored := newFixture(t, target, nil)
				restored.requireLFSObjects(holder, 1)
				restored.deleteRepository(project)
				restored.collectForAMonth()
				restored.requireLFSObjects(holder, 1)
			})
		})
	}
}
