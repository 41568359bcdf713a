package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
)

const (
	repositoriesPerNamespace = 1000
	fillConcurrency          = 256
	// zipfExponent is just above 1, which rand.NewZipf requires.
	zipfExponent = 1.01
	// verifiedRepositoryCount is the number of the most popular repositories that stock git verifies.
	verifiedRepositoryCount = 5
)

// fleet is a set of small repositories. The name and content of each follow from the seed and its rank.
type fleet struct {
	*Harness
	size           int
	hasForeignRefs bool
	// fixtures holds the repositories that have had traffic, by rank.
	fixtures map[int]*fixture
}

// generateFixture returns the repository with the given rank in the namespaces that start with prefix.
func (f *fleet) generateFixture(prefix string, rank int) (*fixture, error) {
	shape, err := repogen.GetShape("tiny")
	if err != nil {
		return nil, err
	}
	repository, err := repogen.Generate(shape, f.options.Seed<<24+uint64(rank))
	if err != nil {
		return nil, err
	}
	generated := f.newNamedFixture(f.cluster, repository, formatRepositoryName(prefix, rank))
	generated.hasForeignRefs = f.hasForeignRefs
	return generated, nil
}

func formatRepositoryName(prefix string, rank int) string {
	return fmt.Sprintf("%s-%d/%d", prefix, rank/repositoriesPerNamespace, rank)
}

func (f *fleet) getPrefix() string { return fmt.Sprintf("fleet-%d", f.options.Seed) }

// fillStore creates repositories, each with a real push, until there are size.
func (f *fleet) fillStore(ctx context.Context, size int) (err error) {
	f.logf("filling the store to %d repositories", size)
	var createdCount atomic.Int64
	create := func(index int) error {
		created, err := f.generateFixture(f.getPrefix(), f.size+index)
		if err != nil {
			return err
		}
		defer createdCount.Add(1)
		return getPushError(created.client.SendPush(ctx, created.name, created.repository.GetImportRequest()))
	}
	f.runWithProgress(func() string { return fmt.Sprintf("repositories %d", f.size+int(createdCount.Load())) }, func() {
		err = f.cluster.RunWithoutLatency(ctx, func() error { return runWorkers(ctx, fillConcurrency, size-f.size, create) })
	})
	f.size = max(f.size, size)
	return err
}

// drawFixtures returns count repositories, drawn with Zipf popularity.
func (f *fleet) drawFixtures(random *rand.Rand, count int) (drawn []*fixture, err error) {
	popularity := rand.NewZipf(random, zipfExponent, 1, uint64(f.size-1))
	for range count {
		rank := int(popularity.Uint64())
		if f.fixtures[rank] == nil {
			if f.fixtures[rank], err = f.generateFixture(f.getPrefix(), rank); err != nil {
				return nil, err
			}
		}
		drawn = append(drawn, f.fixtures[rank])
	}
	return drawn, nil
}

// verify checks the refs of created and of every repository that has had traffic, and the objects of the most popular.
func (f *fleet) verify(ctx context.Context, created []*fixture, run *report.Run) {
	f.logf("verifying")
	for rank, popular := range f.fixtures {
		created = append(created, popular)
		if rank < verifiedRepositoryCount {
			popular.verify(ctx, run)
		}
	}
	run.AddFailure(runWorkers(ctx, fillConcurrency, len(created), func(index int) error {
		_, err := created[index].listRefs(ctx, created[index].client)
		return err
	}))
}
