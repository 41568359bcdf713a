package uploadpack_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// addMergedPack merges two pushes of blobsPerPush new blobs, and returns one of those.
func (b *busyRepository) addMergedPack(label string, blobsPerPush int) (id object.ID) {
	for pushIndex := range 2 {
		var builder packtest.Builder
		for index := range blobsPerPush {
			content := fmt.Append(nil, label, pushIndex, index)
			builder.AddObject(object.TypeBlob, content)
			id = object.SHA1.HashObject(object.TypeBlob, content)
		}
		b.push(gitclient.PushRequest{Pack: builder.BuildPack(), Updates: []gitclient.RefUpdate{{Name: fmt.Sprint("refs/blobs/", label, "/", pushIndex), New: id}}})
	}
	b.mergeUploads()
	return id
}

// warmIndex adds uploads until the index of the follower is warm. That lacks the uploads of the slots which it skips with a checkpoint.
func (b *busyRepository) warmIndex() {
	const uploadsPerSync, maxSyncCount = 64, 32
	for syncCount := 0; !b.follower.repo.Log.RecentPushes.GetUploads(b.readState(b.follower.Node)).IsWarm(); syncCount++ {
		require.Less(b.t, syncCount, maxSyncCount)
		b.addCopies(1, uploadsPerSync)
	}
}

// measureLookup requires that the follower finds id in the view of a checkout, and returns its reads of packs.
func (b *busyRepository) measureLookup(id object.ID) storetest.Stats {
	state := b.readState(b.follower.Node)
	b.follower.repo.DiscardCachedPacks(state.Packs[1:]) // The segment stays.
	b.follower.packReads.Reset()
	infos, err := b.follower.repo.OpenHeadObjects(state).Lookup(b.t.Context(), []object.ID{id})
	require.NoError(b.t, err)
	require.Equal(b.t, object.TypeBlob, infos[0].Type)
	time.Sleep(time.Second) // The read-ahead ends.
	return b.follower.packReads.GetStats()
}

func TestObjectJustOlderThanTheIndexIsFoundWithoutTheNewerMergedPacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const filteredCount = storedpack.MaxFilteredObjects
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		b.addTreeCache()
		oldID := b.addMergedPack("old", filteredCount)
		b.submit(repostate.Operation{Fence: &repostate.Fence{Floor: b.readState(b.writer).Slot}})
		for index := range 20 {
			b.addMergedPack(fmt.Sprint("new-", index), filteredCount)
		}
		unindexedID := b.addMergedPack("unfiltered", filteredCount+1)
		b.warmIndex()
		b.measureLookup(oldID) // It loads the layer and the segment.

		reads := b.measureLookup(oldID)

		assert.LessOrEqual(t, len(reads.Requests), 9)
		assert.Equal(t, 1, reads.RoundTrips)
		b.measureLookup(unindexedID)
	})
}

func TestSearchFromTheHorizonReachesCoveredNewAndCondemnedPacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const unfilteredCount = storedpack.MaxFilteredObjects + 1
		b := newBusyRepository(t, 1, packReadLatency)
		b.addTreeCache()
		var ids []object.ID
		addPacks := func(label string, packCount, blobsPerPush int) {
			for index := range packCount {
				ids = append(ids, b.addMergedPack(fmt.Sprint(label, index), blobsPerPush))
			}
		}
		addPacks("covered-", manyPackCount, 2*unfilteredCount)
		b.updateRoutingIndex(3 * unfilteredCount)
		addPacks("old-", 2, unfilteredCount)
		b.submit(repostate.Operation{Fence: &repostate.Fence{Floor: b.readState(b.writer).Slot}})
		condemnedID := b.addMergedPack("condemned", unfilteredCount)
		state := b.readState(b.writer)
		b.submit(repostate.Operation{ValidatedAt: state.Slot, Condemn: &repostate.Condemn{Inputs: []string{state.Packs[len(state.Packs)-1].Key}, IsPartial: true}})
		b.warmIndex()
		b.pushed = nil
		addPacks("new-", 2, unfilteredCount)
		reader := b.follower.repo.OpenHeadObjects(b.readState(b.follower.Node)).GetReader()
		require.True(t, reader.Packs.HasWarmIndex() && reader.Packs.HasCoveredPacks())
		require.Equal(t, reader.Packs.CountTrustedPacks()-2, reader.Packs.CountLikelyPacks(0), "the new packs follow the covered ones")

		locations, err := reader.Locator.RequireAll(t.Context(), append(ids, condemnedID))

		require.NoError(t, err)
		for index, at := range locations {
			assert.Equal(t, index == len(ids), reader.Packs.IsCondemned(at), "object %d", index)
		}
	})
}
