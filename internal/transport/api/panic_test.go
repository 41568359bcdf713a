package api

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPanicInAGoroutineOfARequestFailsAtMostThatRequest(t *testing.T) {
	const commit, merge = `{"ref": "new", "old": "", "message": "m"}`, `{"ref": "main", "sources": ["topic"]}`
	for _, test := range []struct {
		kind                  objstore.Kind
		keyPrefix, path, body string
		expectedStatus        int
	}{
		{objstore.KindGet, keys.GetHintKey(testRepository, keys.TipHint), "/commits", commit, http.StatusCreated},
		{objstore.KindPut, "", "/merges", merge, http.StatusGatewayTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
			writer := maintenancetest.StartInstance(t, store)
			writer.Push(testRepository, "main", maintenancetest.Commit{}, base)
			writer.Push(testRepository, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic", base))
			var hasPanicked, isRepaired atomic.Bool
			instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == test.kind && strings.HasPrefix(request.Key, test.keyPrefix) && !isRepaired.Load() {
					hasPanicked.Store(true)
					panic("injected")
				}
				return send(ctx)
			}))
			instance.Open(testRepository).Tip.StartTipLoad()
			require.Equal(t, test.expectedStatus, sendRequest(t.Context(), instance, http.MethodPost, test.path, test.body).Code)
			require.True(t, hasPanicked.Load())
			isRepaired.Store(true)
			require.Equal(t, http.StatusOK, sendRequest(t.Context(), instance, http.MethodPost, "/merges", merge).Code)
		})
	}
}
