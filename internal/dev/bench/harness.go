// Package bench implements the workloads of packlog-bench. Each workload is a
// struct of options, tagged for the command line, with a Run method.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
)

// defaultInstanceCount is the scale that the targets are stated for. A few instances hide the contention.
const defaultInstanceCount = 200

// Options holds the options that all workloads share.
type Options struct {
	Seed        uint64        `help:"Seed of the data and the arrival times. The default is random." placeholder:"N"`
	Shape       string        `help:"Shape of the generated repository: ${shapes}. The default depends on the workload." placeholder:"NAME"`
	Objects     int           `help:"Override the shape's object count." placeholder:"N"`
	Files       int           `help:"Override the shape's file count." placeholder:"N"`
	Branches    int           `help:"Override the shape's branch count." placeholder:"N"`
	Age         int           `help:"Push this many commits to the default branch, one at a time, after the repository is repacked." placeholder:"N"`
	Repository  string        `help:"Use this local repository instead of a generated one." type:"existingdir" placeholder:"DIR"`
	Prepared    bool          `help:"Do not import the first repository: the command prepare has stored it, with the same repository options, --seed and --age."`
	Peer        bool          `help:"Also run the workload on git http-backend."`
	Maintenance bool          `help:"Also report the cost of the maintenance that follows the pushes."`
	Breakdown   bool          `help:"Also report where the time of the pushes went, beside its limit, and the store requests by kind of key."`
	Trace       string        `help:"Write every push and store request of the last run to this JSON file, for the command time-table. Implies --breakdown." placeholder:"FILE"`
	TraceAfter  time.Duration `help:"Omit this much of the start of each run from --breakdown and --trace. A trace holds every store request in memory."`
	MonitorURLs []string      `help:"URL of the command monitor on each machine of a running cluster, for --breakdown. By default, only this machine is measured." name:"monitor-url" placeholder:"URL"`
	Timeout     time.Duration `help:"Timeout of each measured push or clone." default:"2m" positive:""`
	StartAt     time.Time     `help:"Start the measured run at this RFC 3339 time, together with other processes." placeholder:"TIME"`

	Cluster target.ClusterOptions `embed:"" group:"Cluster:"`
}

// Harness gives a workload its servers and data, and collects its report.
type Harness struct {
	Report report.Report

	options   Options
	progress  io.Writer
	startedAt time.Time
	// runID keeps the names of repositories unique on a cluster that outlives the run.
	runID           string
	repositoryCount int
	cluster         *target.Cluster
	peer            *target.Peer
	// pushTracer is nil unless the options ask for a breakdown.
	pushTracer *pushTracer
	// cleanups run in reverse order.
	cleanups []func() error
	logMutex sync.Mutex
}

// NewHarness returns a harness that logs to progress. It starts nothing until a workload runs.
func NewHarness(workload string, options Options, progress io.Writer) *Harness {
	runID := rand.Uint32()
	if !options.StartAt.IsZero() { // Processes with the same options share their data and repositories.
		runID = uint32(options.StartAt.Unix()) + uint32(options.Seed)<<16
		options.Seed = cmp.Or(options.Seed, uint64(runID))
	}
	options.Seed = cmp.Or(options.Seed, 1+rand.Uint64N(1e9))
	harness := &Harness{
		Report:  report.Report{Workload: workload, Seed: options.Seed, CoreCount: runtime.NumCPU()},
		options: options, progress: progress, startedAt: time.Now(), runID: fmt.Sprintf("%08x", runID),
	}
	if options.Breakdown || options.Trace != "" {
		harness.pushTracer = newPushTracer()
	}
	return harness
}

// Close stops the servers that the workload started.
func (h *Harness) Close() error {
	var err error
	for _, cleanup := range slices.Backward(h.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

func (h *Harness) logf(format string, arguments ...any) {
	h.logMutex.Lock()
	defer h.logMutex.Unlock()
	_, _ = fmt.Fprintf(h.progress, "[%5.1f s] %s\n", time.Since(h.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// newRandom returns a generator that depends only on the seed and stream.
func (h *Harness) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(h.options.Seed, stream))
}

// setUp opens the servers while it prepares the repository. The arguments are the workload's defaults.
func (h *Harness) setUp(ctx context.Context, instanceCount int, shapeName string) (*repogen.Repository, error) {
	h.logf("seed %d: preparing the repository and the cluster", h.options.Seed)
	var repository *repogen.Repository
	var repositoryErr error
	var group sync.WaitGroup
	group.Go(func() { repository, repositoryErr = h.createRepository(ctx, shapeName, h.options.Seed) })
	serverErr := h.openServers(ctx, instanceCount)
	group.Wait()
	if err := errors.Join(repositoryErr, serverErr); err != nil {
		return nil, err
	}
	h.Report.Repository = repository.String()
	h.logf("instances: %d; repository: %s", len(h.cluster.GetEndpoints().InstanceURLs), repository)
	return repository, nil
}

func (h *Harness) openServers(ctx context.Context, instanceCount int) (err error) {
	if h.cluster, err = target.OpenCluster(ctx, h.options.Cluster, instanceCount); err != nil {
		return err
	}
	h.cleanups = append(h.cleanups, h.cluster.Close)
	if !h.options.Peer {
		return nil
	}
	if h.peer, err = target.StartPeer(); err != nil {
		return err
	}
	h.cleanups = append(h.cleanups, h.peer.Close)
	return nil
}

func (h *Harness) createRepository(ctx context.Context, defaultShapeName string, seed uint64) (*repogen.Repository, error) {
	if h.options.Repository != "" {
		return repogen.Load(ctx, h.options.Repository)
	}
	shape, err := repogen.GetShape(cmp.Or(h.options.Shape, defaultShapeName))
	if err != nil {
		return nil, err
	}
	shape.ObjectCount = cmp.Or(h.options.Objects, shape.ObjectCount)
	shape.FileCount = cmp.Or(h.options.Files, shape.FileCount)
	shape.BranchCount = cmp.Or(h.options.Branches, shape.BranchCount)
	return repogen.Generate(shape, seed)
}

// compareWithPeer records the ratio of packlog's figure to the peer's, for each run label that both have.
func (h *Harness) compareWithPeer(name string, getFigure func(*report.Run) float64) {
	peerRuns := map[string]*report.Run{}
	for _, run := range h.Report.Runs {
		if run.Server == target.PeerName {
			peerRuns[run.Label] = run
		}
	}
	for _, run := range h.Report.Runs {
		if peerRun := peerRuns[run.Label]; peerRun != nil && run != peerRun {
			h.Report.AddRatio(fmt.Sprintf("%s of %s / peer", name, run.GetTitle()), getFigure(run), getFigure(peerRun))
		}
	}
}

func getPushP99(run *report.Run) float64 { return run.GetOperation(pushOperation).P99 }
