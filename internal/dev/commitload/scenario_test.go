package commitload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/replay"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// zipfExponent is that of the workload busy of packlog-bench.
	zipfExponent = 1.1
	// initialSlotCount is the length of the log before a scenario.
	initialSlotCount = 20
	// usualSummarySize is that of a pack of 18 objects, and largeSummarySize of 250, which no key can hold.
	usualSummarySize, largeSummarySize = 84, 1012
	defaultTimeout                     = time.Minute
	retryDelay                         = time.Second
)

// scenario is an open-loop load. Each push syncs on one random
// instance, for its advertisement, then validates and commits on another.
type scenario struct {
	store         storeModel
	options       repolog.Options
	instanceCount int
	pushCount     int
	spread        time.Duration
	// otherRepositoryCount more repositories share the pushes with the first one, by Zipf popularity.
	otherRepositoryCount int
	// awaitsAdmission makes each advertisement wait for objstore.Limiter.AwaitCapacity, as in the server.
	awaitsAdmission bool
	// tailPushCount more pushes arrive evenly in tail, and have their own latencies.
	tailPushCount int
	tail          interval
	// measuresRecovery samples the memory, and adds recoveryRate pushes a second from the end of the
	// backlog. Those that start after recoveryTime count as the tail.
	measuresRecovery bool
	// hasLargeManifests makes the combiner read every upload.
	hasLargeManifests bool
	// isCold starts with instances that have sent no request.
	isCold bool
	// cloneRate is the clones per second during spread. Each syncs twice, and reads cloneReadCount uploads.
	cloneRate, cloneReadCount int
	// listingRate is the ref listings per second during spread. Each waits for its admission, and syncs once.
	listingRate int
	// timeout replaces defaultTimeout for one attempt. A client makes up to retryCount more.
	timeout    time.Duration
	retryCount int
	// At faultAt the writer of the newest slot crashes. If slowdown is set, its requests
	// take that many times as long instead, and with starvesCombiner it is short of CPU time.
	faultAt         time.Duration
	slowdown        float64
	starvesCombiner bool
	// crashedSuccessorCount more instances crash, each as soon as it has taken over.
	crashedSuccessorCount int64
	// controlsGarbageCollection requires that the process runs no other scenario.
	controlsGarbageCollection bool
}

type instance struct {
	client *repolog.Client
	// logs holds the Log of each repository.
	logs       []*repolog.Log
	store      objstore.Store
	limiter    *objstore.Limiter
	hasCrashed atomic.Bool
}

// execution is one run of a scenario.
type execution struct {
	scenario
	t         *testing.T
	store     *simulatedStore
	instances []*instance
	// recoveredAt is zero, or recoveryTime after the end of the backlog.
	recoveredAt time.Time
	// newestWriter is the index of the instance that last won a slot.
	newestWriter  atomic.Int64
	takeoverCount atomic.Int64

	mutex  sync.Mutex
	result result
	// successCount counts the pushes that have ended since the outage, or the start.
	successCount int
}

func (s scenario) run(t *testing.T, seed uint64) (outcome result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		if s.controlsGarbageCollection {
			replay.ControlGarbageCollection(t)
		}
		e := &execution{scenario: s, t: t, store: newSimulatedStore(s.store, seed)}
		e.startInstances()
		e.store.update(func() { e.store.counts, e.store.loadStartAt = requestCounts{}, time.Now() })
		if s.faultAt > 0 {
			time.AfterFunc(s.faultAt, e.injectFault)
		}
		stopSampling := e.startMemorySampling()
		e.runClients()
		stopSampling()
		e.store.update(func() { e.result.requestCounts = e.store.counts })
		if s.measuresRecovery {
			e.runRecoveryClients()
		}
		for _, log := range e.newInstance(-2, e.store.memory).logs {
			e.checkLog(log)
		}
		outcome = e.result
	})
	return outcome
}

func (e *execution) newInstance(index int, store objstore.Store) *instance {
	options, seed := e.options, sha256.Sum256(fmt.Append(nil, e.store.seed, index))
	options.Logger, options.RandomSeed = slog.New(slog.DiscardHandler), &seed
	options.OnSlotWon = func(_ reponame.Name, record *repostate.SlotRecord, _ *repostate.State) {
		e.handleSlotWon(index, record)
	}
	client := repolog.NewClient(store, options)
	e.t.Cleanup(client.Close)
	created := &instance{client: client, logs: []*repolog.Log{client.Open("acme/app")}, store: store}
	for index := range e.otherRepositoryCount {
		created.logs = append(created.logs, client.Open(reponame.Name(fmt.Sprint("acme/other-", index))))
	}
	return created
}

// startInstances creates the repositories. Unless isCold, every instance then learns the state of the first one and the read latency.
func (e *execution) startInstances() {
	for _, log := range e.newInstance(-1, e.store.memory).logs {
		for branch := range initialSlotCount {
			require.NoError(e.t, e.submitPush(e.t.Context(), log, -1-branch, log.NewCursor().State))
		}
		require.NoError(e.t, log.Settle(e.t.Context()))
	}
	var group sync.WaitGroup
	for index := range e.instanceCount {
		limiter := objstore.NewLimiter()
		started := e.newInstance(index, e.store.connect(index, limiter))
		started.limiter = limiter
		e.instances = append(e.instances, started)
		group.Go(func() {
			for count := 0; !e.isCold && count < 30; count++ {
				_, err := started.logs[0].ReadState(e.t.Context(), repolog.Fresh)
				assert.NoError(e.t, err)
			}
		})
	}
	group.Wait()
	time.Sleep(time.Minute)
}

func (e *execution) handleSlotWon(instanceIndex int, record *repostate.SlotRecord) {
	e.newestWriter.Store(int64(instanceIndex))
	if record.IsTakeover && e.takeoverCount.Add(1) <= e.crashedSuccessorCount {
		go e.injectFault()
	}
}

func (s scenario) crashesCombiner() bool { return s.slowdown == 0 && !s.starvesCombiner }

func (e *execution) injectFault() {
	index := int(e.newestWriter.Load())
	if !e.crashesCombiner() {
		e.store.update(func() {
			e.store.slowdowns[index], e.store.starvedIndexes[index] = max(1, e.slowdown), e.starvesCombiner
		})
		return
	}
	e.instances[index].hasCrashed.Store(true)
	e.instances[index].client.Close()
}

func (e *execution) runClients() {
	var group sync.WaitGroup
	startClients := func(stream uint64, count int, period interval, run func(index int, random *rand.Rand)) {
		for index := range count {
			group.Go(func() {
				random := rand.New(rand.NewPCG(e.store.seed<<8+stream, xxhash.Sum64String(strconv.Itoa(index))))
				// The runtime fires equal timers in random order, so simultaneous clients start 1 ns apart.
				time.Sleep(period.start + time.Duration(random.Int64N(int64(period.end-period.start)+1)) + time.Duration(index))
				run(index, random)
			})
		}
	}
	startClients(0, e.pushCount, interval{end: e.spread}, e.runPusher)
	startClients(1, e.tailPushCount, e.tail, func(index int, random *rand.Rand) { e.runPusher(e.pushCount+index, random) })
	startClients(2, int(float64(e.cloneRate)*e.spread.Seconds()), interval{end: e.spread}, e.runClone)
	startClients(3, int(float64(e.listingRate)*e.spread.Seconds()), interval{end: e.spread}, e.runRefListing)
	group.Wait()
}

func (e *execution) runRefListing(_ int, random *rand.Rand) {
	startAt, server := time.Now(), e.instances[random.IntN(e.instanceCount)]
	var err error
	if !server.logs[0].Activity.LimitsSyncs() { // As in repository.StateAccount.AdmitFetch.
		err = server.limiter.AwaitCapacity(e.t.Context(), string(server.logs[0].Store.Name))
	}
	if err == nil {
		_, err = server.logs[0].ReadState(e.t.Context(), repolog.Fresh)
	}
	assert.NoError(e.t, err)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.result.tailLatencies = append(e.result.tailLatencies, time.Since(startAt))
}

// runClone ignores errors: it is only load. As in a fetch, its pack reads have priority Low.
// Sync rounds are shared, and have priority High whatever the priority of ctx.
func (e *execution) runClone(_ int, random *rand.Rand) {
	ctx := admission.WithPriority(e.t.Context(), admission.Low)
	_, _ = e.instances[random.IntN(e.instanceCount)].logs[0].ReadState(ctx, repolog.Bounded)
	server := e.instances[random.IntN(e.instanceCount)]
	state, _ := server.logs[0].ReadState(ctx, repolog.Fresh)
	var group sync.WaitGroup
	for _, pack := range state.Packs[max(0, len(state.Packs)-e.cloneReadCount):] {
		group.Go(func() { _, _ = server.store.Get(ctx, pack.Key, objstore.Range{}) })
	}
	group.Wait()
}

func (e *execution) runPusher(branch int, random *rand.Rand) {
	startAt, repositoryIndex := time.Now(), 0
	if e.otherRepositoryCount > 0 {
		repositoryIndex = int(rand.NewZipf(random, zipfExponent, 1, uint64(e.otherRepositoryCount)).Uint64())
	}
	for range 1 + e.retryCount {
		readerIndex, writerIndex := random.IntN(e.instanceCount), random.IntN(e.instanceCount)
		submittedAt, err := e.attemptPush(repositoryIndex, branch, e.instances[readerIndex], e.instances[writerIndex])
		isFaulty := e.isFaulty(readerIndex) || e.isFaulty(writerIndex)
		if err == nil && branch < e.pushCount {
			e.recordGoodput(isFaulty)
		}
		if isFaulty {
			assert.True(e.t, err == nil || e.crashesCombiner(), "push on a slow instance: %v", err)
			return
		}
		if err == nil {
			e.recordPush(branch, startAt, submittedAt)
			return
		}
		time.Sleep(retryDelay)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.result.failureCount++
}

// isFaulty reports whether the instance has crashed or is slow. The latencies exclude its pushes.
func (e *execution) isFaulty(index int) (isSlow bool) {
	e.store.update(func() { isSlow = e.store.slowdowns[index] > 0 })
	return isSlow || e.instances[index].hasCrashed.Load()
}

// errAppliedEarlier reports that an earlier attempt of the push created its branch.
var errAppliedEarlier = errors.New("branch exists")

func (e *execution) attemptPush(repositoryIndex, branch int, reader, writer *instance) (submittedAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(e.t.Context(), cmp.Or(e.timeout, defaultTimeout))
	defer cancel()
	readerLog, writerLog := reader.logs[repositoryIndex], writer.logs[repositoryIndex]
	if e.awaitsAdmission {
		if err := reader.limiter.AwaitCapacity(ctx, string(readerLog.Store.Name)); err != nil {
			return time.Now(), err
		}
	}
	readerLog.Activity.ExpectPush()
	state, err := readerLog.ReadState(ctx, repolog.Fresh)
	if err == nil {
		readerLog.Writer.ExpectPush(nil)
		err = readerLog.Verdicts.AwaitFinalRefs(ctx, state.Slot, state.Stamp)
	}
	if _, exists := state.MustViewRefs().Get(formatBranch(branch)); exists || err != nil {
		return time.Now(), err
	}
	writerLog.Writer.ExpectUpload()
	writerLog.Activity.ExpectPush()
	if state, err = writerLog.ReadState(ctx, repolog.Recent); err != nil {
		return time.Now(), err
	}
	submittedAt = time.Now()
	err = e.submitPush(ctx, writerLog, branch, state)
	if errors.Is(err, errAppliedEarlier) && e.retryCount > 0 {
		err = nil
	}
	return submittedAt, err
}

func formatBranch(branch int) string { return fmt.Sprint("refs/heads/agent/", branch) }

func (e *execution) submitPush(ctx context.Context, log *repolog.Log, branch int, state *repostate.State) error {
	hash, summarySize := sha256.Sum256([]byte(formatBranch(branch))), usualSummarySize
	if e.hasLargeManifests {
		summarySize = largeSummarySize
	}
	submitted, err := log.Submit(ctx, repostate.Operation{
		Actor: "agent", ValidatedAt: state.Slot,
		Pack: &repostate.Pack{Size: int64(len(hash)), Summary: make([]byte, summarySize)},
		Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: formatBranch(branch), New: object.NewID(hash[:object.SHA1.Size()])}}},
	}, objstore.NewBody(hash[:]))
	if err != nil || submitted.Verdict.IsAccepted() {
		return err
	}
	assert.Equal(e.t, repostate.Stale, submitted.Verdict.Code, submitted.Verdict.Message)
	return errAppliedEarlier
}

func (e *execution) recordPush(branch int, startAt, submittedAt time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if branch >= e.pushCount {
		if startAt.After(e.recoveredAt) {
			e.result.tailLatencies = append(e.result.tailLatencies, time.Since(startAt))
		}
		return
	}
	e.result.latencies = append(e.result.latencies, time.Since(startAt))
	e.result.commitLatencies = append(e.result.commitLatencies, time.Since(submittedAt))
	e.result.drainTime = time.Since(e.store.loadStartAt)
}

// checkLog counts the slots, and requires that no push was accepted twice or, unless clients retry, decided twice.
func (e *execution) checkLog(log *repolog.Log) {
	state, err := log.ReadState(e.t.Context(), repolog.Fresh)
	require.NoError(e.t, err)
	isDecided := map[string]bool{}
	for record, err := range log.History.ReadRecords(e.t.Context(), initialSlotCount+1, state.Slot) {
		require.NoError(e.t, err)
		e.result.slotCount++
		if len(record.Decisions) == 0 {
			e.result.emptySlotCount++
		}
		for _, decision := range record.Decisions {
			name := decision.Operation.Push.Updates[0].Name
			require.False(e.t, isDecided[name] && (e.retryCount == 0 || decision.Verdict.IsAccepted()), "second decision on %s", name)
			isDecided[name] = true
		}
	}
	e.result.pushCount = e.pushCount + e.tailPushCount
}
