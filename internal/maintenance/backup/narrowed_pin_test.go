package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// narrowPinAfterSnapshot creates a snapshot of a fork with two branches. The fork then drops the pack of one, and the store deletes that pack.
func (f *fixture) narrowPinAfterSnapshot() {
	f.Instance = maintenancetest.StartForkingInstance(f.t, f.source)
	f.pushBranch(project, "main")
	topic := f.pushBranch(project, "topic")
	f.forkRepository(project, fork)
	f.createSnapshot()
	f.Push(fork, "topic", topic, noCommit)
	f.deleteRepository(project)
	time.Sleep(time.Hour)
	f.RequireCollect(fork, maintenance.Policy{Exhaustive: true, Retention: time.Minute})
	require.NotEmpty(f.t, f.Sync(project).Pins[0].KeptPacks)
	require.Equal(f.t, 1, f.RequireCollect(project, purgePolicy).Pinned.KeyCount)
}

func TestLastCapturedStateOfADamagedForkKeepsThePacksThatItsNarrowedPinOmits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.narrowPinAfterSnapshot()
		f.deleteSlot(fork, 2)
		require.Equal(t, []reponame.Name{fork}, listProblemNames(f.createDamagedSnapshot().Problems))
		f.pruneBackup(1)
		target, _ := f.restoreDamagedSnapshot(0)
		require.Equal(t, 2, maintenancetest.RequireIntact(t, target, fork).RefCount)
	})
}

func TestNarrowedPinMakesNoIntactForkCopyItsPacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.narrowPinAfterSnapshot()
		f.createSnapshot()
		f.requireCurrentSnapshot()
		f.pruneBackup(1)
		content := string(readObject(t, f.source, f.Sync(fork).Packs[0].Key))
		isOtherBlob := func(key string) bool { return string(readObject(t, f.backup, key)) != content }
		require.Len(t, slices.DeleteFunc(maintenancetest.ListKeys(t, f.backup, ""), isOtherBlob), 1)
	})
}
