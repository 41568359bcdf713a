package backup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRepeatedRestoreReportsAndKeepsALogThatAnotherCommandHasCreated(t *testing.T) {
	for name, test := range map[string]struct {
		hasCheckpoint, isSourceDamaged bool
		expectedNames                  []reponame.Name
	}{
		"with a checkpoint":    {true, false, []reponame.Name{fork, project}},
		"without a checkpoint": {false, false, []reponame.Name{fork, project}},
		"with a linked fork":   {true, true, []reponame.Name{project}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.createSnapshot()
				f.pushBranch(project, "topic")
				f.forkRepository(project, fork)
				f.pushBranch(other, "main")
				if test.isSourceDamaged {
					f.deleteSlot(project, 2)
				}
				backup := archive.Open(f.backup)
				index, err := backup.ReadIndex(t.Context(), f.createDamagedSnapshot().Snapshot)
				require.NoError(t, err)
				repo, err := backup.NewLocator(index).LoadRepository(t.Context(), project)
				require.NoError(t, err)
				target, _ := f.withCorruptBackupKey(repo.Directory.GetKey(repo.Entry.Manifest)).restoreDamagedSnapshot(0)
				restored := newFixture(t, target, f.backup)
				_, err = restore.RestoreRepository(t.Context(), f.backup, restore.RepositoryOptions{
					SnapshotNumber: 1, Name: project, Target: restored.Open(project), TargetStore: restored.Node.Store, Maintainer: restored.Maintainer,
				})
				require.NoError(t, err)
				target = cloneStore(t, target)
				deletePrefix(t, target, keys.GetLatestKey(project))
				if test.hasCheckpoint {
					require.NoError(t, target.Create(t.Context(), keys.GetLatestKey(project), replayLog(t, target, project).NewCheckpoint(0).Encode()))
				}
				expectedSlots := readSlots(t, target, project)

				for range 2 {
					result, err := restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
					require.NoError(t, err)
					require.Equal(t, test.expectedNames, slices.Compact(listProblemNames(result.Problems)))
					require.True(t, slices.EqualFunc(expectedSlots, readSlots(t, target, project), slices.Equal), "the slots have changed")
				}
				maintenancetest.RequireIntact(t, target, project)
				maintenancetest.RequireIntact(t, target, other)
			})
		})
	}
}

// restoreWithoutManifest returns a restore of the newest snapshot in which the backup's store has failed the reads of the manifest of name.
func (f *fixture) restoreWithoutManifest(name reponame.Name) objstore.Store {
	backup := archive.Open(f.backup)
	index, err := backup.ReadIndex(f.t.Context(), f.createSnapshot().Snapshot)
	require.NoError(f.t, err)
	repo, err := backup.NewLocator(index).LoadRepository(f.t.Context(), name)
	require.NoError(f.t, err)
	target, _ := f.withCorruptBackupKey(repo.Directory.GetKey(repo.Entry.Manifest)).restoreDamagedSnapshot(0)
	return target
}

func TestRepeatedRestoreWritesNoSlotToALogThatACommandCreatesMeanwhile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, branch := range []string{"first", "second", "third"} {
			f.pushBranch(project, branch)
		}
		target := f.restoreWithoutManifest(project)
		racing := runBefore(target, keys.GetUploadsPrefix(project, 0), func() {
			command := maintenancetest.StartInstance(t, target)
			defer command.Stop()
			_, _ = command.Node.Admin.Create(t.Context(), "tester", project, repoadmin.CreateOptions{}) // A refusal is correct.
		})
		result, err := restore.RestoreBucket(t.Context(), f.backup, racing, f.newRestoreOptions(0))
		require.NoError(t, err)
		if refCount := maintenancetest.RequireIntact(t, target, project).RefCount; refCount != 3 {
			require.Equal(t, []reponame.Name{project}, listProblemNames(result.Problems))
		}
	})
}

func TestRepeatedRestoreReportsAForkWhosePinACollectionHasReleased(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.forkRepository(project, fork)
		f.deleteRepository(project)
		target := f.restoreWithoutManifest(fork)
		newFixture(t, target, nil).collectForAMonth()
		require.Empty(t, replayLog(t, target, project).Pins)
		result, err := restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
		require.NoError(t, err)
		require.Equal(t, []reponame.Name{fork}, listProblemNames(result.Problems))
	})
}
