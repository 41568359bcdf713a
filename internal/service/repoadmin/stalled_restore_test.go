package repoadmin_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestDelayedRefRestorationFailsOnlyAfterAnUnorderedChange(t *testing.T) {
	const name, delay = "acme/app", 4 * time.Second
	base := maintenancetest.NewCommit("base")
	second := maintenancetest.NewCommit("second", base)
	third := maintenancetest.NewCommit("third", second)
	for description, test := range map[string]struct {
		stallDuration, searchDuration time.Duration
		// unknownValues holds the values of main after second, which the restoring instance has not read.
		unknownValues []maintenancetest.Commit
		expected      error
		requestID     repostate.RequestID
	}{
		"keyed, stall and push":      {stallDuration: delay, unknownValues: []maintenancetest.Commit{third}, requestID: 1, expected: repolog.ErrOutcomeUnknown},
		"stall":                      {stallDuration: delay},
		"stall, repetition and push": {stallDuration: delay, unknownValues: []maintenancetest.Commit{base, third}, expected: repolog.ErrUnorderedChange},
		"rollback and slow search":   {searchDuration: delay, unknownValues: []maintenancetest.Commit{third, second}},
	} {
		t.Run(description, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				type requestKey struct{}
				writer := maintenancetest.StartInstance(t, store)
				restorer := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if ctx.Value(requestKey{}) != nil && request.Key == keys.GetSlotKey(name, 2) {
						time.Sleep(test.searchDuration)
					}
					return send(ctx)
				}))
				writer.Push(name, "main", maintenancetest.Commit{}, base)
				writer.Push(name, "main", base, second)
				restorer.Sync(name)
				writer.Push(name, "topic", maintenancetest.Commit{}, third)
				tip := second
				for _, next := range test.unknownValues {
					writer.Push(name, "main", tip, next)
					tip = next
				}
				ctx, body := restorer.Open(name).Log.WatchBody(context.WithValue(t.Context(), requestKey{}, true), http.NoBody)
				_, _ = io.ReadAll(body)
				time.Sleep(test.stallDuration)
				_, err := restorer.Node.Admin.WithRequestID(test.requestID).RestoreRef(ctx, "operator", name, repoadmin.RestoreRefOptions{Ref: "main", Slot: 1})
				require.ErrorIs(t, err, test.expected)
				if err == nil {
					tip = base
				}
				assert.Equal(t, tip.ID, writer.Sync(name).GetHeadID())
			})
		})
	}
}
