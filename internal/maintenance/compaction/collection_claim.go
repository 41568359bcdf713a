package compaction

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// RunWithCollectionClaim calls collect unless another instance holds the claim for deleting the garbage of name.
// That claim is independent of the one for pruning, so neither job waits for the other.
func (c *Compactor) RunWithCollectionClaim(ctx context.Context, name reponame.Name, collect func(context.Context) error) (hasRun bool, _ error) {
	return c.getNamedClaim(name, "collection").runIfAcquired(ctx, collect)
}
