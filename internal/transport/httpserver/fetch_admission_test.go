package httpserver_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyFetchesBypassAdmissionControlWhileTheStoreThrottlesABusyLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "acme/busy"
		memory := objstore.NewMemory()
		state := maintenancetest.StartInstance(t, memory).Push(name, "main", maintenancetest.Commit{}, baseCommit).State
		var remainingThrottledCount, admissionCount atomic.Int64
		throttlingStore := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && remainingThrottledCount.Add(-1) >= 0 {
				return objstore.Response{}, objstore.ErrThrottled
			}
			return send(ctx)
		})
		instance := maintenancetest.StartInstance(t, new(objstore.Retrier).Wrap(storetest.NewRecorder(throttlingStore, 50*time.Millisecond)))
		server := newAnonymousServer(t, instance.Node)
		budget := admission.NewBudget(admission.BudgetOptions{AwaitStoreCapacity: func(context.Context, string) error {
			admissionCount.Add(1)
			return nil
		}})
		countAdmissions := func(service string) int64 {
			for range 3 {
				record := state.Decide(nil, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1, Combining: true})
				require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(name, record.Slot), record.Seal()))
				state = state.Apply(record)
				instance.Sync(name)
			}
			ctx := budget.NewContext(t.Context(), name, admission.High)
			require.Equal(t, http.StatusOK, getResponseStatus(ctx, server, http.MethodGet, "/"+name+".git/info/refs?service="+service, ""))
			return admissionCount.Swap(0)
		}
		assert.EqualValues(t, 1, countAdmissions("git-upload-pack"))
		remainingThrottledCount.Store(6)
		assert.Zero(t, countAdmissions("git-upload-pack"))
		assert.EqualValues(t, 1, countAdmissions("git-receive-pack"))
	})
}
