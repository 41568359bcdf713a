package mergequeue_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/mergequeue"
)

// clientTimeout is the time after which a client repeats its request on another instance.
const clientTimeout = 5 * time.Second

// faultRun is a cluster whose instances fail, with agents and a CI that use it.
type faultRun struct {
	t *testing.T
	// observer never fails, and runs no step.
	observer *server
	// clients holds the goroutines of agents, of CI jobs and of faults.
	clients sync.WaitGroup

	mutex   sync.Mutex
	random  *rand.Rand
	servers []*server
	// hasPassed holds the result of each candidate that CI has tested.
	hasPassed map[string]bool
}

func newFaultRun(t *testing.T, seed uint64, serverCount int) *faultRun {
	run := &faultRun{t: t, observer: startServer(t, objstore.NewMemory()), random: rand.New(rand.NewPCG(seed, 0)), hasPassed: map[string]bool{}}
	run.observer.Node.Queues.Close()
	run.observer.createRepository()
	for range serverCount {
		run.servers = append(run.servers, startServer(t, run.observer.store))
	}
	return run
}

func (r *faultRun) drawInteger(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(limit)
}

func (r *faultRun) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(r.drawInteger(int(limit))))
}

func (r *faultRun) getServer(index int) *server {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.servers[index]
}

// sendUntilSuccess repeats request on random instances.
func (r *faultRun) sendUntilSuccess(request func(context.Context, *server) error) {
	var err error
	for range 50 {
		ctx, cancel := context.WithTimeout(r.t.Context(), clientTimeout)
		err = request(ctx, r.getServer(r.drawInteger(len(r.servers))))
		if cancel(); err == nil {
			return
		}
	}
	r.t.Errorf("every attempt failed, the last with: %v", err)
}

// injectFault stops the instance at index before its request number requestCount, counted from now. A new instance replaces it. After
// pauseTime the stopped one continues, unless that is 0. isReached is closed once it has stopped.
func (r *faultRun) injectFault(index, requestCount int, pauseTime time.Duration) (isReached <-chan struct{}) {
	stopped := r.getServer(index)
	pause := stopped.PauseAfterRequests(requestCount)
	go func() {
		select {
		case <-r.t.Context().Done():
			return
		case <-pause.Reached:
		}
		replacement := startServer(r.t, r.observer.store)
		r.mutex.Lock()
		r.servers[index] = replacement
		r.mutex.Unlock()
		if pauseTime > 0 {
			time.AfterFunc(pauseTime, pause.Resume)
		}
	}()
	return pause.Reached
}

// passesTests fails a tree with a file named broken*, and one with both left and right, each of which passes alone.
func passesTests(files []string) bool {
	isBroken := func(name string) bool { return strings.HasPrefix(name, "broken") }
	return !slices.ContainsFunc(files, isBroken) && (!slices.Contains(files, "left") || !slices.Contains(files, "right"))
}

// runCIUntilEmpty tests each candidate once, until isAdding is closed and no entry is open. A sweep runs after each minute.
func (r *faultRun) runCIUntilEmpty(isAdding <-chan struct{}) {
	for startedAt, sweptAt := time.Now(), time.Now(); ; time.Sleep(300 * time.Millisecond) {
		require.Less(r.t, time.Since(startedAt), 10*time.Minute, "the queue makes no progress")
		select {
		case <-isAdding:
			if len(r.observer.Sync(testRepository).Queues) == 0 {
				return
			}
		default:
		}
		entries, err := mergequeue.ListEntries(r.t.Context(), r.observer.Open(testRepository), r.observer.Sync(testRepository), mainRef)
		require.NoError(r.t, err)
		for _, entry := range entries {
			if _, isTested := r.hasPassed[entry.Candidate]; entry.State == "testing" && !isTested {
				r.startCIJob(entry)
			}
		}
		if time.Since(sweptAt) > time.Minute {
			policy := maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}
			require.NoError(r.t, r.observer.Sweep(r.t.Context(), policy, time.Minute))
			sweptAt = time.Now()
		}
	}
}

func (r *faultRun) startCIJob(entry logevent.QueueEntry) {
	id, err := object.SHA1.ParseID(entry.Candidate)
	require.NoError(r.t, err)
	if !r.observer.HasObject(testRepository, id) { // The candidate was outdated, and has been pruned.
		return
	}
	hasPassed := passesTests(r.observer.listFiles(id))
	r.hasPassed[entry.Candidate] = hasPassed
	r.clients.Go(func() {
		r.sleepUpTo(2 * time.Second)
		r.sendUntilSuccess(func(ctx context.Context, s *server) error {
			err := s.tryReport(ctx, entry.Candidate, map[bool]string{true: "success", false: "failure"}[hasPassed])
			if err != nil && strings.Contains(err.Error(), "has no commit") {
				return nil
			}
			return err
		})
	})
}

// addEntry queues branch with an idempotency key, and returns the ID of its entry.
func (r *faultRun) addEntry(branch string, requestID repostate.RequestID) (id repostate.QueueEntryID) {
	method := []repostate.MergeMethod{repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase}[requestID%3]
	r.sendUntilSuccess(func(ctx context.Context, s *server) error {
		request := s.newRequest(branch)
		request.ID, request.Method, request.AuthorizeDeletion = requestID, method, func(string) error { return nil }
		entry, err := s.tryAdd(ctx, request)
		id, _ = repostate.ParseQueueEntryID(entry.ID)
		return err
	})
	return id
}

// runAgents queues a branch for each of paths, lets CI run, and checks the history. onAdded runs in the goroutine of each agent.
func (r *faultRun) runAgents(paths []string, maxDelay time.Duration, onAdded func(repostate.QueueEntryID)) {
	var agents sync.WaitGroup
	pathsByBranch := map[string]string{}
	for index, path := range paths {
		branch := fmt.Sprint("branch", index)
		pathsByBranch[branch] = path
		r.observer.pushBranch(branch, path)
	}
	for index := range paths {
		agents.Go(func() {
			r.sleepUpTo(maxDelay)
			onAdded(r.addEntry(fmt.Sprint("branch", index), repostate.RequestID(index+1)))
		})
	}
	isAdding := make(chan struct{})
	go func() {
		agents.Wait()
		close(isAdding)
	}()
	r.runCIUntilEmpty(isAdding)
	r.clients.Wait()
	time.Sleep(3 * time.Minute) // Every paused instance continues within this time.
	r.checkHistory(pathsByBranch)
	maintenancetest.RequireIntact(r.t, r.observer.store, testRepository)
}

// checkHistory replays the entries one by one, as a queue without speculation would, and requires the same outcomes and files.
func (r *faultRun) checkHistory(pathsByBranch map[string]string) {
	var added []logevent.QueueEntry
	outcomesByID := map[string]string{}
	for _, event := range r.observer.listEvents()[1:] {
		for _, update := range event.Updates {
			assert.True(r.t, update.Ref != mainRef || r.hasPassed[update.New], "main moved to %s, which CI has not passed", update.New)
		}
		for _, entry := range event.Queue {
			assert.NotContains(r.t, outcomesByID, entry.ID, "an entry has changed after its outcome")
			if entry.State != "queued" && entry.State != "testing" {
				outcomesByID[entry.ID] = entry.State
			} else if !slices.ContainsFunc(added, func(other logevent.QueueEntry) bool { return other.ID == entry.ID }) {
				added = append(added, entry)
			}
		}
	}
	require.Len(r.t, added, len(pathsByBranch), "each keyed request adds one entry")
	files := []string{"file"}
	for _, entry := range added {
		path, expectedOutcome := pathsByBranch[entry.Source], "merged"
		switch {
		case outcomesByID[entry.ID] == "canceled":
			continue
		case slices.Contains(files, path):
			expectedOutcome = "conflict"
		case !passesTests(append(slices.Clone(files), path)):
			expectedOutcome = "failed"
		default:
			files = append(files, path)
		}
		assert.Equal(r.t, expectedOutcome, outcomesByID[entry.ID], entry.Source)
		assert.Equal(r.t, expectedOutcome == "merged", r.observer.readRef("refs/heads/"+entry.Source).IsZero(), "deletion of %s", entry.Source)
	}
	assert.ElementsMatch(r.t, files, r.observer.listFiles(r.observer.readRef(mainRef)))
}

func TestCrashOrPauseBeforeEachStoreRequest(t *testing.T) {
	for _, pauseTime := range []time.Duration{0, 2 * time.Minute} {
		t.Run(fmt.Sprint("pause of ", pauseTime), func(t *testing.T) {
			t.Parallel()
			for requestCount, wasReached := 0, true; wasReached && !t.Failed(); requestCount++ {
				synctest.Test(t, func(t *testing.T) {
					t.Logf("fault after %d requests", requestCount)
					run := newFaultRun(t, 0, 1)
					isReached := run.injectFault(0, requestCount, pauseTime)
					run.runAgents([]string{"broken", "a"}, time.Second, func(repostate.QueueEntryID) {})
					select {
					case <-isReached:
					default:
						wasReached = false
					}
				})
			}
		})
	}
}

func TestRandomFaultsLandOnlyTestedCommits(t *testing.T) {
	const serverCount = 4
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				run := newFaultRun(t, seed, serverCount)
				for index := range serverCount {
					run.clients.Go(func() {
						for range 3 {
							select {
							case <-run.injectFault(index, run.drawInteger(80), time.Duration(run.drawInteger(4))*time.Duration(run.drawInteger(20))*time.Second):
								time.Sleep(time.Millisecond) // The replacement has started.
							case <-time.After(time.Minute):
								return
							}
						}
					})
				}
				run.clients.Go(func() {
					run.sleepUpTo(15 * time.Second)
					_, err := startServer(t, run.observer.store).TryCollect(t.Context(), testRepository, maintenance.Policy{Exhaustive: true})
					assert.NoError(t, err)
				})
				paths := strings.Fields("a b c d e f g h shared shared shared left right broken1 broken2")
				run.runAgents(paths, 10*time.Second, func(id repostate.QueueEntryID) {
					if run.drawInteger(8) == 0 {
						run.sleepUpTo(3 * time.Second)
						ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
						defer cancel()
						s := run.getServer(0)
						_, _ = s.Node.Queues.CancelEntry(ctx, s.Open(s.name), mergequeue.Cancellation{Actor: "admin", ID: id}) // The entry may have ended.
					}
				})
			})
		})
	}
}
