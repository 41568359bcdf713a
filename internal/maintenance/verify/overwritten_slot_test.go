package verify_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Each slot in turn loses its operations, so that later slots delete refs and packs that do not exist.
func TestOverwriteOfAnySlotIsReported(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		var creation, deletion repostate.Push
		for index := range 4 {
			name := fmt.Sprint("refs/heads/task-", index)
			creation.Updates = append(creation.Updates, repostate.RefUpdate{Name: name, New: baseCommit.ID})
			deletion.Updates = append(deletion.Updates, repostate.RefUpdate{Name: name, Old: baseCommit.ID})
		}
		for _, push := range []*repostate.Push{&creation, &deletion} {
			f.Submit(project, repostate.Operation{ValidatedAt: f.Sync(project).Slot, Push: push})
		}
		f.RequireCollect(project, maintenance.Policy{Exhaustive: true})
		for slot := uint64(1); slot < f.Sync(project).Slot; slot++ {
			key := keys.GetSlotKey(project, slot)
			original, err := f.Open(project).Log.History.ReadRecord(t.Context(), slot)
			require.NoError(t, err)
			replacement := *original
			replacement.Decisions, replacement.WriterID = nil, original.WriterID+1
			f.writeKey(key, replacement.Encode())
			report, err := maintenancetest.StartInstance(t, f.store).Verify(project)
			require.NoError(t, err, "slot %d", slot)
			require.NotEmpty(t, report.Problems, "slot %d", slot)
			assert.Contains(t, fmt.Sprint(report.Problems), "follows a lost slot", "slot %d", slot)
			f.writeKey(key, original.Encode())
		}
	})
}
