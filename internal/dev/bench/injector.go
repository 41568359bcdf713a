package bench

import (
	"context"
	"errors"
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

// instanceFault is what a faultInjector does to an instance.
type instanceFault int

const (
	killFault instanceFault = iota
	pauseFault
	// cutOffFault leaves the instance's store requests unanswered for the rest of the run.
	cutOffFault
)

// faultInjector kills, pauses and cuts off the instances of a cluster. One instance always stays healthy.
type faultInjector struct {
	cluster       *target.Cluster
	pause         time.Duration
	pendingFaults sync.WaitGroup

	mutex         sync.Mutex
	pausedAt      map[*devcluster.Instance]time.Time
	killed        map[*devcluster.Instance]bool
	cutOffNames   []string
	combinerCount int
	err           error
}

func newFaultInjector(cluster *target.Cluster, pause time.Duration) *faultInjector {
	return &faultInjector{
		cluster: cluster, pause: pause,
		pausedAt: map[*devcluster.Instance]time.Time{}, killed: map[*devcluster.Instance]bool{},
	}
}

// failInstance injects fault, unless instance has had one, and reports whether it did.
func (i *faultInjector) failInstance(ctx context.Context, instance *devcluster.Instance, fault instanceFault) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_, wasPaused := i.pausedAt[instance]
	faultCount := len(i.pausedAt) + len(i.killed) + len(i.cutOffNames)
	if wasPaused || i.killed[instance] || slices.Contains(i.cutOffNames, instance.Name) || faultCount == len(i.cluster.Processes.Instances)-1 {
		return false
	}
	switch fault {
	case killFault:
		i.killed[instance] = true
		i.pendingFaults.Go(instance.Kill)
	case pauseFault:
		i.pausedAt[instance] = time.Now()
		instance.Pause()
		i.pendingFaults.Go(func() {
			time.Sleep(i.pause)
			instance.Resume()
		})
	case cutOffFault:
		i.cutOffNames = append(i.cutOffNames, instance.Name)
		i.err = errors.Join(i.err, i.publishCutOffNames(ctx))
	}
	return true
}

func (i *faultInjector) publishCutOffNames(ctx context.Context) error {
	faults, err := i.cluster.Processes.Proxy.GetFaults(ctx)
	if err != nil {
		return err
	}
	faults.CutOffClients = i.cutOffNames
	return i.cluster.Processes.Proxy.SetFaults(ctx, faults)
}

func (i *faultInjector) isKilled(instance *devcluster.Instance) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.killed[instance]
}

// failInstances injects faults in rotation into a share of the instances, at random times in window.
func (i *faultInjector) failInstances(ctx context.Context, random *rand.Rand, share float64, window time.Duration, faults ...instanceFault) {
	instances := i.cluster.Processes.Instances
	order := random.Perm(len(instances))
	arrivals := drawArrivals(random, int(min(share, 1)*float64(len(instances))), window)
	runOpenLoop(ctx, time.Now(), arrivals, func(index int, _ time.Time) {
		i.failInstance(ctx, instances[order[index]], faults[index%len(faults)])
	})
}

// prepareKills returns the load that kills a share of the instances at random times in window.
func (h *Harness) prepareKills(ctx context.Context, share float64, window time.Duration) loadFunc {
	return func(results *recorder) {
		if share > 0 {
			injector := newFaultInjector(h.cluster, 0)
			injector.failInstances(ctx, h.newRandom(faultStream), share, window, killFault)
			results.mutex.Lock()
			defer results.mutex.Unlock()
			injector.finishFaults(results.run)
		}
	}
}

// failCombiners injects faults, evenly spaced in window, into the instance that then writes the slots of a repository.
func (i *faultInjector) failCombiners(ctx context.Context, repositoryName string, window time.Duration, faults ...instanceFault) error {
	start := time.Now()
	for turn, fault := range faults {
		ctxtime.SleepUntil(ctx, start.Add(window*time.Duration(turn+1)/time.Duration(len(faults)+1)))
		for time.Since(start) < window {
			combiner, err := i.findCombiner(ctx, repositoryName)
			if err != nil {
				return err
			}
			if combiner != nil && i.failInstance(ctx, combiner, fault) {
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
	run.AddFailure(i.err)
	run.AddMetric("instances killed", float64(len(i.killed)), "")
	run.AddMetric("instances paused", float64(len(i.pausedAt)), "")
	run.AddMetric("instances cut off", float64(len(i.cutOffNames)), "")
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
