package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/noise"
	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	allLoadsName = "all"
	// quietRate is the pushes per second of the quiet tenant, and also its API reads.
	quietRate            = 10
	quietRepositoryCount = 10
	memoryCheckInterval  = 50 * time.Millisecond
)

// Noisy measures a quiet tenant on one instance with a memory cap, alone and beside the loads of other tenants.
type Noisy struct {
	Loads     []string      `help:"Loads to run, each on a restarted instance; all is every load at once." default:"clone-storm,stalled-pushes,many-refs-clones,large-file-pushes,large-file-clones,api-commits,slow-api-reads,all" enum:"clone-storm,stalled-pushes,many-refs-clones,large-file-pushes,large-file-clones,api-commits,slow-api-reads,all"`
	MemoryMiB int           `name:"memory-mib" help:"Memory limit of the instance, above which it is killed." default:"2048" positive:""`
	Cores     int           `help:"GOMAXPROCS of the instance." default:"4" positive:""`
	Duration  time.Duration `help:"Least duration of a run, and how long slow clients stay slow." default:"20s" positive:""`
	Scale     float64       `help:"Factor on every count and size of the loads." default:"1" positive:""`
}

// Run runs the workload.
func (w *Noisy) Run(ctx context.Context, h *Harness) error {
	if h.options.Cluster.IsRunning() {
		return target.ErrNotOwned
	}
	h.options.Cluster.Instances = 1
	repository, err := h.setUp(ctx, 1, "small")
	if err != nil {
		return err
	}
	trafficByRun, err := w.prepareLoads(ctx, h)
	if err != nil {
		return err
	}
	for _, label := range append([]string{"quiet"}, w.Loads...) {
		run, err := w.measureLoads(ctx, h, repository, label, trafficByRun[label])
		if err != nil {
			return err
		}
		if quiet := h.Report.Runs[0]; run != quiet {
			h.Report.AddRatio("push p99 beside "+label+" / quiet", getPushP99(run), getPushP99(quiet))
		}
	}
	return nil
}

func (w *Noisy) newTenant(h *Harness, namespace string) *noise.Tenant {
	endpoints := h.cluster.GetEndpoints()
	return &noise.Tenant{
		Client: endpoints.Client, URL: endpoints.InstanceURLs[0], Namespace: namespace,
		Seed: h.options.Seed, Scale: w.Scale, SlowDuration: w.Duration, Settle: h.cluster.Settle,
	}
}

// trafficMix is keyed by the name of a load.
type trafficMix map[string]noise.Traffic

// prepareLoads returns the traffic of each of w.Loads.
func (w *Noisy) prepareLoads(ctx context.Context, h *Harness) (map[string]trafficMix, error) {
	mixes := map[string]trafficMix{allLoadsName: {}}
	return mixes, h.cluster.RunWithoutLatency(ctx, func() error {
		for _, load := range noise.Loads {
			if !slices.Contains(w.Loads, load.Name) && !slices.Contains(w.Loads, allLoadsName) {
				continue
			}
			h.logf("preparing %s", load.Name)
			traffic, err := load.Prepare(ctx, w.newTenant(h, fmt.Sprintf("%s-%d-%g", load.Name, h.options.Seed, w.Scale)))
			if err != nil {
				return err
			}
			mixes[load.Name], mixes[allLoadsName][load.Name] = trafficMix{load.Name: traffic}, traffic
		}
		return nil
	})
}

func (w *Noisy) measureLoads(ctx context.Context, h *Harness, repository *repogen.Repository, label string, mix trafficMix) (*report.Run, error) {
	quiet := w.newTenant(h, fmt.Sprintf("quiet-%s-%d", h.runID, len(h.Report.Runs)))
	fixtures := make([]*fixture, quietRepositoryCount)
	for index := range fixtures {
		fixtures[index] = h.newNamedFixture(h.cluster, repository, fmt.Sprintf("%s/%d", quiet.Namespace, index))
	}
	if err := h.cluster.RestartWithEnvironment(ctx, fmt.Sprintf("PACKLOG_MEMORY_LIMIT=%dMiB", w.MemoryMiB), fmt.Sprint("GOMAXPROCS=", w.Cores)); err != nil {
		return nil, err
	}
	if err := h.importFixtures(ctx, fixtures...); err != nil {
		return nil, err
	}
	var refusalCount atomic.Int64
	run, err := h.measureRun(ctx, h.cluster, label, func(results *recorder) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		loadContext, endLoad := context.WithCancel(ctx)
		var group sync.WaitGroup
		defer group.Wait()
		defer endLoad()
		group.Go(func() { w.enforceMemoryLimit(loadContext, h.cluster, results, cancel) })
		group.Go(func() { runQuietTenant(ctx, loadContext.Done(), quiet, fixtures, results) })
		w.runTraffic(ctx, h, mix, results, &refusalCount)
		ctxtime.SleepUntil(ctx, results.startedAt.Add(w.Duration))
	})
	if err != nil {
		return nil, err
	}
	run.AddMetric("refused and retried requests", float64(refusalCount.Load()), "")
	fixtures[0].verify(ctx, run)
	return run, nil
}

// enforceMemoryLimit kills the instance as a container runtime would, and then calls onKill.
func (w *Noisy) enforceMemoryLimit(ctx context.Context, cluster *target.Cluster, results *recorder, onKill func()) {
	for ctxtime.Sleep(ctx, memoryCheckInterval) {
		if counters, err := cluster.ReadCounters(ctx); err == nil && counters.Memory != nil && counters.Memory.PeakMiB > float64(w.MemoryMiB) {
			results.recordFailure(fmt.Errorf("the instance was killed at %.0f MiB, after %.1f s", counters.Memory.PeakMiB, time.Since(results.startedAt).Seconds()))
			cluster.Processes.Instances[0].Kill()
			onKill()
		}
	}
}

func (w *Noisy) runTraffic(ctx context.Context, h *Harness, mix trafficMix, results *recorder, refusalCount *atomic.Int64) {
	// Each load may take the timeout of one request, since the loads share the cores.
	ctx, cancel := context.WithTimeout(ctx, w.Duration+time.Duration(len(mix))*h.options.Timeout)
	defer cancel()
	var group sync.WaitGroup
	for name, traffic := range mix {
		group.Go(func() {
			offsets := drawArrivals(h.newRandom(0), traffic.ClientCount, min(traffic.Spread, w.Duration))
			runOpenLoop(ctx, results.startedAt, offsets, func(index int, scheduledAt time.Time) {
				err := traffic.RunClient(ctx, index)
				for isOverloadError(err) && ctxtime.Sleep(ctx, time.Second) {
					refusalCount.Add(1)
					err = traffic.RunClient(ctx, index)
				}
				results.recordOperation(name, scheduledAt, err)
			})
		})
	}
	group.Wait()
}

func isOverloadError(err error) bool {
	return err != nil && strings.Contains(err.Error(), admission.ErrOverloaded.Error())
}

// runQuietTenant pushes to a new branch and reads through the API, each at quietRate and with no retry, until stop is closed.
func runQuietTenant(ctx context.Context, stop <-chan struct{}, tenant *noise.Tenant, fixtures []*fixture, results *recorder) {
	var group sync.WaitGroup
	defer group.Wait()
	for index, ticks := 0, time.Tick(time.Second/quietRate); ; index++ {
		pusher := fixtures[index%len(fixtures)].addUnpreparedAgents(1)[0]
		results.recordFailure(pusher.preparePush())
		select {
		case <-stop:
			return
		case scheduledAt := <-ticks:
			group.Go(func() { results.recordOperation(pushOperation, scheduledAt, pusher.push(ctx, tenant.Client)) })
			group.Go(func() { results.recordOperation("API read", scheduledAt, tenant.ReadRootTree(ctx)) })
		}
	}
}
