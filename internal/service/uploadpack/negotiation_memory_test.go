package uploadpack_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestStalledNegotiationHoldsNoMemoryAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := storeEditedFiles(t, []int{100})
		ctx, memory := admissiontest.NewContext(t, admission.Memory, 1<<30)
		input, client := io.Pipe()
		go func() {
			defer client.Close()
			for _, round := range []string{
				"want " + history.commits[1].String() + " multi_ack_detailed side-band-64k\n0000", "have " + history.commits[0].String() + "\n0000", "done",
			} {
				time.Sleep(time.Minute)
				assert.Zero(t, memory.GetUsage().Held, "before %q", round)
				_, err := io.WriteString(client, encodePackets(round))
				assert.NoError(t, err)
			}
		}()

		var output bytes.Buffer
		require.NoError(t, newService(uploadpack.Options{}).ServeStateful(ctx, history.repo, uploadpack.Request{}, input, &output))

		received := decodeResponse(t, output.Bytes())
		assert.Equal(t, 3, received.countObjects(t))
	})
}
