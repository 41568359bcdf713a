package chaos

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

const (
	maxParallelCommands    = 8
	finalCollectionTimeout = 10 * time.Minute
	// maxCollectionAttempts allows for a collection that loses against an operation which a killed process has left.
	maxCollectionAttempts = 3
)

// RestartInstances empties the caches, which could hide a pack that the bucket has lost.
func (t *Traffic) RestartInstances(ctx context.Context) error {
	defer t.startFault(faultStopsInstance, "")()
	return t.options.Cluster.RestartInstances(ctx)
}

// VerifyBucket runs packlog verify on every repository that must exist, forks included. It finds the damage that no client
// has observed yet, such as a lost pack of unreachable objects. A collection of each repository with concurrent
// clients must then finish, and leave all intact. It follows ConfirmProgress.
func (t *Traffic) VerifyBucket(ctx context.Context) error {
	cluster, repositories := t.options.Cluster, t.ListAllRepositories()
	verify := func(repository Repository) error { return runVerify(ctx, cluster, repository) }
	if err := runForEach(repositories, verify); err != nil {
		return err
	}
	if err := runForEach(repositories, func(repository Repository) error { return finishCollection(ctx, cluster, repository) }); err != nil {
		return err
	}
	for _, kept := range t.finalForks {
		repositories = append(repositories, kept.repository)
	}
	for _, model := range t.finalModels {
		if !model.isDeleted {
			repositories = append(repositories, Repository{Name: model.name})
		}
	}
	for _, model := range t.finalKeyedModels {
		repositories = append(repositories, Repository{Name: model.name})
	}
	return runForEach(repositories, verify)
}

func runForEach(repositories []Repository, run func(Repository) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelCommands)
	for _, repository := range repositories {
		group.Go(func() error { return run(repository) })
	}
	return group.Wait()
}

func runVerify(ctx context.Context, cluster *devcluster.Cluster, repository Repository) error {
	var output bytes.Buffer
	command, err := cluster.StartCommand(ctx, &output, "verify", "--quiet", repository.Name)
	if err != nil {
		return err
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("packlog verify %s: %w: %s", repository.Name, err, &output)
	}
	return nil
}

// finishCollection requires a collection without faults and traffic to reach its end.
func finishCollection(ctx context.Context, cluster *devcluster.Cluster, repository Repository) error {
	for attemptCount := 1; ; attemptCount++ {
		command, output, err := startCollector(ctx, cluster, repository, time.Now().Add(finalCollectionTimeout))
		if err != nil {
			return err
		}
		switch result, err := classifyCollection(repository, command.Wait(), output.String()); {
		case err != nil, result == collectionCompleted, result == collectionHeldByFork:
			return err
		case result != collectionSuperseded || attemptCount == maxCollectionAttempts:
			return fmt.Errorf("packlog gc %s did not finish after the faults: %s: %s", repository.Name, result, output)
		}
	}
}
