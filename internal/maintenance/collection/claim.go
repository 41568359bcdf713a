package collection

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
)

// maxUnclaimedKeyCount is the number of listed keys from which a sweep needs the collection claim.
// The cost of a collection grows with its listing, so a small repository pays for no claim.
const maxUnclaimedKeyCount = objstore.MaxPageKeys

// errClaimRequired ends a listing that has reached maxUnclaimedKeyCount.
var errClaimRequired = errors.New("the listing requires the collection claim")

// collectUnlessClaimed calls collectGarbage. In a sweep, hasRun is false if the listing is long and another instance holds the claim.
// That is equivalent to a crash: the marks remain. The claim only avoids duplicate work. See journal/collection-on-many-instances.md.
func (c *garbageRemover) collectUnlessClaimed(ctx context.Context) (hasRun bool, _ error) {
	c.lacksClaim = !c.scheduler.nextSweepAt.IsZero() && !c.Policy.DryRun
	if err := c.collectGarbage(ctx); !errors.Is(err, errClaimRequired) {
		return true, err
	}
	c.lacksClaim = false
	return c.collector.compactor.RunWithCollectionClaim(objstore.WithoutSweepPriority(ctx), c.Repository.Name, c.collectGarbage)
}
