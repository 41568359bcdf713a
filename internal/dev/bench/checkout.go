package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const checkoutOperation = "sparse checkout"

var (
	sparseClone = cloneKind{operation: checkoutOperation + ", clone", depth: 1, filter: "blob:none"}
	lazyFetch   = cloneKind{operation: checkoutOperation + ", lazy fetch"}
)

// prepareCheckouts returns the load of rate sparse checkouts per second for duration.
func (h *Harness) prepareCheckouts(ctx context.Context, f *fixture, rate float64, duration time.Duration) loadFunc {
	arrivals := drawArrivals(h.newRandom(checkoutStream), getArrivalCount(rate, duration), duration)
	return func(results *recorder) {
		runOpenLoop(ctx, results.startedAt, arrivals, func(index int, scheduledAt time.Time) {
			random, isSample := rand.New(rand.NewPCG(f.seed, uint64(arrivals[index]))), index == 0 || index == len(arrivals)-1
			results.recordOperation(checkoutOperation, scheduledAt, f.checkOutDirectory(ctx, results, random, isSample))
		})
	}
}

// checkOutDirectory makes the requests of git clone --depth 1 --filter=blob:none
// --no-checkout, and of a sparse checkout of a random directory.
func (f *fixture) checkOutDirectory(ctx context.Context, results *recorder, random *rand.Rand, isSample bool) error {
	startedAt := time.Now()
	clone, err := f.runClone(ctx, f.client, sparseClone, isSample)
	if err != nil {
		return err
	}
	results.recordOperation(sparseClone.operation, startedAt, nil)
	blobs := f.getHeadVersion(clone.Shallow[0]).PickSparseBlobs(random)
	if len(blobs) == 0 {
		return nil
	}
	startedAt = time.Now()
	if err := f.fetchBlobs(ctx, blobs, isSample); err != nil {
		return fmt.Errorf("lazy fetch: %w", err)
	}
	results.recordOperation(lazyFetch.operation, startedAt, nil)
	return nil
}

func (f *fixture) fetchBlobs(ctx context.Context, blobs []object.ID, isSample bool) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return f.runFetch(packSample{kind: lazyFetch}, isSample, func(output io.Writer) (gitclient.CloneResult, error) {
		result, err := f.client.FetchMissingBlobs(ctx, f.name, blobs, output)
		if err == nil {
			err = checkObjectCount(result.ObjectCount, len(blobs))
		}
		return gitclient.CloneResult{Wants: blobs, FetchResult: result}, err
	})
}
