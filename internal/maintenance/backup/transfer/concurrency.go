package transfer

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
)

// ReadInOrder yields the results of read for the indexes 0 through count-1, with at most readAhead
// calls in flight. An error ends the sequence.
func ReadInOrder(
	ctx context.Context, count, readAhead int, read func(ctx context.Context, index int) ([]byte, error),
) iter.Seq2[[]byte, error] {
	type result struct {
		data []byte
		err  error
	}
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan result
		for nextIndex := 0; nextIndex < count || len(pending) > 0; pending = pending[1:] {
			for ; nextIndex < count && len(pending) < readAhead; nextIndex++ {
				index, done := nextIndex, make(chan result, 1)
				pending = append(pending, done)
				go func() {
					data, err := read(ctx, index)
					done <- result{data, err}
				}()
			}
			if next := <-pending[0]; !yield(next.data, next.err) || next.err != nil {
				return
			}
		}
	}
}

// maxRepositoryRequests bounds the files or slots that one repository has in progress.
const maxRepositoryRequests = 64

// NewRequestPool returns a Pool for the files or slots of one repository.
func NewRequestPool() parallel.Pool { return parallel.NewPool(maxRepositoryRequests) }

// LimitRequests returns a Store that has at most maxCount requests to store in flight.
func LimitRequests(store objstore.Store, maxCount int) objstore.Store {
	permits := semaphore.NewWeighted(int64(maxCount))
	sendInTurn := func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if err := permits.Acquire(ctx, 1); err != nil {
			return objstore.Response{}, err
		}
		defer permits.Release(1)
		return send(ctx)
	}
	return objstore.Intercept(store, sendInTurn)
}
