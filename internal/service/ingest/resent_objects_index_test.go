package ingest_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// warmUpIndex pushes small blobs until the index of uploads is warm.
func warmUpIndex(server *instance) {
	const uploadCount = 512
	var pushes sync.WaitGroup
	for index := range uploadCount {
		blob := newBlob(fmt.Sprint("warm-up ", index))
		pushes.Go(func() { server.updateRef(fmt.Sprint("refs/tags/warm-up-", index), zeroID, blob.id, blob) })
	}
	pushes.Wait()
}

func TestWarmIndexReplacesTheSearchOfMergedPacksForALargeFile(t *testing.T) {
	runWithDependencies(t, func(t *testing.T, d *dependencies) {
		large := newRandomBlob(101, 2<<20)
		d.pushUnfilteredPack("unfiltered")
		follower := startInstance(t, d.store, ingest.Options{})
		warmUpIndex(follower)
		state, err := follower.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		unfilteredKey := state.Packs[2].Key
		follower.repo.DiscardCachedPacks(state.Packs)
		follower.resetRecorder()

		follower.updateRef("refs/tags/large", zeroID, large.id, large)

		for _, request := range follower.recorder.GetStats().Requests {
			assert.False(t, request.Kind == objstore.KindGet && request.Key == unfilteredKey)
		}
		tree := newTree(large)
		commit := newCommit(tree, d.root)
		assert.EqualValues(t, 2, follower.updateRef(topicBranch, zeroID, commit.id, commit, tree, large).Pack.ObjectCount)
	})
}
