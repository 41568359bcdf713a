package objstore_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// sharedLink adds 30 to 80 ms to each request, and transfers one response at a time. A canceled request keeps its position in the queue.
type sharedLink struct {
	mutex        sync.Mutex
	random       *rand.Rand
	idleAt       time.Time
	attemptCount int
}

// linkTimePerByte is 10 MB/s.
const linkTimePerByte = 100 * time.Nanosecond

func (l *sharedLink) transferResponse(ctx context.Context, request objstore.Request, _ objstore.Sender) (objstore.Response, error) {
	l.mutex.Lock()
	l.attemptCount++
	l.idleAt = time.Now().Add(max(0, time.Until(l.idleAt)) + time.Duration(request.Size)*linkTimePerByte)
	endAt := l.idleAt.Add(time.Duration(30e6 + l.random.Int64N(50e6)))
	l.mutex.Unlock()
	ctxtime.SleepUntil(ctx, endAt)
	return objstore.Response{}, ctx.Err()
}

// measureSharedLink sends reads whose first attempts use the fraction utilization of a sharedLink. One in 20 has 1 MiB, and the others 4 KiB.
func measureSharedLink(t *testing.T, utilization float64) (p99 time.Duration, hedgesPerRead float64) {
	const readCount, smallSize, largeSize, largeReadPeriod = 10_000, 4 << 10, 1 << 20, 20
	meanInterval := float64(linkTimePerByte) * (largeSize + (largeReadPeriod-1)*smallSize) / largeReadPeriod / utilization
	synctest.Test(t, func(t *testing.T) {
		link, random := &sharedLink{random: rand.New(rand.NewPCG(1, 1))}, rand.New(rand.NewPCG(2, 2))
		store, latencies := objstore.WithHedging(objstore.Intercept(objstore.NewMemory(), link.transferResponse)), make([]time.Duration, readCount)
		var reads sync.WaitGroup
		for index := range latencies {
			byteRange := objstore.Range{Length: smallSize}
			if random.IntN(largeReadPeriod) == 0 {
				byteRange.Length = largeSize
			}
			reads.Go(func() {
				startedAt := time.Now()
				_, err := store.Get(t.Context(), "key", byteRange)
				assert.NoError(t, err)
				latencies[index] = time.Since(startedAt)
			})
			time.Sleep(time.Duration(meanInterval * random.ExpFloat64()))
		}
		reads.Wait()
		p99, hedgesPerRead = slices.Sorted(slices.Values(latencies))[readCount*99/100], float64(link.attemptCount-readCount)/readCount
	})
	t.Logf("utilization %g: p99 %s, %.3f hedges per read", utilization, p99, hedgesPerRead)
	return p99, hedgesPerRead
}

func TestHedgesAddLittleLoadToASaturatedLink(t *testing.T) {
	for _, utilization := range []float64{0.5, 0.7, 0.85} {
		_, hedgesPerRead := measureSharedLink(t, utilization)
		assert.Less(t, hedgesPerRead, 0.015, "utilization %g", utilization)
	}
}
