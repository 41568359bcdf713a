package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestStreamsCatchUpWhileFetchesQueueForMemory(t *testing.T) {
	const eventsPerSlot, oldSlotCount, newSlotCount, streamCount, slotInterval = 100, 96, 32, 8, 300 * time.Millisecond
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		id, store := h.createBranch(t, "main", ""), objstore.Store(h.Recorder)
		state := h.Sync(testRepository)
		createdSlot := state.Slot
		appendSlot := func() {
			var proposals []repostate.Proposal
			for index := range eventsPerSlot {
				update := repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%d-%d", state.Slot, index), New: id}
				window := repostate.UploadWindow{ID: repostate.UploadID{byte(state.Slot), byte(index)}, Base: state.Slot, Expiry: state.Slot + 1}
				proposals = append(proposals, repostate.Proposal{UploadWindow: window, Operation: &repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}}})
			}
			record := state.Decide(proposals, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1, Combining: true})
			require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(testRepository, record.Slot), record.Seal()))
			state = state.Apply(record)
		}
		for range oldSlotCount {
			appendSlot()
		}
		var slotReadCount, fetchCount atomic.Int64
		reader := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if slot, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindGet && slot <= createdSlot+oldSlotCount {
				slotReadCount.Add(1)
			}
			time.Sleep(50 * time.Millisecond)
			return send(ctx)
		}))
		reader.Sync(testRepository)
		slotReadCount.Store(0)

		ctx, _ := admissiontest.NewContext(t, admission.Memory, 512<<20)
		ctx, cancel := context.WithCancel(admission.WithPriority(ctx, admission.Low))
		var requests sync.WaitGroup
		for range 56 { // Each waits for 6 s.
			requests.Go(func() {
				for ctx.Err() == nil {
					lease, _ := admission.Reserve(ctx, admission.Memory, repository.MaxReadMemory)
					if ctxtime.Sleep(ctx, time.Second) {
						fetchCount.Add(1)
					}
					lease.Release()
				}
			})
		}
		time.Sleep(slotInterval)
		handler := NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: reader.Node.Repositories})
		responses := make([]*httptest.ResponseRecorder, streamCount)
		for index := range responses {
			responses[index] = httptest.NewRecorder()
			path := fmt.Sprint(BasePath, "/repositories/", testRepository, "/events/stream?after=", createdSlot+uint64(index))
			requests.Go(func() {
				handler.ServeHTTP(responses[index], httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
			})
		}
		for range newSlotCount {
			appendSlot()
			time.Sleep(slotInterval)
		}
		time.Sleep(2 * time.Second)
		cancel()
		requests.Wait()

		for index, response := range responses {
			assert.Equal(t, (oldSlotCount+newSlotCount-index)*eventsPerSlot, strings.Count(response.Body.String(), "event: push"))
		}
		t.Log("reads of old slots:", slotReadCount.Load(), "fetches:", fetchCount.Load())
		assert.LessOrEqual(t, slotReadCount.Load(), int64(streamCount*streamAlignment+oldSlotCount), "streams share all pages but their first")
		assert.Greater(t, fetchCount.Load(), int64(60))
	})
}
