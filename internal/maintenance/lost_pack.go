package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// rewritePacks prunes, and then settles if shouldSettle is set. When an exhaustive run finds a live pack lost or
// damaged, it starts again without that pack. The pruning then drops it, if the other packs hold all that must be kept.
func (c *collection) rewritePacks(ctx context.Context, shouldSettle bool) error {
	var readErrors error
	for {
		err := c.pruneObjects(ctx)
		if err == nil && shouldSettle {
			err = c.settlePacks(ctx)
		}
		if readErrors != nil && errors.Is(err, odb.ErrNotFound) {
			return fmt.Errorf("%w; the other packs lack an object that a ref or the retention period needs: %w", readErrors, err)
		}
		key, isUnreadable := odb.FindUnreadablePack(err)
		if !isUnreadable || !c.policy.Exhaustive || slices.Contains(c.unreadableKeys, key) {
			return err
		}
		c.reportProgress("pack %s is lost or damaged; continuing without it", key)
		c.unreadableKeys, readErrors = append(c.unreadableKeys, key), errors.Join(readErrors, err)
	}
}

// omitUnreadablePacks returns a copy of state without the packs that the run could not read, and those packs.
func (c *collection) omitUnreadablePacks(state *repostate.State) (_ *repostate.State, unreadable []*repostate.Pack) {
	readable := *state
	unreadable, readable.Packs = splitPacks(state.Packs, func(pack *repostate.Pack) bool { return slices.Contains(c.unreadableKeys, pack.Key) })
	return &readable, unreadable
}
