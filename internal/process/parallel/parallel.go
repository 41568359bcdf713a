// Package parallel applies a function to many inputs, with a bound on the concurrent calls.
package parallel

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/process/panicguard"
)

// Pool bounds the concurrent calls of every Map that shares it.
type Pool struct{ permits *semaphore.Weighted }

// NewPool returns a Pool for size concurrent calls.
func NewPool(size int) Pool { return Pool{semaphore.NewWeighted(int64(size))} }

// Map returns the results of concurrent calls of process. The first error or panic cancels the other calls.
func Map[Input, Output any](
	ctx context.Context, pool Pool, inputs []Input, process func(context.Context, Input) (Output, error),
) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	for index, input := range inputs {
		if err := pool.permits.Acquire(ctx, 1); err != nil {
			return outputs, cmp.Or(group.Wait(), err)
		}
		group.Go(panicguard.Wrap(func() (err error) {
			defer pool.permits.Release(1)
			outputs[index], err = process(ctx, input)
			return err
		}))
	}
	return outputs, group.Wait()
}

// ForEach is Map without results.
func ForEach[Input any](ctx context.Context, pool Pool, inputs []Input, process func(context.Context, Input) error) error {
	_, err := Map(ctx, pool, inputs, func(ctx context.Context, input Input) (struct{}, error) {
		return struct{}{}, process(ctx, input)
	})
	return err
}
