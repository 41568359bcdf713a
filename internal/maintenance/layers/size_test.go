package layers_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

const sizeThreshold = 32 << 20

// buildLayer returns the layer of a commit with 9 files of ascending sizes, and their sizes in stored order.
func buildLayer(t *testing.T, inflatedBytes int) (stored *repostate.Pack, blobSizes []int64) {
	var objects repotest.Objects
	var commit object.ID
	lastSize := 0
	for range 2 { // The first pass measures the other objects.
		objects = repotest.Objects{}
		var entries []object.TreeEntry
		for index := range 9 {
			size := inflatedBytes/9 - 100 + index
			if index == 8 {
				size = lastSize
			}
			entries = append(entries, object.TreeEntry{Name: fmt.Append(nil, index), Mode: object.ModeFile, ID: objects.AddObject(object.TypeBlob, make([]byte, size))})
		}
		commit, lastSize = objects.AddCommit(0, objects.AddTree(entries...)), inflatedBytes
		for _, content := range objects.Contents {
			lastSize -= len(content)
		}
	}
	options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30}
	require.NoError(t, layers.Build(t.Context(), objects.OpenView(t), &layers.Plan{Layer: repostate.Layer{Commit: commit}}, options, func(output *repack.Result) error {
		indexed, err := pack.Index(t.Context(), output.NewReader(), pack.IndexOptions{})
		require.NoError(t, err)
		for _, entry := range indexed.Entries[:9] {
			stored, blobSizes = output.Pack, append(blobSizes, entry.Size)
		}
		return indexed.Spool.Close()
	}))
	return stored, blobSizes
}

func TestOnlyASmallLayerOrdersItsBlobsBySize(t *testing.T) {
	_, sizes := buildLayer(t, sizeThreshold)
	assert.IsDecreasing(t, sizes)
	_, sizes = buildLayer(t, sizeThreshold+1)
	assert.IsIncreasing(t, sizes)
}

func TestHintHoldsSmallPacksOnlyAboveASmallBase(t *testing.T) {
	small, _ := buildLayer(t, 4<<10)
	small.Key = "small"
	repo := maintenancetest.StartInstance(t, objstore.NewMemory()).Open("acme/app")
	isHinted := func(baseBytes int64) bool {
		var state repostate.State
		state.HeadHistory.Layers = []repostate.Layer{{Packs: []*repostate.Pack{{Key: "base", Size: baseBytes}}}, {Packs: []*repostate.Pack{small}}}
		return slices.Contains(repo.Tip.ListTipPackKeys(&state, keys.LayersHint), small.Key)
	}
	assert.True(t, isHinted(sizeThreshold))
	assert.False(t, isHinted(sizeThreshold+1))
}

func TestLayerOmitsLargeBlobsOnlyOnRequest(t *testing.T) {
	var objects repotest.Objects
	var entries []object.TreeEntry
	for _, size := range []int{layers.MaxBusyBlobBytes, layers.MaxBusyBlobBytes + 1} {
		entries = append(entries, object.TreeEntry{Name: fmt.Append(nil, size), Mode: object.ModeFile, ID: objects.AddObject(object.TypeBlob, make([]byte, size))})
	}
	plan := layers.Plan{Layer: repostate.Layer{Commit: objects.AddCommit(0, objects.AddTree(entries...))}}
	for omitsLargeBlobs, expectedCount := range map[bool]uint32{false: 4, true: 3} {
		var objectCount uint32
		options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30, OmitsLargeBlobs: omitsLargeBlobs}
		require.NoError(t, layers.Build(t.Context(), objects.OpenView(t), &plan, options, func(output *repack.Result) error {
			objectCount += output.Pack.ObjectCount
			return nil
		}))
		assert.Equal(t, expectedCount, objectCount)
	}
}
