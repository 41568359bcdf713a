package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestUnfinishedImportIsNoRepositoryOfASnapshot(t *testing.T) {
	const name, target = "acme/imported", "acme/copy"
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Submit(name, repostate.Operation{Push: &repostate.Push{Options: []string{repostate.ImportOption}}})
		f.createSnapshot()
		_, err := f.restoreRepository(t.Context(), name, target)
		require.ErrorIs(t, err, restore.ErrNoRepository)

		f.pushBranch(name, "main")
		f.createSnapshot()
		_, err = f.restoreRepository(t.Context(), name, target)
		require.NoError(t, err)
		versions, err := archive.Open(f.backup).ListVersions(t.Context(), name)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"importing", "active"}, []string{versions[0].Status, versions[1].Status})
	})
}
