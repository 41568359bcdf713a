package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPrunedBackupHasNothingThatRecoverHasSaved(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const secret = "dropped-secret"
		f.pushBranch(other, "main")
		missingKey := f.Push(other, "missing", noCommit, maintenancetest.NewCommit("missing")).Pack.Key
		f.pushBranch(other, secret)
		f.addLFSObject(other, secret)
		f.createSnapshot()
		f.Stop()
		time.Sleep(10 * time.Minute)
		deletePrefix(t, f.source, missingKey)
		maintenancetest.RequireRecover(t, f.source, recovery.Options{})
		lostKeys := maintenancetest.ListKeys(t, f.source, keys.LostRoot)
		require.NotEmpty(t, lostKeys)
		f = newFixture(t, f.source, f.backup)

		f.createSnapshot()
		f.pruneBackup(1)

		f.requireCurrentSnapshot()
		require.Equal(t, lostKeys, maintenancetest.ListKeys(t, f.source, keys.LostRoot))
		require.Empty(t, maintenancetest.ListKeys(t, f.restoreSnapshot(0), keys.LostRoot))
		for _, key := range maintenancetest.ListKeys(t, f.backup, "") {
			require.NotContains(t, string(readObject(t, f.backup, key)), secret, key)
		}
	})
}
