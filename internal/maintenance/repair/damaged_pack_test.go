package repair_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (f *fixture) newVerifyOptions() verify.Options {
	instance := maintenancetest.StartInstance(f.t, f.store)
	return verify.Options{Store: f.store, Logs: instance.Node.Logs, Objects: instance.Node.Objects}
}

func TestRepairKeepsTheKeyOfALostOrDamagedPack(t *testing.T) {
	for name, damage := range map[string]func(content []byte) []byte{
		"lost":      func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:0] },
		"corrupt":   func(content []byte) []byte { return append(append(content[:40:40], "XXXX"...), content[44:]...) },
	} {
		runOnFixture(t, name, func(t *testing.T, f *fixture) {
			f.pushCommits(4)
			f.Stop()
			key, replica := f.uploadKeys[2], objstore.NewMemory()
			copyKeys(t, f.store, replica, key)
			content, err := f.store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, err)
			require.NoError(t, f.store.Delete(t.Context(), key))
			if damaged := damage(content); damaged != nil {
				require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(damaged)))
			}
			require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(project, 4), objstore.NewBody(nil)))

			plan, err := f.planRepair()
			require.NoError(t, err)
			require.NoError(t, plan.CheckClosure(t.Context(), f.newVerifyOptions()))
			require.NoError(t, plan.Execute(t.Context()))
			assert.ErrorContains(t, plan.CheckResult(t.Context(), f.newVerifyOptions()), key)

			copyKeys(t, replica, f.store, key)
			assert.NoError(t, plan.CheckResult(t.Context(), f.newVerifyOptions()))
			maintenancetest.StartInstance(t, f.store).RequireCollect(project, zeroGracePolicy)
			assert.Equal(t, 12, maintenancetest.RequireIntact(t, f.store, project).ObjectCount)
		})
	}
}

func TestResultOfAForcedRepairReportsMissingObjects(t *testing.T) {
	runOnFixture(t, "a later push builds on the lost one", func(t *testing.T, f *fixture) {
		f.pushCommits(1)
		lostCommit := maintenancetest.NewCommit("lost")
		lost := f.Push(project, "lost", maintenancetest.Commit{}, lostCommit)
		f.Push(project, "later", maintenancetest.Commit{}, maintenancetest.NewCommit("later", lostCommit))
		f.Stop()
		f.loseSlots(lost.Slot)
		require.NoError(t, f.store.Delete(t.Context(), lost.UploadKey))
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.NoError(t, plan.Execute(t.Context()))
		assert.ErrorContains(t, plan.CheckResult(t.Context(), f.newVerifyOptions()), "is still damaged: closure")
	})
}

// Release 0.4.0 made the key of the damaged bytes live. The original bytes under that key have another hash, until a repack replaces them.
func TestPackThatARepairHasRekeyedIsHealedByItsOriginal(t *testing.T) {
	runOnFixture(t, "one of four packs", func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		state := f.Sync(project)
		f.Stop()
		packCopy := repostate.PackCopy{SourceKey: f.uploadKeys[2], Key: keys.GetPackKey(project, state.Slot, sha256.Sum256(nil)), Base: state.Slot}
		reset := &repostate.Reset{State: state.NewCheckpoint(0), PackCopies: []repostate.PackCopy{packCopy}}
		record := reset.NewRecord("repair", repostate.Stamp{Time: state.Time, WriterID: 1})
		require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(project, record.Slot), record.Seal()))
		original, err := f.store.Get(t.Context(), packCopy.SourceKey, objstore.Range{})
		require.NoError(t, err)
		require.NoError(t, f.store.Delete(t.Context(), packCopy.SourceKey))

		require.NoError(t, f.store.Put(t.Context(), packCopy.Key, objstore.NewBody(original)))
		maintenancetest.StartInstance(t, f.store).RequireCollect(project, zeroGracePolicy)

		assert.Equal(t, 12, maintenancetest.RequireIntact(t, f.store, project).ObjectCount)
	})
}
