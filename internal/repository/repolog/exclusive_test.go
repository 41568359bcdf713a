package repolog

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// testReadBackDelay is how long after applying a contested slot an instance reads it again.
const testReadBackDelay = 2*testLatency + 100*time.Millisecond

// stallPeriodically holds all requests of store during random periods of 0.1 to 2.5 s. A held write then runs its write check, as in the S3 client.
func stallPeriodically(store objstore.Store, random *rand.Rand) objstore.Store {
	var stalls [][2]time.Time
	for end := time.Now(); len(stalls) < 4; {
		start := end.Add(time.Duration(random.Int64N(int64(3 * time.Second))))
		end = start.Add(100*time.Millisecond + time.Duration(random.Int64N(int64(2400*time.Millisecond))))
		stalls = append(stalls, [2]time.Time{start, end})
	}
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		for _, stall := range stalls {
			if time.Now().After(stall[0]) {
				ctxtime.SleepUntil(ctx, stall[1])
			}
		}
		if request.Kind == objstore.KindCreate {
			if err := objstore.RunWriteCheck(ctx); err != nil {
				return objstore.Response{}, err
			}
		}
		return send(ctx)
	})
}

// runStallingInstances requires that the log holds every acknowledged push, and returns the number of those.
func runStallingInstances(t *testing.T, seed uint64) (acknowledgedCount int) {
	const instanceCount, pushCount = 6, 80
	race := overwriteRace{profile: objstore.CephProfile, minLatency: 30 * time.Millisecond, maxLatency: 80 * time.Millisecond}
	memory, _ := newHistory(t, 1)
	random := rand.New(rand.NewPCG(seed, 0))
	var logs []*Log
	for index := range instanceCount {
		store := stallPeriodically(race.connectInstance(memory, fmt.Sprint(seed, index)), random)
		logs = append(logs, openLog(t, store, Options{RandomSeed: &[32]byte{byte(seed), byte(seed >> 8), byte(index)}}))
	}
	var pushes sync.WaitGroup
	errs := make([]error, pushCount)
	for index := range pushCount {
		startDelay := time.Duration(random.Int64N(int64(8 * time.Second)))
		pushes.Go(func() {
			time.Sleep(startDelay)
			logs[index%instanceCount].Writer.ExpectUpload()
			_, errs[index] = submitPush(t.Context(), logs[index%instanceCount], newBranchUpdate(100+index, object.ID{}, newID(index)))
		})
	}
	pushes.Wait()
	time.Sleep(time.Minute)
	state, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	require.NoError(t, err, "seed %d: an overwritten slot has damaged the log", seed)
	decisionCounts := countDecisions(t, memory)
	for index, err := range errs {
		if name := fmt.Sprint("refs/heads/", 100+index); err == nil {
			acknowledgedCount++
			_, isFound := state.MustViewRefs().Get(name)
			assert.True(t, isFound && decisionCounts[name] == 1, "seed %d: an overwritten slot held the acknowledged %s", seed, name)
		}
	}
	return acknowledgedCount
}

// The store ignores the condition of every write, and each instance stalls, so takeovers race with the writes of a combiner.
func TestTakeoversOnAnOverwritingStoreLoseNoAcknowledgedPush(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.Atoi(cmp.Or(os.Getenv("TAKEOVER_SEEDS"), "20"))
	require.NoError(t, err)
	acknowledgedCount := 0
	for seed := range uint64(seedCount) {
		synctest.Test(t, func(t *testing.T) { acknowledgedCount += runStallingInstances(t, seed) })
	}
	t.Logf("%d acknowledged pushes in %d seeds", acknowledgedCount, seedCount)
	assert.Greater(t, acknowledgedCount, 40*seedCount)
}

// pushToColdInstance pushes branch as an instance does whose first request holds the pack.
func pushToColdInstance(t *testing.T, log *Log, branch any) error {
	log.Writer.ExpectUpload()
	if _, err := log.ReadState(t.Context(), Recent); err != nil {
		return err
	}
	_, err := submitPush(t.Context(), log, newBranchUpdate(branch, object.ID{}, newID(branch)))
	return err
}

func readStamps(t *testing.T, memory objstore.Store, firstSlot uint64) (stamps []repostate.Stamp) {
	log := openLog(t, memory, Options{})
	for record, err := range log.History.ReadRecords(t.Context(), firstSlot, syncLog(t, log).Slot) {
		require.NoError(t, err)
		stamps = append(stamps, record.Stamp)
	}
	return stamps
}

// raceWithDelayedCombiner holds the write of slot 3, which follows a claim, for queueDelay before
// its write check and for transitDelay after it. Another instance applies the claim at once, and writes the next slot as early as it may.
func raceWithDelayedCombiner(t *testing.T, queueDelay, transitDelay time.Duration) (areBothAcknowledged bool) {
	memory, _ := newHistory(t, 1)
	store := newOverwritingStore(memory)
	rival := openLog(t, store, Options{Strategy: logwriter.Group})
	syncLog(t, rival)
	var wasDelayed atomic.Bool
	var rivalErr error
	var rivalPush sync.WaitGroup
	combiner := openLog(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		switch slot, _ := keys.ParseSlotKey(request.Key); {
		case request.Kind == objstore.KindCreate && slot == 2:
			rivalPush.Go(func() {
				time.Sleep(time.Millisecond)
				syncLog(t, rival)
				time.Sleep(4 * testLatency) // The listing of the combiner misses its upload.
				_, rivalErr = submitPush(t.Context(), rival, newBranchUpdate("rival", object.ID{}, newID("rival")))
			})
		case request.Kind == objstore.KindCreate && slot == 3 && !wasDelayed.Swap(true):
			time.Sleep(queueDelay)
			if err := objstore.RunWriteCheck(ctx); err != nil {
				return objstore.Response{}, err
			}
			time.Sleep(transitDelay)
		}
		return send(ctx)
	}), Options{})
	err := pushToColdInstance(t, combiner, "combiner")
	rivalPush.Wait()
	time.Sleep(time.Minute)
	require.True(t, wasDelayed.Load())
	counts := countDecisions(t, memory)
	for branch, err := range map[string]error{"combiner": err, "rival": rivalErr} {
		assert.True(t, err != nil || counts["refs/heads/"+branch] == 1, "an overwritten slot held the acknowledged %s, after delays of %s and %s", branch, queueDelay, transitDelay)
	}
	return err == nil && rivalErr == nil
}

// A read-back tolerates a write that is delayed by testReadBackDelay after its last check.
func TestExclusivePeriodToleratesTheSameDelayAsAReadBack(t *testing.T) {
	t.Parallel()
	raceCount, acknowledgedCount := 0, 0
	for queueDelay := time.Duration(0); queueDelay < 1500*time.Millisecond; queueDelay += 23 * time.Millisecond {
		for _, transitDelay := range []time.Duration{0, testReadBackDelay / 2, testReadBackDelay} {
			synctest.Test(t, func(t *testing.T) {
				if raceCount++; raceWithDelayedCombiner(t, queueDelay, transitDelay) {
					acknowledgedCount++
				}
			})
		}
	}
	assert.Greater(t, acknowledgedCount, raceCount*3/4, "races without an unknown outcome")
}

func TestQuietPushOnAnOverwritingStoreClaimsTheRoleOnlyIfItsInstanceIsCold(t *testing.T) {
	for isCold, expectedSlotCount := range map[bool]int{false: 1, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 2)
			time.Sleep(2 * time.Minute)
			log, recorder := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
			if !isCold {
				log.Activity.ExpectPush()
				syncLog(t, log)
				log.Writer.ExpectPush(nil)
			}
			startedAt := time.Now()
			require.NoError(t, pushToColdInstance(t, log, "quiet"))
			assert.LessOrEqual(t, time.Since(startedAt), 6*testLatency+testReadBackDelay)
			time.Sleep(time.Second)
			assert.LessOrEqual(t, recorder.GetStats().Counts[objstore.KindList], expectedSlotCount, "one sync, and one listing of uploads after a claim")
			stamps := readStamps(t, memory, 3)
			require.Len(t, stamps, expectedSlotCount)
			assert.Zero(t, stamps[len(stamps)-1].ExclusiveMilliseconds)
			assert.Equal(t, isCold, stamps[len(stamps)-1].IsUncontested)
		})
	}
}

func TestOnlyTheFirstSlotOfACombinerIsContestedAndItsLastStatesNoPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		var pushes sync.WaitGroup
		for index, delay := range []int{0, 10, 20, 400, 600, 1000, 1400} {
			log := openLog(t, storetest.NewRecorder(objstore.WithProfile(memory, objstore.CephProfile), testLatency), Options{})
			pushes.Go(func() {
				time.Sleep(time.Duration(delay) * time.Millisecond)
				assert.NoError(t, pushToColdInstance(t, log, 100+index))
			})
		}
		pushes.Wait()
		time.Sleep(time.Minute)
		stamps := readStamps(t, memory, 2)
		for index, stamp := range stamps {
			assert.Equal(t, index > 0, stamp.IsUncontested, "slot %d", 2+index)
			assert.Equal(t, index < len(stamps)-1, stamp.ExclusiveMilliseconds > 0, "slot %d", 2+index)
		}
	})
}

// appendEmptySlot stores a slot without decisions after state, whether or not that exists.
func appendEmptySlot(t *testing.T, memory objstore.Store, state *repostate.State, stamp repostate.Stamp) {
	stamp.Time = repostate.NewTimestamp(time.Now())
	record := state.Decide(nil, stamp)
	assert.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, record.Slot), objstore.NewBody(record.Seal())))
}

func TestAdvertisementSkipsTheReadBackOfAnEmptySlotOnlyUntilAnotherCouldBeFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 2)
		previous := syncLog(t, writer)
		log, _ := openRecordedLog(t, objstore.WithProfile(memory, objstore.CephProfile))
		syncLog(t, log)
		appendEmptySlot(t, memory, previous, repostate.Stamp{WriterID: 1})
		state, startedAt := syncLog(t, log), time.Now()
		require.NoError(t, log.Verdicts.AwaitFinalRefs(t.Context(), state.Slot, state.Stamp))
		assert.Zero(t, time.Since(startedAt))

		appendEmptySlot(t, memory, previous, repostate.Stamp{WriterID: 2})
		time.Sleep(testReadBackDelay)
		require.ErrorContains(t, log.Verdicts.AwaitFinalRefs(t.Context(), state.Slot, state.Stamp), "has lost slot 3")
	})
}

func TestWriterWithoutAGuardAwaitsThePeriodAndOverwritesNoSlot(t *testing.T) {
	const period = 600 * time.Millisecond
	for _, hasSuccessor := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 1)
			appendEmptySlot(t, memory, syncLog(t, writer), repostate.Stamp{WriterID: 1, ExclusiveMilliseconds: uint16(period.Milliseconds())})
			state := syncLog(t, writer)
			if hasSuccessor {
				time.AfterFunc(period+testReadBackDelay, func() { appendEmptySlot(t, memory, state, repostate.Stamp{WriterID: 1, IsUncontested: true}) })
			}
			isStored, err := logguard.CreateSlot(t.Context(), newOverwritingStore(memory), testRepository, 3, state.Decide(nil, repostate.Stamp{WriterID: 2}).Seal())
			require.NoError(t, err)
			assert.Equal(t, !hasSuccessor, isStored)
			assert.Equal(t, hasSuccessor, readStamps(t, memory, 3)[0].IsUncontested)
		})
	}
}
