package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	incrementalOperation = "fetch, incremental"
	// An incremental fetch asks for branchesPerFetch of the agents' branches.
	branchesPerFetch   = 5
	commitsPerBranch   = 3
	warmUpRequestCount = 2
)

// Clone measures the server CPU time of each kind of clone on a warm instance, against the peer.
type Clone struct {
	Requests      int `help:"Number of requests of each kind." default:"100" positive:""`
	Concurrency   int `help:"Concurrent requests." default:"1" positive:""`
	AgentBranches int `help:"Number of agents' branches, from which the incremental fetches choose." default:"50" positive:""`
}

// Run runs the workload.
func (w *Clone) Run(ctx context.Context, h *Harness) error {
	h.options.Peer = true
	if err := h.runOnEachTarget(ctx, 1, w.runOnFixture); err != nil {
		return err
	}
	h.compareWithPeer("server CPU per request", getServerCPUPerRequest)
	return nil
}

func getServerCPUPerRequest(run *report.Run) float64 {
	return 1000 * run.CPUSeconds[target.ComponentServer] / float64(max(run.GetOperation(run.Label).Count, 1))
}

func (w *Clone) runOnFixture(ctx context.Context, h *Harness, f *fixture) error {
	err := h.cluster.RunWithoutLatency(ctx, func() error {
		err := h.pushHistory(ctx, f, commitsPerBranch*w.AgentBranches, w.AgentBranches, w.AgentBranches)
		if err != nil {
			return err
		}
		return f.server.Settle(ctx, f.name)
	})
	if err != nil {
		return err
	}
	if err := h.resetInstances(ctx, f, "", false); err != nil {
		return err
	}
	client := f.getInstanceClient(0)
	for _, kind := range []cloneKind{fullClone, bloblessClone, shallowClone} {
		err := w.measureKind(ctx, h, f, kind.operation, func(index int) error {
			return f.cloneAndSample(ctx, client, kind, index == 0)
		})
		if err != nil {
			return err
		}
	}
	err = w.measureKind(ctx, h, f, incrementalOperation, func(index int) error {
		return f.fetchAgentBranches(ctx, client, h.newRandom(uint64(index)))
	})
	if err != nil {
		return err
	}
	return h.finishRun(ctx, f, h.Report.Runs[len(h.Report.Runs)-1])
}

func (w *Clone) measureKind(ctx context.Context, h *Harness, f *fixture, operation string, request func(index int) error) error {
	for index := range warmUpRequestCount {
		if err := request(w.Requests + index); err != nil {
			return err
		}
	}
	run, err := h.measureRun(ctx, f.server, operation, func(results *recorder) {
		results.recordFailure(runWorkers(ctx, w.Concurrency, w.Requests, func(index int) error {
			startedAt := time.Now()
			results.recordOperation(operation, startedAt, request(index))
			return nil
		}))
	})
	if err == nil {
		run.AddMetric("server CPU per request", getServerCPUPerRequest(run), "ms")
	}
	return err
}

// fetchAgentBranches is a git fetch by a client that has the default branch and lacks a few random branches.
func (f *fixture) fetchAgentBranches(ctx context.Context, client *gitclient.Client, random *rand.Rand) error {
	refs, err := f.listRefs(ctx, client)
	if err != nil {
		return err
	}
	refs = slices.DeleteFunc(refs, func(ref gitclient.Ref) bool { return f.agents[ref.Name] == nil })
	request, expectedCount := gitclient.FetchRequest{Haves: []object.ID{f.repository.GetHead().ID}}, 0
	for _, index := range random.Perm(len(refs))[:min(branchesPerFetch, len(refs))] {
		request.Wants = append(request.Wants, refs[index].ID)
		expectedCount += f.agents[refs[index].Name].next.Counts.Full
	}
	result, err := client.Fetch(ctx, f.name, request)
	if err != nil {
		return err
	}
	return checkObjectCount(result.ObjectCount, expectedCount)
}
