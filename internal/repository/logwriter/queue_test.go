package logwriter

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestQueueHoldsOneManifestAboveTheLimitAtATime(t *testing.T) {
	queue := newUploadQueue(newTestWriter(objstore.NewMemory()))
	for expiry := range uint64(3) {
		queue.addUploads([]listedUpload{{window: repostate.UploadWindow{ID: repostate.UploadID{byte(expiry)}, Expiry: expiry + 1}}})
	}
	for _, candidate := range queue.beginReads() {
		require.Equal(t, maxSmallManifestSize, candidate.maxManifestSize)
		queue.endRead(candidate, pendingProposal{}, 0, &largeManifestError{2 * maxLargeManifestBytes})
	}
	for slot := range uint64(3) {
		require.True(t, queue.describe().CanRead)
		begun := queue.beginReads()
		require.Len(t, begun, 1)
		queue.endRead(begun[0], pendingProposal{Proposal: repostate.Proposal{UploadWindow: begun[0].window}}, 0, nil)
		assert.Empty(t, queue.beginReads())
		queue.advanceTo(&repostate.State{Metadata: repostate.Metadata{Slot: slot + 1}})
	}
}

func TestQueuesOfOneClientShareALimitOnLargeManifests(t *testing.T) {
	writer := newTestWriter(objstore.NewMemory())
	newQueueWithManifest := func(size int) *uploadQueue {
		queue := newUploadQueue(writer)
		queue.addUploads([]listedUpload{{window: repostate.UploadWindow{Expiry: 1}}})
		queue.endRead(queue.beginReads()[0], pendingProposal{}, 0, &largeManifestError{size})
		return &queue
	}
	first, second := newQueueWithManifest(maxClientManifestBytes), newQueueWithManifest(maxLargeManifestBytes)

	begun := first.beginReads()
	require.Len(t, begun, 1)
	assert.Empty(t, second.beginReads())
	first.endRead(begun[0], pendingProposal{Proposal: repostate.Proposal{UploadWindow: begun[0].window}}, 0, nil)
	assert.False(t, second.describe().CanRead)
	assert.True(t, newQueueWithManifest(minQueueManifestBytes).describe().CanRead)

	first.advanceTo(&repostate.State{Metadata: repostate.Metadata{Slot: 1}})
	assert.Len(t, second.beginReads(), 1)
}
