package logruntime

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestLatencyEstimateSurvivesAPauseAndFollowsEachKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Runtime
		latencies := map[objstore.Kind]time.Duration{objstore.KindGet: 20 * time.Millisecond, objstore.KindCreate: 200 * time.Millisecond}
		store := meter.MeterStore(objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			time.Sleep(latencies[request.Kind])
			return send(ctx)
		}))
		readConcurrently := func(count int) {
			var group sync.WaitGroup
			for range count {
				group.Go(func() { _, _ = store.Get(t.Context(), "absent", objstore.Range{}) })
			}
			group.Wait()
		}
		readConcurrently(100)
		require.NoError(t, store.Create(t.Context(), "key", nil))
		assert.InEpsilon(t, 20*time.Millisecond, meter.GetLatency().Read, 0.01)
		assert.Equal(t, 200*time.Millisecond, meter.GetLatency().Write)

		latencies[objstore.KindGet] = time.Hour
		readConcurrently(100)
		assert.LessOrEqual(t, meter.GetLatency().Read, minSampleLimit)
		latencies[objstore.KindGet] = 20 * time.Millisecond
		readConcurrently(8)
		assert.Less(t, meter.GetLatency().Read, 40*time.Millisecond)
	})
}
