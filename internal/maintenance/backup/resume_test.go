package backup_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestKilledRestoreOfOneRepositoryIsCompletedAfterLaterSnapshots(t *testing.T) {
	for target, changeOriginal := range map[reponame.Name]func(*fixture){
		project:         func(*fixture) {},
		restoredName:    func(f *fixture) { f.pushBranch(project, "later") },
		"acme/recovery": func(f *fixture) { f.deleteRepository(project) },
	} {
		t.Run(string(target), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.addLFSObject(project, "large")
				if f.createSnapshot(); target == project {
					f.deleteRepository(project)
				}
				killed := newFixture(t, objstore.Intercept(f.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if strings.HasPrefix(request.Key, keys.LFSRoot) {
						return objstore.Response{}, errKilled
					}
					return send(ctx)
				}), f.backup)
				_, err := killed.restoreRepository(t.Context(), project, target)
				require.ErrorIs(t, err, errKilled)
				changeOriginal(f)
				f.createSnapshot()

				result, err := f.restoreRepository(t.Context(), project, target)
				require.NoError(t, err)
				assert.EqualValues(t, 1, result.SnapshotNumber)
				f.requireLFSObjects(target, 1)
			})
		})
	}
}

func TestFinishedRestoreDoesNotPassForOneOfANewerSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		_, err := f.restoreRepository(t.Context(), project, restoredName)
		require.NoError(t, err)
		f.pushBranch(project, "later")
		f.createSnapshot()
		_, err = f.restoreRepository(t.Context(), project, restoredName)
		require.ErrorIs(t, err, restore.ErrTargetInUse)
	})
}

func TestFinishedRestoreUnderTheSameNameDoesNotPassForOneOfItsLaterState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.deleteRepository(project)
		for range 2 { // The repetition finds the restored repository in the newest snapshot.
			_, err := f.restoreRepository(t.Context(), project, project)
			require.NoError(t, err)
			f.createSnapshot()
		}
		later := f.pushBranch(project, "later")
		f.createSnapshot()
		f.Push(project, "later", later, noCommit)
		_, err := f.restoreRepository(t.Context(), project, project)
		require.ErrorIs(t, err, restore.ErrTargetInUse)
	})
}
