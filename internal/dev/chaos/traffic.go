// Package chaos sends conflicting git traffic to a cluster, records it for
// package history, and injects faults meanwhile.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

const (
	// activeRepositoryCount repositories get traffic at a time. They are replaced
	// every operationsPerGeneration operations, which bounds the size of each search.
	activeRepositoryCount   = 3
	operationsPerGeneration = 100_000
	// purgedRank is the popularity rank of the repository that is collected with zero retention.
	purgedRank   = 1
	zipfExponent = 1.2
	// One lifecycle client is added to each clientsPerLifecycleClient clients.
	clientsPerLifecycleClient = 2
	// One client that sends merges and idempotency keys, and one that uses a merge queue, are added to each clientsPerKeyedClient clients.
	clientsPerKeyedClient    = 8
	maxParallelVerifications = 64
)

// TrafficOptions configures Traffic.
type TrafficOptions struct {
	URLs []string
	// Token needs admin scope.
	Token string
	// SecondActorToken is empty, or an admin token with another subject than Token.
	SecondActorToken string
	// AgentToken is empty, or a result of CreateAgentToken.
	AgentToken string
	// Namespace must hold no repository yet.
	Namespace   string
	ClientCount int
	Seed        uint64
	// Cluster is nil unless an Injector runs on it. Clients then stall store writes, and one repository
	// is collected with zero retention, where a request for an unreachable commit may fail cleanly.
	Cluster *devcluster.Cluster
}

// Repository is a repository that gets traffic.
type Repository struct {
	Name     string
	IsPurged bool
}

// Traffic is a set of clients and their record.
type Traffic struct {
	options   TrafficOptions
	git       *gitclient.Client
	commits   commitTable
	startedAt time.Time
	// inFlight counts the requests at each of options.URLs.
	inFlight []atomic.Int64
	// lastGeneration is set when SendTraffic returns.
	lastGeneration int

	mutex      sync.Mutex
	operations []*historycheck.Operation
	// finalModels holds the expected state of each repository that a lifecycle client has finished with.
	finalModels      []*repositoryModel
	finalKeyedModels []*keyedModel
	finalForks       []*fork
	faultPeriods     []*faultPeriod
	// lifecycleRepository is the name of the repository that a lifecycle client has changed last.
	lifecycleRepository atomic.Pointer[string]
}

// NewTraffic starts the record's clock.
func NewTraffic(options TrafficOptions) *Traffic {
	return &Traffic{
		options:   options,
		git:       gitclient.New(gitclient.Options{URLs: options.URLs, Token: options.Token}),
		startedAt: time.Now(),
		inFlight:  make([]atomic.Int64, len(options.URLs)),
	}
}

// SendTraffic starts operations until stop is closed, and waits for them. A
// client repeats a fetch until it has an answer or ctx is canceled.
func (t *Traffic) SendTraffic(ctx context.Context, stop <-chan struct{}) {
	var clients sync.WaitGroup
	for index := range t.options.ClientCount {
		clients.Go(func() { t.newConflictingClient(index).sendTraffic(ctx, stop) })
	}
	for index := range 1 + t.options.ClientCount/clientsPerLifecycleClient {
		clients.Go(func() { t.newClient(t.options.ClientCount+index).runLifecycles(ctx, stop) })
	}
	for index := range 1 + t.options.ClientCount/clientsPerKeyedClient {
		clients.Go(func() { t.newClient(2*t.options.ClientCount+index).runKeyedWrites(ctx, stop) })
		clients.Go(func() { t.newClient(3*t.options.ClientCount+index).runQueues(ctx, stop) })
	}
	clients.Wait()
	t.lastGeneration = t.getGeneration()
}

// ConfirmProgress requires that a push has succeeded, and that every repository accepts another before ctx ends.
func (t *Traffic) ConfirmProgress(ctx context.Context) error {
	if !slices.ContainsFunc(t.GetOperations(), func(operation *historycheck.Operation) bool {
		return operation.Kind == historycheck.KindPush && operation.Outcome == historycheck.OutcomeOK
	}) {
		return errors.New("no push succeeded, so the record proves nothing")
	}
	return runForEach(t.ListAllRepositories(), func(repository Repository) error {
		if !t.newClient(0).pushUntilAccepted(ctx, repository) {
			return fmt.Errorf("%s accepted no push after the faults", repository.Name)
		}
		return nil
	})
}

// Finish ends the record with a listing and a fetch of every repository, which
// it repeats until they have an answer or ctx is canceled.
func (t *Traffic) Finish(ctx context.Context) {
	defer t.git.Close()
	var clients errgroup.Group
	clients.SetLimit(maxParallelVerifications)
	startClient := func(verify func(*client)) {
		clients.Go(func() error {
			verify(t.newClient(0))
			return nil
		})
	}
	for _, repository := range t.ListAllRepositories() {
		startClient(func(c *client) { c.verifyRepository(ctx, repository) })
	}
	for _, model := range t.finalModels {
		startClient(func(c *client) { c.verifyModel(ctx, model) })
	}
	for _, model := range t.finalKeyedModels {
		startClient(func(c *client) { c.verifyKeyedRefs(ctx, model) })
	}
	for _, kept := range t.finalForks {
		startClient(func(c *client) { c.verifyFork(ctx, kept) })
	}
	_ = clients.Wait()
}

// ListAllRepositories returns every repository that may have had traffic, except forks and those of one client. It follows SendTraffic.
func (t *Traffic) ListAllRepositories() (repositories []Repository) {
	for generation := range t.lastGeneration + 1 {
		repositories = append(repositories, t.listRepositories(generation)...)
	}
	return repositories
}

// GetOperations returns the operations that have completed so far.
func (t *Traffic) GetOperations() []*historycheck.Operation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clip(t.operations)
}

// ListActiveRepositories returns the repositories that get traffic now, the most popular first.
func (t *Traffic) ListActiveRepositories() []Repository { return t.listRepositories(t.getGeneration()) }

func (t *Traffic) getGeneration() int { return len(t.GetOperations()) / operationsPerGeneration }

func (t *Traffic) listRepositories(generation int) []Repository {
	repositories := make([]Repository, activeRepositoryCount)
	for rank := range repositories {
		repositories[rank] = Repository{
			Name:     fmt.Sprintf("%s/generation-%d-rank-%d", t.options.Namespace, generation, rank),
			IsPurged: t.options.Cluster != nil && rank == purgedRank,
		}
	}
	return repositories
}

// recordOperation times send, which must set the outcome of operation.
func (c *client) recordOperation(ctx context.Context, operation *historycheck.Operation, send func(ctx context.Context, url string)) {
	const (
		operationTimeout = 45 * time.Second
		failureDelay     = 200 * time.Millisecond
	)
	instance := c.pickInstance()
	c.preferredURL = ""
	c.inFlight[instance].Add(1)
	defer c.inFlight[instance].Add(-1)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()

	operation.Instance, operation.Actor, operation.Call = c.options.URLs[instance], c.actor, time.Since(c.startedAt)
	send(ctx, operation.Instance)
	operation.Return = time.Since(c.startedAt)
	c.mutex.Lock()
	c.operations = append(c.operations, operation)
	c.mutex.Unlock()
	if operation.Outcome == historycheck.OutcomeUnknown {
		time.Sleep(failureDelay) // An instance that fails at once must not look idle.
	}
}

// pickInstance returns that of preferredURL, or one with the fewest requests in flight, but not a stalled
// one. Random routing would soon leave every client waiting for one paused instance.
func (c *client) pickInstance() int {
	if index := slices.Index(c.options.URLs, c.preferredURL); index >= 0 && !c.isStalled(c.preferredURL) {
		return index
	}
	indexes := slices.DeleteFunc(rand.Perm(len(c.inFlight)), func(index int) bool { return c.isStalled(c.options.URLs[index]) })
	return slices.MinFunc(indexes, func(a, b int) int { return int(c.inFlight[a].Load() - c.inFlight[b].Load()) })
}
