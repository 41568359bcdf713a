package backup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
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
