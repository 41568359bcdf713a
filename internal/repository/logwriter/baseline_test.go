package logwriter

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestBaselineCoversNoOtherShardAndNoLFSObject(t *testing.T) {
	baseline := &baselineListing{mayHaveRestarted: func() bool { return false }}
	baseline.listedIDs.Store(&map[repostate.UploadID]bool{})
	writer := newTestWriter(objstore.NewMemory())
	writer.baseline.Store(baseline)
	upload := newListedUpload("", keys.Upload{HasPack: true})
	assert.True(t, writer.followsBaseline(upload, &repostate.Operation{}))
	assert.False(t, writer.followsBaseline(upload, &repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{}}))
	assert.False(t, writer.followsBaseline(newListedUpload("", keys.Upload{HasPack: true, Shard: 1}), &repostate.Operation{}))
}
