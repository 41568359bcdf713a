// Package simulation runs many instances of the real server code on a memory
// store in virtual time. A seed selects the workload, the order of the store
// requests and the faults. An independent model follows the bucket, and checks
// every write to it and every reply to a client. See README.md.
package simulation

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"runtime/pprof"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// completionTimeout is the virtual time in which every operation must finish after the last fault.
const completionTimeout = 5 * time.Minute

// Result is the outcome of one seed.
type Result struct {
	// Violation is the first failed check, or nil.
	Violation *Violation
	// Trace has one line for each store request, fault, decision and reply, in order of time.
	Trace []string
	// Counts holds how often each kind of fault, verdict and reply occurred.
	Counts map[string]int
}

// Options holds what a seed does not select.
type Options struct {
	Profile objstore.Profile
	// HasStoreClockStep adds one step of the store's clock to the workload.
	HasStoreClockStep bool
	// HasSmallSegments limits a segment to a few pushes, which leads to backlogs, promotions and splits.
	HasSmallSegments bool
	// HasMergeQueue adds queueWorkload, and starts with a merge queue on the default branch of the first repository.
	HasMergeQueue bool
}

// simulation is the run of one seed.
type simulation struct {
	seed     uint64
	profile  objstore.Profile
	scenario scenario
	recorder *recorder
	objects  *objectTable
	model    *model
	bucket   *bucket
	// tasks counts the operations, the requests in flight and the instances that are closing.
	tasks *taskGroup
	// hasLostSlots excuses the errors that instances log.
	hasLostSlots atomic.Bool

	// mutex guards the fields below, the model, and the fault state of the instances.
	mutex          sync.Mutex
	instances      []*instance
	injectsFaults  bool
	lastFaultEndAt time.Time
	requestCount   int
	operationCount int
	storeClockStep storeClockStep
}

// Run simulates one seed with options. The same seed gives the same Result if goroutines
// run on one processor and are not preempted.
func Run(t *testing.T, seed uint64, options Options) (result Result) {
	// The label puts the seed into the traceback of a panic or a deadlock.
	pprof.Do(t.Context(), pprof.Labels("seed", strconv.FormatUint(seed, 10)), func(context.Context) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s := &simulation{seed: seed, profile: options.Profile, recorder: newRecorder(cancel), objects: newObjectTable(), tasks: newTaskGroup()}
			s.scenario = newScenario(s.newRandom("scenario"))
			if options.HasSmallSegments {
				s.scenario.segmentObjectCount = drawElement[int64](s.newRandom("segments"), 12, 20, 40)
			}
			s.scenario.attachments.MinBlobBytes = drawElement[int64](s.newRandom("attachments"), 0, 1)
			s.scenario.hasMergeQueue, s.objects.acceptsServerObjects = options.HasMergeQueue, options.HasMergeQueue
			s.model = newModel(s.recorder, s.objects, &s.scenario)
			s.bucket = newBucket(s.model)
			if options.HasStoreClockStep {
				s.storeClockStep = s.drawStoreClockStep()
			}
			s.runPhases(ctx)
			result = s.recorder.getResult()
		})
	})
	return result
}

func (s *simulation) runPhases(ctx context.Context) {
	s.recorder.addEvent("scenario %+v", s.scenario)
	for index := range s.scenario.instanceCount {
		s.instances = append(s.instances, s.newInstance(ctx, index, 0))
	}
	defer s.stopInstances()
	phases := []func(context.Context){s.runWorkload, s.pushToOwnBranches, s.finishRenames, s.sweepAll, s.collectAll, s.verifyAll}
	if s.scenario.hasMergeQueue {
		phases = []func(context.Context){s.createMergeQueue, s.runWorkload, s.finishRenames, s.drainMergeQueues, s.sweepAll, s.collectAll, s.verifyAll}
	} else if s.profile.MayLoseWrites {
		phases = append(phases, s.loseSlotsAndRepair)
	}
	for _, runPhase := range phases {
		if ctx.Err() == nil {
			runPhase(ctx)
			s.waitForTasks(ctx)
		}
	}
}

// runWorkload starts operations at random times, whether or not earlier ones have finished.
func (s *simulation) runWorkload(ctx context.Context) {
	s.runLocked(func() { s.injectsFaults = true })
	defer s.runLocked(func() { s.injectsFaults = false })
	random := s.newRandom("schedule")
	for index := range s.scenario.operationCount {
		if index == s.scenario.operationCount/2 {
			s.tasks.Go(func() { s.sendBurst(ctx) })
		}
		s.stepStoreClockIfDue(index)
		if !ctxtime.Sleep(ctx, s.scenario.drawArrivalGap(random)) {
			return
		}
		s.startOperation(ctx, s.scenario.drawRepository(random), workload[drawIndex(random, s.scenario.operationWeights)].run)
		for count := 0; s.scenario.hasMergeQueue && count < queueOperationsPerArrival; count++ {
			s.startOperation(ctx, s.scenario.drawRepository(random), drawQueueOperation(random))
		}
	}
}

func (s *simulation) sendBurst(ctx context.Context) {
	for range s.scenario.burstPushCount {
		if ctxtime.Sleep(ctx, burstDuration/time.Duration(s.scenario.burstPushCount)) {
			s.startOperation(ctx, repositoryNames[0], (*client).pushToOwnBranch)
		}
	}
}

// waitForTasks requires all work to finish within completionTimeout of the last fault.
func (s *simulation) waitForTasks(ctx context.Context) {
	finished := make(chan struct{})
	go func() {
		s.tasks.Wait()
		close(finished)
	}()
	for isFaultOver := false; !isFaultOver; {
		select {
		case <-finished:
			return
		case <-ctx.Done():
			return
		case <-time.After(max(s.getTimeUntilFaultsEnd(), 0) + completionTimeout):
			// A write that a pause had held back may have started its own delay since.
			isFaultOver = s.getTimeUntilFaultsEnd() <= -completionTimeout
		}
	}
	s.recorder.reportViolation(checkProgress, "operations are unfinished %s after the last fault", completionTimeout)
}

func (s *simulation) getTimeUntilFaultsEnd() (remaining time.Duration) {
	s.runLocked(func() { remaining = time.Until(s.lastFaultEndAt) })
	return remaining
}

func (s *simulation) stopInstances() {
	s.recorder.stop()
	for _, running := range s.instances {
		running.stop()
	}
	s.tasks.Wait()
}

func (s *simulation) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// newRandom returns a generator that depends only on the seed and on purpose.
// One shared generator would make every draw depend on the order in which
// goroutines run within one virtual instant.
func (s *simulation) newRandom(purpose ...any) *rand.Rand {
	hash := fnv.New64a()
	fmt.Fprintln(hash, purpose...)
	return rand.New(rand.NewPCG(hash.Sum64(), s.seed))
}
