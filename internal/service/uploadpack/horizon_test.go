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
		const filteredCount, warmUploadCount = storedpack.MaxFilteredObjects, 512
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		b.addTreeCache()
		oldID := b.addMergedPack("old", filteredCount)
		b.submit(repostate.Operation{Fence: &repostate.Fence{Floor: b.readState(b.writer).Slot}})
		for index := range 20 {
			b.addMergedPack(fmt.Sprint("new-", index), filteredCount)
		}
		unindexedID := b.addMergedPack("unfiltered", filteredCount+1)
		b.addCopies(1, warmUploadCount)
		require.True(t, b.follower.repo.Log.RecentPushes.GetUploads(b.readState(b.follower.Node)).IsWarm())
		b.measureLookup(oldID) // It loads the layer and the segment.

		reads := b.measureLookup(oldID)

		assert.LessOrEqual(t, len(reads.Requests), 9)
		assert.Equal(t, 1, reads.RoundTrips)
		b.measureLookup(unindexedID)
	})
}
