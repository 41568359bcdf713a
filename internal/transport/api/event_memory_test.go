package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestEventPagesAfterMassDeletionReserveMemoryForTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refCount = 6000
		ctx, memory := admissiontest.NewContext(t, admission.Memory, 1<<30)
		var readBytes atomic.Int64
		store, commit := objstore.NewMemory(), maintenancetest.NewCommit("content")
		writer := maintenancetest.StartInstance(t, store)
		writer.Push(testRepository, "main", maintenancetest.Commit{}, commit)
		var creations, deletions []repostate.RefUpdate
		for index := range refCount {
			name := fmt.Sprintf("refs/heads/%d-%0200d", index, 0)
			creations, deletions = append(creations, repostate.RefUpdate{Name: name, New: commit.ID}), append(deletions, repostate.RefUpdate{Name: name, Old: commit.ID})
		}
		for _, updates := range [][]repostate.RefUpdate{creations, deletions} {
			writer.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates}})
		}
		time.Sleep(time.Minute)
		reader := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			response, err := send(ctx)
			if reservedBytes := memory.GetUsage().Held; reservedBytes > 0 {
				assert.Greater(t, reservedBytes, 10*readBytes.Add(int64(len(response.Data))))
			}
			return response, err
		}))

		updateCount := 0
		for after, hasMore := "1", true; hasMore; readBytes.Store(0) {
			var page struct {
				Events  []struct{ Updates []struct{} }
				Next    string
				HasMore bool `json:"has_more"`
			}
			require.NoError(t, json.Unmarshal(sendRequest(ctx, reader, http.MethodGet, "/events?after="+after, "").Body.Bytes(), &page))
			for _, event := range page.Events {
				updateCount += len(event.Updates)
			}
			after, hasMore = page.Next, page.HasMore
			assert.Positive(t, readBytes.Load())
		}
		assert.Equal(t, 2*refCount, updateCount)
	})
}
