package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
)

const createOperation = pushOperation + ", new repository"

// Fleet measures traffic with Zipf popularity over many small repositories, while new ones are created.
type Fleet struct {
	Repositories []int         `help:"Fill the store to this many repositories; one run for each." default:"10000,100000" positive:""`
	Existing     int           `help:"Number of repositories that an earlier run with the same --seed left in the store." placeholder:"N"`
	Duration     time.Duration `help:"Length of each run. With 0s the store is only filled." default:"10s"`
	PushRate     float64       `help:"Pushes per second to existing repositories." default:"250"`
	CloneRate    float64       `help:"Depth-1 clones per second." default:"250"`
	CreationRate float64       `help:"New repositories per second." default:"250"`
	Idle         time.Duration `help:"After each run, also measure the idle cluster for this long." default:"0s"`
}

// Run runs the workload.
func (w *Fleet) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = false // The peer is one machine with one disk.
	if err := h.openServers(ctx, defaultInstanceCount); err != nil {
		return err
	}
	repositories := &fleet{Harness: h, size: w.Existing, hasForeignRefs: w.Existing > 0, fixtures: map[int]*fixture{}}
	var runs []*report.Run
	for _, size := range w.Repositories {
		if err := w.fillStore(ctx, repositories, size); err != nil {
			return err
		}
		if w.Duration == 0 {
			continue
		}
		run, err := w.runTraffic(ctx, repositories)
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	if len(runs) > 1 && runs[0].Memory != nil {
		first, last := runs[0], runs[len(runs)-1]
		h.Report.AddRatio("mean resident memory, last run / first", last.Memory.MeanMiB, first.Memory.MeanMiB)
		h.Report.AddRatio("push p99, last run / first", getPushP99(last), getPushP99(first))
	}
	return nil
}

// fillStore leaves instances that have created the same number of repositories at every
// size: that of the first run. Otherwise a tenfold fleet would also mean tenfold recent traffic.
func (w *Fleet) fillStore(ctx context.Context, f *fleet, size int) error {
	if earlierSize := size - w.Repositories[0]; earlierSize > 0 && earlierSize >= f.size {
		if err := f.fillStore(ctx, earlierSize); err != nil {
			return err
		}
		if err := f.cluster.Restart(ctx, ""); err != nil {
			return err
		}
	}
	return f.fillStore(ctx, size)
}

// fleetTraffic is the prepared operations of one run.
type fleetTraffic struct {
	agents          []*agent
	cloned, created []*fixture
}

func (w *Fleet) prepareTraffic(ctx context.Context, f *fleet) (traffic fleetTraffic, err error) {
	random := f.newRandom(uint64(f.size))
	pushed, err := f.drawFixtures(random, getArrivalCount(w.PushRate, w.Duration))
	if err != nil {
		return traffic, err
	}
	for _, repository := range pushed {
		traffic.agents = append(traffic.agents, repository.addAgent(fmt.Sprintf("agent-%s-%d", f.runID, len(repository.agents))))
	}
	if traffic.cloned, err = f.drawFixtures(random, getArrivalCount(w.CloneRate, w.Duration)); err != nil {
		return traffic, err
	}
	traffic.created = make([]*fixture, getArrivalCount(w.CreationRate, w.Duration))
	prefix := fmt.Sprintf("new-%s-%d", f.runID, len(f.Report.Runs))
	err = runWorkers(ctx, runtime.GOMAXPROCS(0), len(traffic.created), func(index int) (err error) {
		traffic.created[index], err = f.generateFixture(prefix, f.size+index)
		return err
	})
	if err != nil {
		return traffic, err
	}
	return traffic, preparePushes(ctx, traffic.agents)
}

func (w *Fleet) runTraffic(ctx context.Context, f *fleet) (*report.Run, error) {
	traffic, err := w.prepareTraffic(ctx, f)
	if err != nil {
		return nil, err
	}
	if err := f.cluster.WaitUntilQuiet(ctx); err != nil {
		return nil, err
	}
	client, label := f.cluster.GetEndpoints().Client, fmt.Sprintf("%d repositories", f.size)
	run, err := f.measureRun(ctx, f.cluster, label, func(results *recorder) {
		var streams sync.WaitGroup
		start := func(name string, stream uint64, count int, operation func(index int) error) {
			arrivals := drawArrivals(f.newRandom(stream), count, w.Duration)
			streams.Go(func() {
				runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
					results.recordOperation(name, scheduledAt, operation(index))
				})
			})
		}
		start(pushOperation, pushStream, len(traffic.agents), func(i int) error { return traffic.agents[i].push(ctx, client) })
		start(createOperation, creationStream, len(traffic.created), func(i int) error { return traffic.created[i].importRepository(ctx, client) })
		start(shallowClone.operation, cloneStream, len(traffic.cloned), func(i int) error {
			return traffic.cloned[i].clone(ctx, client, shallowClone)
		})
		streams.Wait()
	})
	if err == nil && w.Idle > 0 {
		err = f.measureIdle(ctx, label+", idle", w.Idle)
	}
	if err != nil {
		return nil, err
	}
	f.verify(ctx, traffic.created, run)
	return run, nil
}
