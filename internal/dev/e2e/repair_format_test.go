package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRepairRebuildsEachSlotOfReleasedFormats(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/bucket-format-*.zip")
	require.NoError(t, err)
	for _, path := range paths {
		original, slotCount := objstore.NewMemory(), 0
		for name := range loadBucketFixture(t, path, original).Refs {
			for _, slot := range listSlotsWithUploads(t, original, reponame.Name(name)) {
				slotCount++
				t.Run(fmt.Sprint(filepath.Base(path), " ", name, " slot ", slot), func(t *testing.T) {
					t.Parallel()
					store := objstore.NewMemory()
					loadBucketFixture(t, path, store)
					synctest.Test(t, func(t *testing.T) { requireSlotIsRebuilt(t, store, reponame.Name(name), slot) })
				})
			}
		}
		assert.NotZero(t, slotCount, path)
	}
}

// listSlotsWithUploads returns the slots before the head whose uploads are all still stored.
// Without TEST_LONG, it returns only the first for each kind of operation.
func listSlotsWithUploads(t *testing.T, store objstore.Store, name reponame.Name) (slots []uint64) {
	instance, isStored := maintenancetest.StartInstance(t, store), map[repostate.UploadID]bool{}
	for _, key := range maintenancetest.ListKeys(t, store, keys.UploadsRoot) {
		if upload, ok := keys.ParseUploadKey(key); ok {
			isStored[repostate.UploadID(upload.Hash[:])] = true
		}
	}
	isKindCovered := map[string]bool{}
	for record, err := range instance.Open(name).Log.History.ReadRecords(t.Context(), 1, instance.Sync(name).Slot-1) {
		require.NoError(t, err)
		if len(record.Decisions) == 0 || slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return !isStored[decision.ID] }) {
			continue
		}
		if kind := record.Decisions[0].Operation.GetKind(); !isKindCovered[kind] || os.Getenv("TEST_LONG") != "" {
			slots, isKindCovered[kind] = append(slots, record.Slot), true
		}
	}
	return slots
}

func requireSlotIsRebuilt(t *testing.T, store objstore.Store, name reponame.Name, slot uint64) {
	describeState := func() map[string]string {
		state := maintenancetest.StartInstance(t, store).Sync(name)
		values := map[string]string{"settings": fmt.Sprint(state.Status, state.Settings, state.LFSObjects.Len(), len(state.Pins))}
		for ref := range state.MustViewRefs().All() {
			values[ref.Name] = ref.ID.String()
		}
		return values
	}
	expected := describeState()
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(name, slot)))
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	plan, err := repair.NewPlan(t.Context(), store, logs, name, nil)
	require.NoError(t, err)
	require.NoError(t, plan.Execute(t.Context()))
	maintenancetest.RequireIntact(t, store, name)
	assert.Equal(t, expected, describeState())
}
