package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// steadyLoad pushes new branches to one instance. Virtual time has no CPU, so each store request stands for some computation on one core.
type steadyLoad struct {
	pushCount, pushSize int
	pushInterval        time.Duration
	compacts            bool
	getCPUTime          func(ctx context.Context, request objstore.Request) time.Duration
}

// loadSample describes one push, and the repository just after it.
type loadSample struct {
	latency          time.Duration
	unoptimizedBytes int64
}

// runPushes returns the maxima of each third of the pushes.
func (l steadyLoad) runPushes(t *testing.T) (maxima [3]loadSample) {
	synctest.Test(t, func(t *testing.T) {
		core := make(chan struct{}, 1)
		store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if cpuTime := l.getCPUTime(ctx, request); cpuTime > 0 {
				core <- struct{}{}
				ctxtime.Sleep(ctx, cpuTime)
				<-core
			}
			return send(ctx)
		})
		instance := maintenancetest.StartInstanceWithOptions(t, store, node.Options{Compaction: l.compacts})
		var pushes sync.WaitGroup
		var mutex sync.Mutex
		random := rand.NewChaCha8([32]byte{})
		for index := range l.pushCount {
			content := make([]byte, l.pushSize)
			_, _ = random.Read(content)
			pushes.Go(func() {
				startedAt := time.Now()
				result, err := instance.TryPush(t.Context(), "acme/app", strconv.Itoa(index), maintenancetest.Commit{}, maintenancetest.NewCommit(string(content)))
				if !assert.NoError(t, err) {
					return
				}
				var unoptimizedBytes int64
				for _, pack := range result.State.Packs {
					if !odb.IsOptimized(pack) {
						unoptimizedBytes += pack.Size
					}
				}
				mutex.Lock()
				defer mutex.Unlock()
				maximum := &maxima[index*len(maxima)/l.pushCount]
				*maximum = loadSample{max(maximum.latency, time.Since(startedAt)), max(maximum.unoptimizedBytes, unoptimizedBytes)}
			})
			time.Sleep(l.pushInterval)
		}
		pushes.Wait()
	})
	return maxima
}

// The model is scaled down from 50 MiB a second, and a repack of 17 MiB a second. See journal/bugs/compaction-falls-behind.md.
func TestUnoptimizedBytesStayBoundedAboveTheSpeedOfARepack(t *testing.T) {
	load := steadyLoad{pushCount: 150, pushSize: 50 << 10, pushInterval: time.Second, compacts: true}
	measureUnoptimizedShare := func(repackBytesPerSecond time.Duration) float64 {
		load.getCPUTime = func(ctx context.Context, request objstore.Request) time.Duration {
			if admission.GetPriority(ctx) == admission.High || request.Kind != objstore.KindPut {
				return 0
			}
			return time.Duration(request.Size) * time.Second / repackBytesPerSecond
		}
		maxima := load.runPushes(t)
		return float64(maxima[2].unoptimizedBytes) / float64(load.pushCount*load.pushSize)
	}
	const maxUnoptimizedShare = 0.5 // A repack starts at a third.
	require.Less(t, measureUnoptimizedShare(10<<20), maxUnoptimizedShare, "with a fast repack")
	var violation error
	if share := measureUnoptimizedShare(17 << 10); share >= maxUnoptimizedShare {
		violation = fmt.Errorf("%.0f%% of the pushed bytes are unoptimized", 100*share)
	}
	knownbug.ExpectFailure(t, violation, "of the pushed bytes are unoptimized")
}

// The pushes alone fit on the core, but not together with the merges of their packs.
func TestPushLatencyStaysBoundedNearTheCPULimit(t *testing.T) {
	const maxLatency = 2 * time.Second
	load := steadyLoad{pushCount: 180, pushSize: 100, pushInterval: 100 * time.Millisecond, getCPUTime: func(_ context.Context, request objstore.Request) time.Duration {
		if !strings.HasPrefix(request.Key, "uploads/") || request.Kind == objstore.KindList {
			return 0
		}
		return 95 * time.Millisecond
	}}
	require.Less(t, load.runPushes(t)[2].latency, maxLatency, "without compaction")
	load.compacts = true
	var violation error
	if maxima := load.runPushes(t); maxima[2].latency >= maxLatency && maxima[2].latency > 2*maxima[0].latency {
		violation = fmt.Errorf("the latency grew from %s to %s", maxima[0].latency, maxima[2].latency)
	}
	knownbug.ExpectFailure(t, violation, "the latency grew")
}
