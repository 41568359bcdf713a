package layers_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// simulateRefreshes adds refreshCount changes of changeBytes to a base of baseBytes, one per interval.
// It returns the total size of the layers that were built, and the largest number of layers.
func simulateRefreshes(baseBytes, changeBytes int64, refreshCount int, interval time.Duration) (builtBytes int64, maxLayerCount int) {
	var state repostate.State
	history, now := &state.HeadHistory, time.Unix(1_800_000_000, 0)
	addLayer := func(size int64) {
		slot := uint64(len(history.Layers) + 1)
		commit := object.SHA1.HashObject(object.TypeCommit, fmt.Append(nil, now))
		history.Layers = append(history.Layers, repostate.Layer{Slot: slot, Commit: commit, AddedAt: repostate.NewTimestamp(now), Packs: []*repostate.Pack{{Size: size}}})
	}
	addLayer(baseBytes)
	history.Uploads = []*repostate.Pack{{Size: changeBytes}}
	for range refreshCount {
		now = now.Add(interval)
		plan := layers.NewPlan(&state, len(history.Layers), now)
		history.Layers = history.Layers[:plan.Lower.Slot]
		addLayer(plan.EstimatedBytes)
		builtBytes, maxLayerCount = builtBytes+plan.EstimatedBytes, max(maxLayerCount, len(history.Layers))
	}
	return builtBytes, maxLayerCount
}

func TestFrequentRefreshesRebuildFewerBytesInMoreLayers(t *testing.T) {
	const baseBytes, changeBytes, refreshCount = 90 << 20, 1 << 20, 300
	frequentBytes, frequentLayerCount := simulateRefreshes(baseBytes, changeBytes, refreshCount, 2*time.Second)
	rareBytes, rareLayerCount := simulateRefreshes(baseBytes, changeBytes, refreshCount, time.Hour)

	assert.Less(t, frequentBytes, rareBytes*2/3)
	assert.LessOrEqual(t, frequentLayerCount, 8)
	assert.LessOrEqual(t, rareLayerCount, 4)
}
