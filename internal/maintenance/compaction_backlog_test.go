package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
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

// runPushes returns the highest latency in each third of the pushes.
func (l steadyLoad) runPushes(t *testing.T) (maxima [3]time.Duration) {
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
				_, err := instance.TryPush(t.Context(), "acme/app", strconv.Itoa(index), maintenancetest.Commit{}, maintenancetest.NewCommit(string(content)))
				if !assert.NoError(t, err) {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				maximum := &maxima[index*len(maxima)/l.pushCount]
				*maximum = max(*maximum, time.Since(startedAt))
			})
			time.Sleep(l.pushInterval)
		}
		pushes.Wait()
	})
	return maxima
}

// The model is scaled down from 50 MiB a second, and a repack of 17 MiB a second. A segment has 1 MiB, and every 25th push reaches the default branch.
func TestPromotionsKeepUpWithPushesAboveTheSpeedOfARepack(t *testing.T) {
	t.Parallel()
	const pushCount, pushSize, pushesPerMerge, repackBytesPerSecond, segmentSize = 600, 50 << 10, 25, 17 << 10, 1 << 20
	runOnCluster(t, func(t *testing.T, c *cluster) {
		store := delaySegmentWrites(c.store, func(size int64) time.Duration { return time.Duration(size) * time.Second / repackBytesPerSecond })
		instances := make([]*maintenancetest.Instance, 8)
		for index := range instances {
			budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 2 * segmentSize}}})
			instances[index] = maintenancetest.StartInstanceWithOptions(t, store, node.Options{Compaction: true, Maintenance: maintenance.Options{Budget: budget}})
		}
		heads, random, nextPushAt := []maintenancetest.Commit{baseCommit}, rand.NewChaCha8([32]byte{}), time.Now()
		for index := range pushCount {
			content, head, instance := make([]byte, pushSize), heads[len(heads)-1], instances[index%len(instances)]
			_, _ = random.Read(content)
			commit := maintenancetest.NewCommit(string(content), head)
			state := instance.Push(project, strconv.Itoa(index), noCommit, commit).State
			if index%pushesPerMerge == 0 {
				instance.Push(project, "main", head, maintenancetest.Commit{ID: commit.ID})
				heads = append(heads, commit)
			}
			if index > pushCount/3 {
				promotedIndex := slices.IndexFunc(heads, func(head maintenancetest.Commit) bool { return head.ID == state.GetPromotedCommit() })
				require.LessOrEqual(t, len(heads)-1-promotedIndex, 3, "unpromoted updates after push %d", index)
				require.LessOrEqual(t, instance.GetStats().UnoptimizedBytes, int64(3*pushSize))
			}
			nextPushAt = nextPushAt.Add(time.Second)
			time.Sleep(time.Until(nextPushAt))
		}
		segments, _ := job.SplitPacks(c.Sync(project).Packs, odb.IsOptimized)
		assert.Less(t, job.SumSizes(segments), int64(pushCount*pushSize/8))

		time.Sleep(idlePeriod + 4*time.Minute) // One repack at a time would need 28 minutes.

		assert.Less(t, odb.SumUnoptimizedSizes(c.Sync(project)), int64(segmentSize))
		assert.Less(t, job.SumSizes(c.Sync(project).Packs), int64(pushCount*pushSize*101/100))
		assert.Zero(t, sumStats(instances).FailureCount)
		c.requireIntact(project)
	})
}

// The pushes alone fit on the core, but not together with the merges of their packs.
func TestPushLatencyStaysBoundedNearTheCPULimit(t *testing.T) {
	t.Parallel()
	const maxLatency = 2 * time.Second
	load := steadyLoad{pushCount: 180, pushSize: 100, pushInterval: 100 * time.Millisecond, getCPUTime: func(_ context.Context, request objstore.Request) time.Duration {
		if !strings.HasPrefix(request.Key, "uploads/") || request.Kind == objstore.KindList {
			return 0
		}
		return 95 * time.Millisecond
	}}
	require.Less(t, load.runPushes(t)[2], maxLatency, "without compaction")
	load.compacts = true
	var violation error
	if maxima := load.runPushes(t); maxima[2] >= maxLatency && maxima[2] > 2*maxima[0] {
		violation = fmt.Errorf("the latency grew from %s to %s", maxima[0], maxima[2])
	}
	knownbug.ExpectFailure(t, violation, "the latency grew")
}
