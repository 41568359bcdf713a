package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSlotHeaderCoversRefsFromAReplacedTable(t *testing.T) {
	for _, path := range []string{"/refs/heads/2000", "/refs?prefix=2000"} {
		synctest.Test(t, func(t *testing.T) {
			store, options := objstore.NewMemory(), node.Options{Logs: repolog.Options{MaxInlineRefCount: 100}}
			writer, reader := maintenancetest.StartInstanceWithOptions(t, store, options), maintenancetest.StartInstanceWithOptions(t, store, options)
			base := maintenancetest.NewCommit("base")
			writer.Push(testRepository, "main", maintenancetest.Commit{}, base)
			var updates []repostate.RefUpdate
			for index := range 5000 {
				updates = append(updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: base.ID})
			}
			writer.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates}})
			require.NoError(t, writer.Open(testRepository).Log.Settle(t.Context()))
			time.Sleep(time.Minute)
			reader.Sync(testRepository)
			synctest.Wait()

			pause := reader.PauseBefore(func(request objstore.Request) bool { return strings.HasSuffix(request.Key, ".refs") })
			responses := make(chan *httptest.ResponseRecorder)
			go func() { responses <- sendRequest(t.Context(), reader, http.MethodGet, path, "") }()
			<-pause.Reached
			next := maintenancetest.NewCommit("next", base)
			updateSlot := writer.Push(testRepository, "2000", base, next).Slot
			require.NoError(t, writer.Open(testRepository).Log.Settle(t.Context()))
			pause.Resume()
			response := <-responses

			var body struct{ Slot uint64 }
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &body))
			require.Contains(t, response.Body.String(), next.ID.String())
			require.Equal(t, updateSlot, body.Slot)
			require.Equal(t, fmt.Sprint(updateSlot), response.Header().Get(slotHeader))
		})
	}
}
