package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// combinerTraceInterval is how long the store is traced at a time to find the current combiner.
const combinerTraceInterval = 20 * time.Millisecond

// faultInjector kills and pauses the instances of a cluster. One instance always stays healthy.
type faultInjector struct {
	cluster       *target.Cluster
	pause         time.Duration
	pendingFaults sync.WaitGroup

	mutex         sync.Mutex
	pausedAt      map[*devcluster.Instance]time.Time
	killed        map[*devcluster.Instance]bool
	combinerCount int
}

func newFaultInjector(cluster *target.Cluster, pause time.Duration) *faultInjector {
	return &faultInjector{
		cluster: cluster, pause: pause,
		pausedAt: map[*devcluster.Instance]time.Time{}, killed: map[*devcluster.Instance]bool{},
	}
}

// failInstance kills or pauses instance, and reports whether it did.
func (i *faultInjector) failInstance(instance *devcluster.Instance, isKill bool) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_, wasPaused := i.pausedAt[instance]
	if wasPaused || i.killed[instance] || len(i.pausedAt)+len(i.killed) == len(i.cluster.Processes.Instances)-1 {
		return false
	}
	if isKill {
		i.killed[instance] = true
		i.pendingFaults.Go(instance.Kill)
		return true
	}
	i.pausedAt[instance] = time.Now()
	instance.Pause()
	i.pendingFaults.Go(func() {
		time.Sleep(i.pause)
		instance.Resume()
	})
	return true
}

func (i *faultInjector) isKilled(instance *devcluster.Instance) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.killed[instance]
}

// failInstances alternately kills and pauses a share of the instances, at random times in window.
func (i *faultInjector) failInstances(ctx context.Context, random *rand.Rand, share float64, window time.Duration) {
	instances := i.cluster.Processes.Instances
	order := random.Perm(len(instances))
	arrivals := drawArrivals(random, int(min(share, 1)*float64(len(instances))), window)
	runOpenLoop(ctx, time.Now(), arrivals, func(index int, _ time.Time) { i.failInstance(instances[order[index]], index%2 == 0) })
}

// failCombiners kills the instance that writes the slots of a repository after a
// third of window, and pauses the one that does after two thirds.
func (i *faultInjector) failCombiners(ctx context.Context, repositoryName string, window time.Duration) error {
	start := time.Now()
	for turn, isKill := range []bool{true, false} {
		ctxtime.SleepUntil(ctx, start.Add(window*time.Duration(turn+1)/3))
		for time.Since(start) < window {
			combiner, err := i.findCombiner(ctx, repositoryName)
			if err != nil {
				return err
			}
			if combiner != nil && i.failInstance(combiner, isKill) {
				i.combinerCount++
				break
			}
		}
	}
	return nil
}

// findCombiner returns an instance that wins a slot within combinerTraceInterval, or nil.
func (i *faultInjector) findCombiner(ctx context.Context, repositoryName string) (*devcluster.Instance, error) {
	trace, err := i.cluster.TraceStore(ctx, func() error {
		ctxtime.Sleep(ctx, combinerTraceInterval)
		return nil
	})
	slotsPrefix := keys.GetSlotsPrefix(reponame.Name(repositoryName))
	for _, entry := range slices.Backward(trace) {
		if entry.Kind != http.MethodPut || entry.Status != http.StatusOK || !strings.Contains(entry.Key, slotsPrefix) {
			continue
		}
		for _, instance := range i.cluster.Processes.Instances {
			if instance.Name == entry.Client {
				return instance, err
			}
		}
	}
	return nil, err
}

// finishFaults waits until the paused instances run again, and records what was injected.
func (i *faultInjector) finishFaults(run *report.Run) {
	i.pendingFaults.Wait()
	run.AddMetric("instances killed", float64(len(i.killed)), "")
	run.AddMetric("instances paused", float64(len(i.pausedAt)), "")
	run.AddMetric("current combiners among them", float64(i.combinerCount), "")
}

// route picks a random instance, healthy or not, for each HTTP request of one push.
type route struct {
	injector *faultInjector
	current  *devcluster.Instance
	sentAt   time.Time
	stalled  bool
	// avoidsKilled is set after the first request to a killed instance, as in a balancer.
	avoidsKilled bool
}

func (r *route) pickURL() string {
	r.stalled = r.isStalled()
	r.avoidsKilled = r.avoidsKilled || r.injector.isKilled(r.current)
	for instances := r.injector.cluster.Processes.Instances; ; {
		r.current, r.sentAt = instances[rand.IntN(len(instances))], time.Now()
		if !r.avoidsKilled || !r.injector.isKilled(r.current) {
			return r.current.URL
		}
	}
}

// isStalled reports whether a request so far was in flight on an instance during its pause.
func (r *route) isStalled() bool {
	r.injector.mutex.Lock()
	defer r.injector.mutex.Unlock()
	pausedAt, wasPaused := r.injector.pausedAt[r.current]
	return r.stalled || wasPaused && r.sentAt.Before(pausedAt.Add(r.injector.pause))
}
