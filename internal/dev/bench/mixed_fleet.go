package bench

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// zipfTraffic pushes to many small repositories, and creates new ones.
type zipfTraffic struct {
	*mixedRun
	repositories *fleet
	// digests holds this generator's branches in each repository.
	digests       []refDigest
	creationCount int
}

func (m *mixedRun) newZipfTraffic() *zipfTraffic {
	return &zipfTraffic{mixedRun: m, repositories: &fleet{Harness: m.harness}, digests: make([]refDigest, m.scaleCount(m.Repositories))}
}

// fillStore creates the repositories, unless an earlier run with the same seed has.
func (t *zipfTraffic) fillStore(ctx context.Context) error {
	if _, err := t.busiest.client.ListRefs(ctx, formatRepositoryName(t.repositories.getPrefix(), len(t.digests)-1), "HEAD"); err == nil {
		return nil
	}
	return t.repositories.fillStore(ctx, len(t.digests))
}

func (t *zipfTraffic) sendTraffic(ctx context.Context, results *recorder) {
	runLoads(results, func(results *recorder) {
		t.runArrivals(ctx, results, popularityStream, t.FleetRate, func(next arrival) { results.recordFailure(t.pushBranch(ctx, results, next)) })
	}, func(results *recorder) {
		t.creationCount = t.runArrivals(ctx, results, creationStream, t.CreationRate, func(next arrival) {
			results.recordOperation(createOperation, next.scheduledAt, t.createRepository(ctx, results, next))
		})
	})
}

// getPushOperation returns the class of the repository with a popularity rank, from 0.
func getPushOperation(rank int) string {
	switch {
	case rank < 10:
		return pushOperation + ", ranks 1-10"
	case rank < 1000:
		return pushOperation + ", ranks 11-1000"
	}
	return pushOperation + ", ranks above 1000"
}

func (t *zipfTraffic) getAgentPrefix() string {
	return fmt.Sprintf("run-%s-%d/", t.harness.runID, t.Generator)
}

// pushBranch returns only errors of the preparation.
func (t *zipfTraffic) pushBranch(ctx context.Context, results *recorder, next arrival) error {
	rank := int(rand.NewZipf(next.random, busyZipfExponent, 1, uint64(len(t.digests)-1)).Uint64())
	epoch := uint64(next.scheduledAt.Sub(results.startedAt) / t.HotSetInterval)
	index := (rank + t.harness.newRandom(hotSetStream|epoch<<32).IntN(len(t.digests))) % len(t.digests)
	f, err := t.repositories.generateFixture(t.repositories.getPrefix(), index)
	if err != nil {
		return err
	}
	pusher := f.addAgent(fmt.Sprint(t.getAgentPrefix(), next.number))
	if err := pusher.preparePush(); err != nil {
		return err
	}
	ctxtime.SleepUntil(ctx, next.scheduledAt)
	err = pusher.pushWithRetries(withDueTime(ctx, next.scheduledAt), f.client, t.newRetryHandler(ctx, results))
	results.recordOperation(getPushOperation(rank), next.scheduledAt, err)
	t.digests[index].recordUpdate(pusher.getRequest().Updates[0], err)
	return nil
}

func (t *zipfTraffic) generateNewFixture(number int) (*fixture, error) {
	return t.repositories.generateFixture("new-"+t.harness.runID, len(t.digests)+number)
}

func (t *zipfTraffic) createRepository(ctx context.Context, results *recorder, next arrival) error {
	f, err := t.generateNewFixture(next.number)
	if err != nil {
		return err
	}
	ctxtime.SleepUntil(ctx, next.scheduledAt)
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return retryPush(ctx, f.client, f.name, f.repository.GetImportRequest(), t.newRetryHandler(ctx, results))
}

// verify lists the refs of every repository to which this generator has pushed.
func (t *zipfTraffic) verify(ctx context.Context, run *report.Run) {
	run.AddFailure(runWorkers(ctx, verificationConcurrency, len(t.digests), func(index int) error {
		if t.digests[index].refCount == 0 {
			return nil
		}
		return t.digests[index].checkListing(ctx, t.busiest.client, formatRepositoryName(t.repositories.getPrefix(), index), "refs/heads/"+t.getAgentPrefix())
	}))
	run.AddFailure(runWorkers(ctx, verificationConcurrency, t.creationCount, func(index int) error {
		f, err := t.generateNewFixture(t.getArrivalNumber(index))
		if err == nil {
			_, err = f.listRefs(ctx, f.client)
		}
		return err
	}))
}
