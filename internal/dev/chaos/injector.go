package chaos

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	// One instance in instancesPerFault is faulty at a time.
	instancesPerFault = 4
	minFaultDuration  = 100 * time.Millisecond
	// maxStoreOutage exceeds the time for which an instance retries a request.
	maxStoreOutage = 15 * time.Second
	// maxPause exceeds the two minutes for which a pusher may pause.
	maxPause = 150 * time.Second
)

// Injector injects every kind of fault into a cluster.
type Injector struct {
	Cluster *devcluster.Cluster
	Traffic *Traffic
	// InstanceEnvironment holds the NAME=VALUE variables of a restarted instance.
	InstanceEnvironment []string
	Seed                uint64
	// Duration is the length of the run. The lengths of faults scale with it.
	Duration time.Duration

	mutex  sync.Mutex
	faults faultproxy.Faults
	counts map[string]int
}

// Run injects faults for Duration, and then removes them. It returns the
// count of each fault, and an error if a process crashed or did not restart.
func (i *Injector) Run(ctx context.Context) (map[string]int, error) {
	original, err := i.Cluster.Proxy.GetFaults(ctx)
	if err != nil {
		return nil, err
	}
	i.counts = make(map[string]int)
	if err := i.changeFaults(ctx, func(faults *faultproxy.Faults) { *faults = addRequestFaults(original) }); err != nil {
		return nil, err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	deadline := time.Now().Add(i.Duration)
	for index, injectFault := range i.listFaultSequences() {
		current := &faultWorker{Injector: i, random: rand.New(rand.NewPCG(i.Seed, uint64(index))), deadline: deadline}
		workers.Go(func() (err error) {
			for err == nil && workerContext.Err() == nil && time.Now().Before(deadline) {
				err = injectFault(current, workerContext)
			}
			return err
		})
	}
	err = workers.Wait()
	for _, process := range i.Cluster.ListProcesses() {
		err = errors.Join(err, process.CheckLog())
	}
	return maps.Clone(i.counts), errors.Join(err, i.Cluster.Proxy.SetFaults(ctx, original))
}

// listFaultSequences returns the sequences of faults that run in parallel. No two touch the same process.
func (i *Injector) listFaultSequences() []func(*faultWorker, context.Context) error {
	sequences := []func(*faultWorker, context.Context) error{(*faultWorker).injectStoreFault, (*faultWorker).injectCollectorFault}
	for rank := range activeRepositoryCount {
		sequences = append(sequences, func(w *faultWorker, ctx context.Context) error {
			return w.runCollector(ctx, w.Traffic.ListActiveRepositories()[rank])
		})
	}
	for instances := range slices.Chunk(i.Cluster.Instances, instancesPerFault) {
		sequences = append(sequences, func(w *faultWorker, ctx context.Context) error {
			return w.injectInstanceFault(ctx, instances[w.random.IntN(len(instances))])
		})
	}
	return append(sequences, (*faultWorker).collectLifecycleRepository)
}

// addRequestFaults returns the faults that single requests get throughout a run.
func addRequestFaults(faults faultproxy.Faults) faultproxy.Faults {
	faults.SlowRate, faults.SlowLatency = 0.01, faultproxy.DurationRange{Min: 300 * time.Millisecond, Max: time.Second}
	faults.UnavailableRate, faults.ConflictRate, faults.ResetRate, faults.LostReplyRate = 0.01, 0.02, 0.005, 0.01
	faults.DelayedEffectRate, faults.EffectDelay = 0.005, faultproxy.DurationRange{Max: 5 * time.Second}
	faults.Throttle = true
	return faults
}

func (i *Injector) changeFaults(ctx context.Context, change func(*faultproxy.Faults)) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.faults)
	return i.Cluster.Proxy.SetFaults(ctx, i.faults)
}

func (i *Injector) countFault(name string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.counts[name]++
}

// faultWorker injects one fault after another.
type faultWorker struct {
	*Injector
	random   *rand.Rand
	deadline time.Time
	// faultIndex cycles through the worker's faults, so that a short run has all of them.
	faultIndex int
}

// sleepUpTo waits a log-uniform time up to limit or a fifth of the run, and not past its end.
func (w *faultWorker) sleepUpTo(ctx context.Context, limit time.Duration) {
	ratio := float64(min(limit, w.Duration/5)) / float64(minFaultDuration)
	w.sleep(ctx, time.Duration(float64(minFaultDuration)*math.Pow(ratio, w.random.Float64())))
}

func (w *faultWorker) sleep(ctx context.Context, duration time.Duration) {
	ctxtime.Sleep(ctx, min(duration, time.Until(w.deadline)))
}
