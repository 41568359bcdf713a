package revwalk

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// MemoryPerCommit covers a node of the commit graph, and its entries in the tables of a walk.
	MemoryPerCommit = 400
	// MaxUnchargedCommitCount is covered by the reservation of any request.
	MaxUnchargedCommitCount = 4096
	// MaxUnchargedParentCount parents are covered by the memory for their commit. Each parentsPerNode further ones count as a commit.
	MaxUnchargedParentCount = 4
	parentsPerNode          = 3
	// MemoryGrowthFactor applies each time that a walk starts again with more memory.
	MemoryGrowthFactor = 4
)

// ErrMemoryExceeded ends a walk that must start again with more memory.
var ErrMemoryExceeded = errors.New("the walk exceeds its reserved memory")

// RunWithinBudget calls walk, which must create its own Walker. While that reads
// more commits than its memory covers, it calls reserve for more and starts again.
func RunWithinBudget[T any](ctx context.Context, reserve func(byteCount int64) error, walk func(context.Context) (T, error)) (T, error) {
	maxCommitCount := MaxUnchargedCommitCount
	walkContext := WithGrowthCheck(ctx, func(commitCount int) error {
		if commitCount > maxCommitCount {
			return ErrMemoryExceeded
		}
		return nil
	})
	for {
		result, err := walk(walkContext)
		if !errors.Is(err, ErrMemoryExceeded) {
			return result, err
		}
		maxCommitCount *= MemoryGrowthFactor
		if err := reserve(admission.ClampMemory(ctx, MemoryPerCommit*int64(maxCommitCount))); err != nil {
			return result, err
		}
	}
}

type growthCheckKey struct{}

// WithGrowthCheck returns a context whose walks regularly pass the number of commits in their Walker to check, and fail with its error.
func WithGrowthCheck(ctx context.Context, check func(commitCount int) error) context.Context {
	return context.WithValue(ctx, growthCheckKey{}, check)
}

func (g *commitGraph) checkGrowth(ctx context.Context) error {
	g.checkedParentCount = g.extraParentCount
	if check, isSet := ctx.Value(growthCheckKey{}).(func(int) error); isSet {
		return check(len(g.nodes) + g.extraParentCount/parentsPerNode)
	}
	return nil
}
