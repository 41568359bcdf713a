package job

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/panicguard"
)

// MapConcurrently returns the results of convert in the order of inputs, or its first error.
func MapConcurrently[I, O any](ctx context.Context, concurrency int, inputs []I, convert func(context.Context, I) (O, error)) ([]O, error) {
	outputs := make([]O, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, input := range inputs {
		group.Go(panicguard.Wrap(func() (err error) {
			outputs[index], err = convert(ctx, input)
			return err
		}))
	}
	return outputs, group.Wait()
}
