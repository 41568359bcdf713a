package verify

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkSources checks that collection in each source of a fork respects what the fork inherited.
func (c *checker) checkSources(ctx context.Context) error {
	for _, source := range c.state.Sources {
		if !c.state.NeedsSource(source) {
			continue
		}
		origin, err := c.Logs.Open(source.Name).ReadState(ctx, repolog.Fresh)
		if err != nil {
			return err
		}
		if pin, found := origin.GetPin(source.PinID); !found || pin.Holder != c.name {
			c.addProblem("pin", string(source.Name), "has no pin %d for this repository, so it may delete the inherited packs", source.PinID)
		}
	}
	return nil
}

// checkLargeObjects checks that each Git LFS object is stored with its size.
func (c *checker) checkLargeObjects(ctx context.Context) error {
	storedSizes := make(map[string]int64)
	for _, lfsPrefix := range c.state.LFSPrefixes {
		if err := c.listSizes(ctx, lfsPrefix, storedSizes); err != nil {
			return err
		}
	}
	for largeObject := range c.state.LargeObjects.All() {
		key := largeObject.LFSPrefix + largeObject.OID
		if size, found := storedSizes[key]; !found {
			c.addProblem("lfs", key, "missing")
		} else if size != largeObject.Size {
			c.addProblem("lfs", key, "has %d bytes, expected %d", size, largeObject.Size)
		}
	}
	return nil
}

func (c *checker) listSizes(ctx context.Context, lfsPrefix *repostate.Pack, sizes map[string]int64) error {
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: lfsPrefix.Key}) {
		if err != nil {
			return err
		}
		sizes[info.Key] = info.Size
	}
	return nil
}
