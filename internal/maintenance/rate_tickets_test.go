package maintenance_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

func TestSweepDeletesOnlyExpiredRateTickets(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		instance := c.startInstance()
		policy := writelimit.Policy{Limits: writelimit.Limits{MaxWritesPerMinute: 60}, Subject: "agent"}
		require.NoError(t, instance.Node.Ingester.GetRateLimiter().AdmitWrite(t.Context(), policy))
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(keys.RateTicketLifetime - time.Minute)
			require.NoError(t, instance.Sweep(t.Context(), defaultPolicy, time.Minute))
			assert.Len(t, c.listKeys(keys.RatesRoot), expectedCount)
		}
	})
}

func TestDeniedRateTicketsDoNotFailCollection(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		abortCount := 0
		instance := maintenancetest.StartInstance(t, objstore.Intercept(c.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindAbort {
				abortCount++
			} else if strings.HasPrefix(request.Key, keys.RatesRoot) {
				return objstore.Response{}, errors.New("access denied")
			}
			return send(ctx)
		}))

		_, err := instance.CollectActive(t.Context(), defaultPolicy, maintenance.Observer{})

		assert.NoError(t, err)
		assert.NoError(t, instance.Sweep(t.Context(), defaultPolicy, time.Minute))
		assert.Equal(t, 2, abortCount)
	})
}
