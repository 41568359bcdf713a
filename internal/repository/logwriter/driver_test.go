package logwriter

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestReadThatOutlivesItsDriverChargesNoManifest(t *testing.T) {
	writer := newTestWriter(objstore.NewMemory())
	stopped := writer.newDriver()
	stopped.queue.addUploads([]listedUpload{{window: repostate.UploadWindow{Expiry: 1}}})
	stopped.queue.endRead(stopped.queue.beginReads()[0], pendingProposal{}, 0, &largeManifestError{maxClientManifestBytes})
	begun := stopped.queue.beginReads()
	require.Len(t, begun, 1)
	stopped.queue.setCharge(0)
	stopped.events.post(func() { stopped.queue.endRead(begun[0], pendingProposal{}, 0, nil) })

	writer.newDriver().events.runPending()

	assert.Zero(t, writer.client.largeManifestBytes.Load())
}
