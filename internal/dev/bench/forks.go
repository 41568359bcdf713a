package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const forkOperation = "fork"

// Forks measures what a fork for each agent costs, in the forks and in their source.
type Forks struct {
	Forks        int     `help:"Number of forks." default:"60" positive:""`
	Rate         float64 `help:"Forks per second." default:"5" positive:""`
	IdleBranches int     `help:"Further branches of the source." default:"100000"`
	MainRate     float64 `help:"Push this many commits per second to the source's default branch meanwhile, one at a time." placeholder:"RATE"`
	HeadOnly     bool    `help:"Fork only the default branch."`
}

// Run runs the workload.
func (w *Forks) Run(ctx context.Context, h *Harness) error {
	if h.options.Cluster.IsRunning() {
		return target.ErrNotOwned
	}
	h.options.Peer = false // The peer has no forks.
	return h.runOnEachTarget(ctx, bytesInstanceCount, w.runOnFixture)
}

func formatForkName(f *fixture, index int) string { return fmt.Sprint(f.name, "-fork-", index) }

func (w *Forks) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	if err := h.pushIdleBranches(ctx, f, listIdleBranches(w.IdleBranches, w.Forks)); err != nil {
		return err
	}
	window := getArrivalWindow(w.Forks, w.Rate)
	arrivals, requestTimes := drawArrivals(h.newRandom(creationStream), w.Forks, window), make([]time.Time, w.Forks+1)
	f.mainUpdater = newMainUpdater(f)
	updateMain := TrafficOptions{MainRate: w.MainRate}.prepareLoad(ctx, h, f, window)
	label := fmt.Sprintf("%d forks beside %d idle branches and %g updates/s", w.Forks, w.IdleBranches, w.MainRate)
	run, err := h.measureRun(ctx, f.server, label, func(results *recorder) {
		runLoads(results, updateMain, func(results *recorder) {
			runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
				requestTimes[index] = time.Now()
				results.recordOperation(forkOperation, scheduledAt, w.createFork(ctx, f, index))
			})
		})
		results.recordFailure(h.cluster.WaitUntilQuiet(ctx))
	})
	if err != nil || run.FailureCount > 0 {
		return err
	}
	run.AddMetric("written per fork", float64(run.Store.BytesWritten)/1e3/float64(w.Forks), "KB")
	run.AddMetric("server CPU per fork", 1000*run.CPUSeconds[target.ComponentServer]/float64(w.Forks), "ms")
	h.logf("verifying, and measuring cold reads and collections")
	requestTimes[w.Forks] = time.Now()
	if err := w.createFork(ctx, f, w.Forks); err != nil {
		return err
	}
	if err := w.measureColdReads(ctx, h, f, run); err != nil {
		return err
	}
	return h.cluster.RunWithoutLatency(ctx, func() error {
		if err := w.measureCollections(ctx, h, f, run); err != nil {
			return err
		}
		run.AddFailure(runWorkers(ctx, bytesInstanceCount, w.Forks, func(index int) error { // Fork 0 is deleted.
			return checkOutHead(ctx, f, f.client, formatForkName(f, index+1), requestTimes[index+1])
		}))
		run.AddFailure(w.compareListings(ctx, f, formatForkName(f, w.Forks)))
		return nil
	})
}

func (w *Forks) createFork(ctx context.Context, f *fixture, index int) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	body := map[string]any{"name": formatForkName(f, index)}
	if w.HeadOnly {
		body["refs"] = []string{f.repository.GetHead().Name}
	}
	return f.client.CallAPI(ctx, http.MethodPost, f.name+"/fork", body, nil)
}

// checkOutHead fetches the default branch of f, or of its fork name, with depth 1 and no blobs. It must have a value that f had after since.
func checkOutHead(ctx context.Context, f *fixture, client *gitclient.Client, name string, since time.Time) error {
	refs, err := client.ListRefs(ctx, name, f.repository.GetHead().Name)
	if err != nil || len(refs) == 0 {
		return errors.Join(fmt.Errorf("no listing of %s has its default branch", name), err)
	}
	commit, err := f.mainUpdater.agent.checkValue(refs[0].ID, since)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	options := gitclient.FetchOptions{Depth: 1, Filter: sparseClone.filter}
	trees, err := client.Fetch(ctx, name, gitclient.FetchRequest{Wants: []object.ID{commit.ID}, FetchOptions: options})
	if err != nil {
		return err
	}
	return checkObjectCount(trees.ObjectCount, commit.SnapshotCounts.Blobless)
}

// compareListings fails unless the fork has exactly the selected refs of f.
func (w *Forks) compareListings(ctx context.Context, f *fixture, forkName string) error {
	sourceRefs, sourceErr := f.listRefs(ctx, f.client)
	sourceRefs = slices.DeleteFunc(sourceRefs, func(ref gitclient.Ref) bool {
		return w.HeadOnly && ref.Name != "HEAD" && ref.Name != f.repository.GetHead().Name
	})
	forkRefs, err := f.client.ListRefs(ctx, forkName)
	if err = errors.Join(sourceErr, err); err == nil && !slices.Equal(sourceRefs, forkRefs) {
		return fmt.Errorf("the %d refs of %s differ from the %d of its source", len(forkRefs), forkName, len(sourceRefs))
	}
	return err
}

// measureColdReads compares a checkout of the newest fork with one of the source.
func (w *Forks) measureColdReads(ctx context.Context, h *Harness, f *fixture, run *report.Run) error {
	for _, read := range []struct{ role, name string }{{"source", f.name}, {"fork", formatForkName(f, w.Forks)}} {
		if err := errors.Join(h.cluster.WaitUntilQuiet(ctx), h.cluster.Restart(ctx, "")); err != nil {
			return err
		}
		usage, err := h.traceOperation(ctx, path.Dir(f.name), func() { run.AddFailure(checkOutHead(ctx, f, f.getInstanceClient(0), read.name, time.Now())) })
		if err != nil {
			return err
		}
		run.AddMetric("cold checkout of the "+read.role+": read", float64(usage.bytesRead)/1e6, "MB")
		run.AddMetric("cold checkout of the "+read.role+": sequential round trips", float64(usage.roundTripCount), "")
	}
	return nil
}

// measureCollections settles the source and the newest fork, measures the checkpoint of the source, and then deletes and collects fork 0.
func (w *Forks) measureCollections(ctx context.Context, h *Harness, f *fixture, run *report.Run) error {
	for _, kept := range []struct{ role, name string }{{"source", f.name}, {"fork", formatForkName(f, w.Forks)}} {
		if err := h.cluster.Settle(ctx, kept.name); err != nil {
			return err
		}
		size, err := h.cluster.GetStoredBytes(ctx, kept.name)
		if err != nil {
			return err
		}
		run.AddMetric("kept after gc by the "+kept.role, float64(size)/1e3, "KB")
	}
	if err := h.cluster.Restart(ctx, ""); err != nil {
		return err
	}
	listing, err := h.traceOperation(ctx, path.Dir(f.name), func() {
		_, err := f.getInstanceClient(0).ListRefs(ctx, f.name, f.repository.GetHead().Name)
		run.AddFailure(err)
	})
	if err != nil {
		return err
	}
	run.AddMetric("cold listing of the source's default branch: read", float64(listing.bytesRead)/1e3, "KB")
	const retention = time.Second // A retention of 0 would make the collection a purge.
	if err := f.client.CallAPI(ctx, http.MethodDelete, formatForkName(f, 0), nil, nil); err != nil {
		return err
	}
	time.Sleep(2 * retention)
	requests, err := h.cluster.TraceStore(ctx, func() error {
		return h.cluster.RunCommand(ctx, "gc", formatForkName(f, 0), "--grace", "0s", "--retention", retention.String())
	})
	run.AddMetric("store requests of gc for one deleted fork", float64(len(requests)), "")
	return err
}
