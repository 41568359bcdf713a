package repolog

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const meanLatency = 55 * time.Millisecond

// scenario is an open-loop load in virtual time, on a store with 30-80 ms of latency.
// Each push syncs on one random instance, for its advertisement, and commits on another.
type scenario struct {
	name          string
	strategy      Strategy
	manifestInKey bool
	instanceCount int
	pushCount     int
	spread        time.Duration
	// isCold starts with cold instances, among 200 clones a second. Each
	// instance reads three ranges of a pack before its first push or fetch.
	isCold bool
	// slowFraction of the requests take 0.3-1 s.
	slowFraction float64
	// listingServiceTime is the time for which a listing of uploads keeps all others waiting, as on MinIO.
	listingServiceTime time.Duration
	// keyServiceTime adds to that for each listed key. MinIO takes about 45 µs.
	keyServiceTime time.Duration
	// manifestReadTime is added to each read of an upload.
	manifestReadTime time.Duration
	// crashAt is when the writer of the newest slot stops for good.
	crashAt time.Duration
}

type scenarioResult struct {
	latencies []time.Duration
	counts    map[objstore.Kind]*atomic.Int64
	// listedKeyCount is the total length of all listings.
	listedKeyCount     atomic.Int64
	uploadReadCount    atomic.Int64
	uploadListingCount atomic.Int64
	slotCount          uint64

	mutex            sync.Mutex
	lastListingEndAt time.Time
}

// reserveListing returns the end of a listing that waits for the earlier ones and then takes serviceTime.
func (r *scenarioResult) reserveListing(serviceTime time.Duration) time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastListingEndAt = time.Now().Add(max(0, time.Until(r.lastListingEndAt)) + serviceTime)
	return r.lastListingEndAt
}

func (r *scenarioResult) getPercentile(percent int) float64 {
	return float64(r.latencies[(len(r.latencies)*percent-1)/100]) / float64(meanLatency)
}

func drawLatency() time.Duration { return 30*time.Millisecond + rand.N(50*time.Millisecond) }

func (s scenario) newStore(memory objstore.Store, result *scenarioResult) objstore.Store {
	return objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		listsUploads := request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.UploadsRoot)
		if listsUploads {
			result.uploadListingCount.Add(1)
			ctxtime.SleepUntil(ctx, result.reserveListing(s.listingServiceTime))
		}
		result.counts[request.Kind].Add(1)
		if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.UploadsRoot) {
			result.uploadReadCount.Add(1)
			ctxtime.Sleep(ctx, s.manifestReadTime)
		}
		latency := drawLatency()
		if rand.Float64() < s.slowFraction {
			latency = 300*time.Millisecond + rand.N(700*time.Millisecond)
		}
		ctxtime.Sleep(ctx, latency/2)
		response, err := send(ctx)
		result.listedKeyCount.Add(int64(len(response.Page.Objects)))
		if listsUploads && s.keyServiceTime > 0 {
			ctxtime.SleepUntil(ctx, result.reserveListing(time.Duration(len(response.Page.Objects))*s.keyServiceTime))
		}
		ctxtime.Sleep(ctx, latency/2)
		return response, cmp.Or(ctx.Err(), err)
	})
}

func (s scenario) run(t *testing.T) *scenarioResult {
	t.Helper()
	result := &scenarioResult{counts: map[objstore.Kind]*atomic.Int64{}}
	for _, kind := range []objstore.Kind{objstore.KindGet, objstore.KindPut, objstore.KindCreate, objstore.KindList, objstore.KindDelete} {
		result.counts[kind] = &atomic.Int64{}
	}
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		creator := openLog(t, memory, Options{})
		createBranches(t, creator, -20, -1)
		require.NoError(t, creator.Settle(t.Context()))
		logs := make([]*Log, s.instanceCount)
		for index := range logs {
			logs[index] = openLog(t, objstore.WithHedging(s.newStore(memory, result)), Options{Strategy: s.strategy, ManifestInKey: s.manifestInKey})
		}
		if s.isCold {
			time.Sleep(time.Minute)
		} else {
			s.warmUp(t, logs, result)
		}
		if s.crashAt > 0 {
			time.AfterFunc(s.crashAt, func() { crashNewestWriter(t, memory, logs) })
		}
		s.runPushes(t, logs, result)
		for name, count := range countDecisions(t, memory) {
			require.Equal(t, 1, count, "decisions on %s", name)
		}
		result.slotCount = syncLog(t, openLog(t, memory, Options{})).Slot - 20
	})
	slices.Sort(result.latencies)
	return result
}

// warmUp lets every instance learn the state and the store's latency, then idles.
func (scenario) warmUp(t *testing.T, logs []*Log, result *scenarioResult) {
	t.Helper()
	var group sync.WaitGroup
	for _, log := range logs {
		group.Go(func() {
			for range 30 {
				_, err := log.Sync(t.Context())
				assert.NoError(t, err)
			}
		})
	}
	group.Wait()
	time.Sleep(10 * time.Second)
	for _, count := range result.counts {
		count.Store(0)
	}
}

func (s scenario) runPushes(t *testing.T, logs []*Log, result *scenarioResult) {
	t.Helper()
	var group sync.WaitGroup
	var mutex sync.Mutex
	loadPack := func(*Log) {}
	if s.isCold {
		loadPack = s.startClones(t, &group, logs)
	}
	for branch := range s.pushCount {
		group.Go(func() {
			time.Sleep(rand.N(s.spread + 1))
			start, reader, writer := time.Now(), logs[rand.N(len(logs))], logs[rand.N(len(logs))]
			_, syncErr := reader.Sync(t.Context())
			loadPack(writer)
			pushed, err := submitPush(t.Context(), writer, newBranchUpdate(branch, object.ID{}, newID(branch)))
			if reader.client.ctx.Err() != nil || writer.client.ctx.Err() != nil {
				return
			}
			assert.NoError(t, cmp.Or(syncErr, err))
			assert.Equal(t, repostate.Verdict{}, pushed.Verdict)
			mutex.Lock()
			defer mutex.Unlock()
			result.latencies = append(result.latencies, time.Since(start))
		})
	}
	group.Wait()
}

// startClones returns the function that waits until an instance has loaded the repository's pack.
func (s scenario) startClones(t *testing.T, group *sync.WaitGroup, logs []*Log) (loadPack func(*Log)) {
	t.Helper()
	var loads sync.Map
	loadPack = func(log *Log) {
		loaded, isStarted := loads.LoadOrStore(log, make(chan struct{}))
		if !isStarted {
			log.joinAnyRound()
			_, _ = log.ReadState(t.Context(), Loaded) // Submit reports a failure.
			time.Sleep(max(drawLatency(), drawLatency(), drawLatency()))
			close(loaded.(chan struct{}))
		}
		<-loaded.(chan struct{})
	}
	for range 200 * s.spread / time.Second {
		group.Go(func() {
			time.Sleep(rand.N(s.spread))
			_, _ = logs[rand.N(len(logs))].ReadState(t.Context(), Bounded)
			_, _ = logs[rand.N(len(logs))].Sync(t.Context())
			loadPack(logs[rand.N(len(logs))])
		})
	}
	return loadPack
}

func crashNewestWriter(t *testing.T, memory objstore.Store, logs []*Log) {
	t.Helper()
	writerID := syncLog(t, openLog(t, memory, Options{})).WriterID
	for _, log := range logs {
		if log.committer.writerID == writerID {
			log.client.Close()
		}
	}
}

func TestEveryStrategyDecidesEachPushExactlyOnce(t *testing.T) {
	for _, strategy := range []Strategy{Cooperative, Group, Backoff} {
		result := scenario{strategy: strategy, instanceCount: 20, pushCount: 60, spread: 200 * time.Millisecond}.run(t)
		assert.Len(t, result.latencies, 60, strategy)
	}
}

func TestCooperativeSlotsCarryOtherInstancesPushes(t *testing.T) {
	result := scenario{instanceCount: 200, pushCount: 300}.run(t)
	assert.Len(t, result.latencies, 300)
	assert.Less(t, result.slotCount, uint64(20))
}

func TestManifestInKeyReplacesReadsWithWrites(t *testing.T) {
	result := scenario{instanceCount: 20, pushCount: 200, spread: time.Second, manifestInKey: true}.run(t)
	assert.Len(t, result.latencies, 200)
	assert.Greater(t, result.counts[objstore.KindPut].Load(), int64(300))
	assert.Less(t, result.uploadReadCount.Load(), int64(180))
}

func TestAnotherInstanceTakesOverFromACrashedCombiner(t *testing.T) {
	result := scenario{instanceCount: 100, pushCount: 200, spread: 2 * time.Second, crashAt: time.Second}.run(t)
	assert.Greater(t, len(result.latencies), 180)
	assert.Less(t, result.slotCount, uint64(60))
}

func TestFollowersDoNotListWhileTheCombinersListingsAreSlow(t *testing.T) {
	load := scenario{instanceCount: 100, pushCount: 200, spread: 4 * time.Second, listingServiceTime: 60 * time.Millisecond}
	result := load.run(t)
	assert.Len(t, result.latencies, load.pushCount)
	assert.Less(t, result.uploadListingCount.Load(), int64(load.pushCount))
}

func TestCombinerWithSlowManifestReadsIsNotReplacedForever(t *testing.T) {
	load := scenario{instanceCount: 100, pushCount: 300, spread: time.Second, manifestReadTime: 500 * time.Millisecond}
	result := load.run(t)
	assert.Len(t, result.latencies, load.pushCount)
	assert.Less(t, result.uploadReadCount.Load(), int64(5*load.pushCount))
}

func TestBurstListsFewKeys(t *testing.T) {
	load := scenario{instanceCount: 200, pushCount: 300, keyServiceTime: 45 * time.Microsecond}
	result := load.run(t)
	assert.Len(t, result.latencies, load.pushCount)
	assert.Less(t, result.listedKeyCount.Load(), int64(100*load.pushCount), "whole listings by every contender give 250 per push")
}

func TestCombinerPacesSlotsUnderSustainedLoad(t *testing.T) {
	load := scenario{instanceCount: 20, pushCount: 2000, spread: 2 * time.Second}
	result := load.run(t)
	assert.Len(t, result.latencies, load.pushCount)
	assert.Less(t, result.slotCount, uint64(32), "back to back, 2 s hold 36 slots")
	assert.Less(t, result.listedKeyCount.Load(), int64(25*load.pushCount))
}

func TestAnotherInstanceTakesOverFromACrashedPacingCombiner(t *testing.T) {
	result := scenario{instanceCount: 20, pushCount: 1500, spread: 1500 * time.Millisecond, crashAt: time.Second}.run(t)
	assert.Greater(t, len(result.latencies), 1200)
	assert.Less(t, result.listedKeyCount.Load(), int64(25*1500), "followers must not list the decided uploads")
}

// TestPrintCommitLatencies prints the table on which the timing constants were chosen.
func TestPrintCommitLatencies(t *testing.T) {
	if os.Getenv("PACKLOG_TEST_LATENCY_TABLE") == "" {
		t.Skip("set PACKLOG_TEST_LATENCY_TABLE=1 to print the table")
	}
	fmt.Fprintf(os.Stdout, "%-26s%8s%8s%10s%8s%8s%8s%8s%8s\n", "", "p50 R", "p99 R", "worst p99", "PUT", "LIST", "GET", "keys", "$/M")
	for _, load := range []scenario{
		{name: "at once", pushCount: 300},
		{name: "at once, serial keys", pushCount: 300, keyServiceTime: 45 * time.Microsecond},
		{name: "300 in 2 s, serial keys", pushCount: 300, spread: 2 * time.Second, keyServiceTime: 45 * time.Microsecond},
		{name: "300 in 2 s", pushCount: 300, spread: 2 * time.Second},
		{name: "300 in 2 s, in key", pushCount: 300, spread: 2 * time.Second, manifestInKey: true},
		{name: "300 in 2 s, cold", pushCount: 300, spread: 2 * time.Second, isCold: true},
		{name: "300 in 2 s, cold, in key", pushCount: 300, spread: 2 * time.Second, isCold: true, manifestInKey: true},
		{name: "combiner crashes", pushCount: 300, spread: 2 * time.Second, crashAt: time.Second},
		{name: "slow manifests", pushCount: 300, spread: time.Second, manifestReadTime: 500 * time.Millisecond},
		{name: "1% slow", pushCount: 300, spread: 2 * time.Second, slowFraction: 0.01},
		{name: "0.2 Hz", pushCount: 300, spread: 1500 * time.Second},
		{name: "2 Hz", pushCount: 300, spread: 150 * time.Second},
		{name: "10 Hz", pushCount: 300, spread: 30 * time.Second},
		{name: "10 Hz, in key", pushCount: 300, spread: 30 * time.Second, manifestInKey: true},
		{name: "40 Hz", pushCount: 400, spread: 10 * time.Second},
		{name: "40 Hz, serial listings", pushCount: 800, spread: 20 * time.Second, listingServiceTime: 25 * time.Millisecond},
		{name: "150 Hz, serial listings", pushCount: 1500, spread: 10 * time.Second, listingServiceTime: 25 * time.Millisecond},
		{name: "400 Hz, serial keys", pushCount: 2000, spread: 5 * time.Second, keyServiceTime: 45 * time.Microsecond},
		{name: "1,200 Hz, crash", pushCount: 6000, spread: 5 * time.Second, crashAt: 3 * time.Second},
		{name: "1,200 Hz", pushCount: 6000, spread: 5 * time.Second},
	} {
		load.instanceCount = 200
		t.Run(load.name, func(t *testing.T) { load.printRow(t) })
	}
}

// printRow prints the percentiles of all runs together, the worst run's p99, and the requests per push.
func (s scenario) printRow(t *testing.T) {
	t.Helper()
	const runCount = 11
	results := make([]*scenarioResult, runCount)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { t.Run("run", func(t *testing.T) { results[index] = s.run(t) }) })
	}
	group.Wait()
	var pooled scenarioResult
	var worstP99, puts, lists, gets, listedKeys float64
	for _, result := range results {
		getRate := func(count *atomic.Int64) float64 { return float64(count.Load()) / float64(runCount*s.pushCount) }
		pooled.latencies, worstP99 = append(pooled.latencies, result.latencies...), max(worstP99, result.getPercentile(99))
		puts += getRate(result.counts[objstore.KindPut]) + getRate(result.counts[objstore.KindCreate])
		lists += getRate(result.counts[objstore.KindList])
		gets += getRate(result.counts[objstore.KindGet])
		listedKeys += getRate(&result.listedKeyCount)
	}
	slices.Sort(pooled.latencies)
	fmt.Fprintf(os.Stdout, "%-26s%8.2f%8.2f%10.1f%8.2f%8.2f%8.1f%8.1f%8.1f\n", s.name, pooled.getPercentile(50), pooled.getPercentile(99),
		worstP99, puts, lists, gets, listedKeys, 5*(puts+lists)+0.4*gets)
}
