package repolog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// overwriteRace describes concurrent pushes on a store that ignores the condition of every write.
type overwriteRace struct {
	profile                objstore.Profile
	minLatency, maxLatency time.Duration
	// maxLockDelay bounds the random delay before a conditional write takes effect.
	maxLockDelay time.Duration
	// initialSlotCount is the length of the log before the race.
	initialSlotCount int
}

// connectInstance returns a store whose latencies depend on label, the request and the time, and not on the order of goroutines.
func (r overwriteRace) connectInstance(memory objstore.Store, label string) objstore.Store {
	return objstore.Intercept(objstore.WithProfile(memory, r.profile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		random := rand.New(rand.NewPCG(xxhash.Sum64String(fmt.Sprint(label, request.Kind, request.Key)), uint64(time.Now().UnixNano())))
		latency := r.minLatency + time.Duration(random.Int64N(int64(r.maxLatency-r.minLatency)))
		ctxtime.Sleep(ctx, latency/2)
		defer ctxtime.Sleep(ctx, latency/2)
		if request.Kind == objstore.KindCreate {
			ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(r.maxLockDelay)+1)))
			if err := memory.Delete(ctx, request.Key); err != nil {
				return objstore.Response{}, err
			}
		}
		return send(ctx)
	})
}

// checkSeed requires that the log and its checkpoints hold every acknowledged push, and returns the number of those.
func (r overwriteRace) checkSeed(t *testing.T, seed uint64) (acknowledgedCount int) {
	const instanceCount, pushCount = 4, 8
	memory, _ := newHistory(t, r.initialSlotCount)
	var logs []*Log
	for index := range instanceCount {
		log := openLog(t, r.connectInstance(memory, fmt.Sprint(seed, index)), Options{RandomSeed: &[32]byte{byte(seed), byte(index)}})
		for range 20 { // The instance measures the latency.
			syncLog(t, log)
		}
		logs = append(logs, log)
	}
	var pushes sync.WaitGroup
	random, errs := rand.New(rand.NewPCG(seed, 0)), make([]error, pushCount)
	for index := range pushCount {
		startDelay := time.Duration(random.Int64N(int64(2 * r.maxLatency)))
		pushes.Go(func() {
			time.Sleep(startDelay)
			_, errs[index] = submitPush(t.Context(), logs[index%instanceCount], newBranchUpdate(100+index, object.ID{}, newID(index)))
		})
	}
	pushes.Wait()
	time.Sleep(time.Minute)
	state, err := openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
	require.NoError(t, err, "seed %d", seed)
	decisionCounts := countDecisions(t, memory)
	for index, err := range errs {
		name := fmt.Sprint("refs/heads/", 100+index)
		_, isFound := state.MustViewRefs().Get(name)
		assert.Equal(t, decisionCounts[name] > 0, isFound, "seed %d: the checkpoints and the slots disagree on %s", seed, name)
		if err == nil {
			acknowledgedCount++
			assert.True(t, isFound, "seed %d: the acknowledged %s is absent", seed, name)
		}
	}
	return acknowledgedCount
}

func TestRacesOnAnOverwritingStoreLeaveEveryAcknowledgedPushReadable(t *testing.T) {
	const seedCount = 40
	for name, race := range map[string]overwriteRace{
		"minio":                {objstore.MinIOProfile, 30 * time.Millisecond, 80 * time.Millisecond, 0, 1},
		"ceph":                 {objstore.CephProfile, 30 * time.Millisecond, 80 * time.Millisecond, 0, 1},
		"versitygw":            {objstore.VersityProfile, 30 * time.Millisecond, 80 * time.Millisecond, 0, 1},
		"slot with checkpoint": {objstore.MinIOProfile, 30 * time.Millisecond, 80 * time.Millisecond, 0, 7},
		"lock of a fast minio": {objstore.MinIOProfile, 2 * time.Millisecond, 6 * time.Millisecond, 50 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			acknowledgedCount := 0
			for seed := range uint64(seedCount) {
				synctest.Test(t, func(t *testing.T) { acknowledgedCount += race.checkSeed(t, seed) })
			}
			assert.Positive(t, acknowledgedCount)
		})
	}
}

func TestPushToAnIdleLogAwaitsNoReadBackOfItsPredecessor(t *testing.T) {
	for _, isCold := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 3)
			var createdAt time.Time
			log, _ := openRecordedLog(t, objstore.Intercept(objstore.WithProfile(memory, objstore.VersityProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindCreate && request.Key == keys.GetSlotKey(testRepository, 4) {
					createdAt = time.Now()
				}
				return send(ctx)
			}))
			if !isCold {
				syncLog(t, log)
			}
			time.Sleep(time.Minute)
			syncLog(t, log)
			startedAt := time.Now()
			createBranches(t, log, 4, 4)
			assert.LessOrEqual(t, createdAt.Sub(startedAt), 3*testLatency, "isCold %t", isCold)
		})
	}
}
