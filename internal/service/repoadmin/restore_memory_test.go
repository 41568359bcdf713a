package repoadmin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRestoreReservesMemoryForItsRefs(t *testing.T) {
	runWithSource(t, func(t *testing.T, _ objstore.Store, server instance) {
		var request ingest.Request
		tip := server.Sync(sourceName).GetHeadID()
		for index := range 1100 {
			request.Updates = append(request.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: tip})
		}
		_, err := server.Node.Ingester.Push(t.Context(), server.Open(sourceName), request)
		require.NoError(t, err)
		ctx, memory := admissiontest.NewContext(t, admission.Memory, 1<<30)
		expectedBytes := repository.EstimateRefListMemory(ctx, server.Sync(sourceName))
		require.Positive(t, expectedBytes)
		sendRequests(t, server, newDeleteRequest(sourceName))
		time.Sleep(time.Minute)
		pause := server.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		go func() {
			<-pause.Reached
			assert.Equal(t, expectedBytes, memory.GetUsage().Held)
			pause.Resume()
		}()

		_, err = server.admin.Restore(ctx, actor, sourceName, repoadmin.RestoreOptions{})

		require.NoError(t, err)
		assert.Zero(t, memory.GetUsage().RunningCount)
	})
}
