package backup_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addLayer appends a layer with the tree of commitID and the given Layer.Slot to the tree snapshot of project.
func (f *fixture) addLayer(commitID object.ID, slot uint64) {
	state, layer := f.Sync(project), repostate.Layer{Slot: slot, Commit: commitID}
	options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30}
	require.NoError(f.t, layers.Build(f.t.Context(), f.Open(project).OpenObjects(state), &layers.Plan{Layer: layer}, options, func(output *repack.Result) error {
		output.Pack.Key, output.Pack.Base = keys.GetPackKey(project, state.Slot, sha256.Sum256(nil)), state.Slot
		layer.Packs = append(layer.Packs, output.Pack)
		return f.source.Put(f.t.Context(), output.Pack.Key, output.NewReader())
	}))
	replacement := &repostate.ReplaceLayers{AfterSlot: slot - 1, ThroughSlot: slot, Layer: &layer}
	f.ObserveResult(project, f.Submit(project, repostate.Operation{ValidatedAt: state.Slot, ReplaceLayers: replacement}))
	time.Sleep(time.Minute)
}

func TestHintOverTheLayersThatARestoreOmitsIsNoFailure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		head := f.pushBranch(project, "main")
		f.addLayer(head.ID, 1)
		f.addLayer(head.ID, 2)
		f.createSnapshot()

		restored := newFixture(t, f.restoreSnapshot(0), nil)
		restored.addLayer(head.ID, 3)
		require.Zero(t, restored.Counters.FailureCount.Load())
	})
}
