package repolog

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestFailedComparisonLogsTheStoreErrorAndNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isFailing.Load() && request.Key == keys.GetSlotKey(testRepository, 2) {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		})
		var output bytes.Buffer
		client := NewClient(storetest.NewRecorder(store, testLatency), Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		log := client.Open(testRepository)
		createBranches(t, log, 1, 5)
		time.Sleep(time.Minute)
		isFailing.Store(true)
		createBranches(t, log, 6, 6)
		client.Close()
		assert.Contains(t, output.String(), objstore.ErrServerFailure.Error())
		assert.NotContains(t, output.String(), "damaged")
	})
}
