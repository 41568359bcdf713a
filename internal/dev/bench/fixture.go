package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

// fixture is a repository on a server, with the record of its pushes against which answers are checked.
type fixture struct {
	name       string
	repository *repogen.Repository
	server     target.Target
	client     *gitclient.Client
	seed       uint64
	timeout    time.Duration
	pushTracer *pushTracer
	// importedRefs holds HEAD and the refs of repository, sorted by name.
	importedRefs []gitclient.Ref
	// hasForeignRefs is set if an earlier benchmark may have pushed to the repository.
	hasForeignRefs bool
	// agents is keyed by branch. It must not change while operations run.
	agents map[string]*agent
	// mainUpdater is nil unless the default branch advances during the run.
	mainUpdater                      *mainUpdater
	warmUpKind                       cloneKind
	fetchesPushes, hasRealisticSizes bool
	pushFetchCount                   atomic.Int64
	// pushCount and pushedBytes count the agents' acknowledged pushes and their packs.
	pushCount, pushedBytes atomic.Int64

	sampleMutex sync.Mutex
	samples     []packSample
	// pushSamples holds the fetches of single pushes.
	pushSamples []packSample
}

// newFixture returns the fixture of a repository that is not on server yet.
func (h *Harness) newFixture(server target.Target, repository *repogen.Repository) *fixture {
	h.repositoryCount++
	if h.options.Prepared && h.repositoryCount == 1 {
		return h.newNamedFixture(server, repository, preparedRepositoryName)
	}
	return h.newNamedFixture(server, repository, fmt.Sprintf("bench-%s/%s-%d", h.runID, h.Report.Workload, h.repositoryCount))
}

func (h *Harness) newNamedFixture(server target.Target, repository *repogen.Repository, name string) *fixture {
	importedRefs := append([]gitclient.Ref{{Name: "HEAD", ID: repository.GetHead().ID}}, repository.Refs...)
	slices.SortFunc(importedRefs, func(a, b gitclient.Ref) int { return strings.Compare(a.Name, b.Name) })
	return &fixture{
		name: name, repository: repository, server: server, client: server.GetEndpoints().Client, warmUpKind: shallowClone,
		seed: h.options.Seed, timeout: h.options.Timeout, pushTracer: h.pushTracer, importedRefs: importedRefs, agents: map[string]*agent{},
	}
}

// setExpectedHead sets the value that later listings must have for HEAD and the default branch.
func (f *fixture) setExpectedHead(tip object.ID) {
	for index, ref := range f.importedRefs {
		if f.isHeadRef(ref.Name) {
			f.importedRefs[index].ID = tip
		}
	}
}

func (f *fixture) isHeadRef(name string) bool {
	return name == "HEAD" || name == f.repository.GetHead().Name
}

// importRepository pushes the repository through client.
func (f *fixture) importRepository(ctx context.Context, client *gitclient.Client) error {
	if err := f.server.CreateRepository(ctx, f.name); err != nil {
		return err
	}
	if err := getPushError(client.Push(ctx, f.name, f.repository.GetImportRequest())); err != nil {
		return fmt.Errorf("import %s: %w", f.name, err)
	}
	return nil
}

// getInstanceClient returns a client that uses only the instance at index, modulo the instance count.
func (f *fixture) getInstanceClient(index int) *gitclient.Client {
	urls := f.server.GetEndpoints().InstanceURLs
	return f.client.WithURL(urls[index%len(urls)])
}

// importFixtures pushes and settles each repository. It uses only the first
// instance, so that the others stay cold on a cluster that cannot be restarted.
func (h *Harness) importFixtures(ctx context.Context, fixtures ...*fixture) error {
	h.logf("importing and settling repositories: %d", len(fixtures))
	return h.cluster.RunWithoutLatency(ctx, func() error {
		return runWorkers(ctx, runtime.GOMAXPROCS(0), len(fixtures), func(index int) error {
			f := fixtures[index]
			if h.options.Prepared && f.name == preparedRepositoryName {
				return h.adoptPreparedRepository(ctx, f)
			}
			if err := f.importRepository(ctx, f.getInstanceClient(0)); err != nil {
				return err
			}
			if err := f.server.Settle(ctx, f.name); err != nil {
				return err
			}
			_, err := h.ageFixture(ctx, f, h.options.Age)
			return err
		})
	})
}

// ageFixture pushes commitCount commits to the default branch, and waits for the compactions that they start.
func (h *Harness) ageFixture(ctx context.Context, f *fixture, commitCount int) (pushedBytes int, _ error) {
	requests, err := f.planAging(commitCount)
	if len(requests) == 0 {
		return 0, err
	}
	for _, request := range requests {
		if err := getPushError(f.getInstanceClient(0).SendPush(ctx, f.name, request)); err != nil {
			return 0, fmt.Errorf("advance the default branch of %s: %w", f.name, err)
		}
		pushedBytes += len(request.Pack)
	}
	return pushedBytes, h.cluster.WaitUntilQuiet(ctx)
}

// planAging makes f expect commitCount further commits on the default branch, and returns the pushes that add them.
func (f *fixture) planAging(commitCount int) ([]gitclient.PushRequest, error) {
	if commitCount == 0 {
		return nil, nil
	}
	aged, requests, err := f.repository.AdvanceDefaultBranch(f.seed, commitCount)
	if err != nil {
		return nil, err
	}
	f.repository = aged
	f.setExpectedHead(aged.GetHead().ID)
	return requests, nil
}

// runOnEachTarget sets up the servers, and calls run with a settled copy of the
// default repository on the cluster and, if it was requested, on the peer.
func (h *Harness) runOnEachTarget(
	ctx context.Context, instanceCount int, run func(context.Context, *Harness, *fixture) error,
) error {
	repository, err := h.setUp(ctx, instanceCount, "default")
	if err != nil {
		return err
	}
	fixtures := h.newFixtures(repository)
	if err := h.importFixtures(ctx, fixtures...); err != nil {
		return err
	}
	for _, f := range fixtures {
		if err := run(ctx, h, f); err != nil {
			return err
		}
	}
	return nil
}

// newFixtures returns a fixture on the cluster and, if it was requested, one on the peer.
func (h *Harness) newFixtures(repository *repogen.Repository) []*fixture {
	fixtures := []*fixture{h.newFixture(h.cluster, repository)}
	if h.peer != nil {
		fixtures = append(fixtures, h.newFixture(h.peer, repository))
	}
	return fixtures
}

// warmUp makes each instance serve one depth-1 clone, which loads the refs and the tip's objects.
func (h *Harness) warmUp(ctx context.Context, f *fixture) error {
	h.logf("warming up %s", f.server.GetEndpoints().ServerName)
	return h.cluster.RunWithoutLatency(ctx, func() error {
		return runWorkers(ctx, runtime.GOMAXPROCS(0), len(f.server.GetEndpoints().InstanceURLs), func(index int) error {
			return f.clone(ctx, f.getInstanceClient(index), f.warmUpKind)
		})
	})
}

// resetInstances restarts the instances of f with empty caches and with strategy,
// unless that is empty. If isWarm is set, it then warms them up.
func (h *Harness) resetInstances(ctx context.Context, f *fixture, strategy string, isWarm bool) error {
	if f.server == target.Target(h.cluster) {
		h.logf("restarting the instances with empty caches")
		if err := h.cluster.Restart(ctx, strategy); err != nil {
			return err
		}
	}
	if !isWarm {
		return nil
	}
	return h.warmUp(ctx, f)
}
