package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

func TestSweepDeletesOnlyExpiredRateTickets(t *testing.T) {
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
