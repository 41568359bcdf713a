package verify

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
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
		pin := repository.FindPinOfSource(origin, c.name, c.state, source)
		var isCovered map[string]bool
		exposed := *c.state
		switch {
		case repository.IsReplacementPin(pin): // The source's collection keeps the packs that cannot be copied.
			isCovered, exposed.Retained = origin.GetProtectedKeys(), nil
		case pin.ID != 0:
			continue
		case !origin.Exists(): // It can take no replacement pin.
			exposed.Retained = nil
		default: // A link shows that the name held no repository when this one was completed.
			_, err := c.Store.Get(ctx, keys.Link{Owner: source.Name, Holder: c.name, AddedAt: source.AddedAt}.GetKey(), objstore.Range{})
			if err == nil {
				exposed.Retained = nil
			} else if !errors.Is(err, objstore.ErrNotFound) {
				return err
			}
		}
		if usesUncoveredPack(&exposed, source, isCovered) {
			c.addProblem("pin", string(source.Name), "has no pin %d for this repository, so it may delete the inherited packs; to copy them, run: packlog gc %s", source.PinID, c.name)
		}
	}
	return c.checkRenameTarget(ctx)
}

// usesUncoveredPack reports whether state needs a key from source that is not in isCovered.
// A live LFS prefix does not count once all its objects have been copied.
func usesUncoveredPack(state *repostate.State, source repostate.Source, isCovered map[string]bool) bool {
	isUsed := make(map[string]bool)
	for largeObject := range state.LargeObjects.All() {
		isUsed[largeObject.LFSPrefix] = true
	}
	used := *state
	used.LFSPrefixes = slices.DeleteFunc(slices.Clone(state.LFSPrefixes), func(lfsPrefix *repostate.Pack) bool { return !isUsed[lfsPrefix.Key] })
	return slices.ContainsFunc(used.GetProtectedPacks(), func(pack *repostate.Pack) bool { return pack.AddedAt == source.AddedAt && !isCovered[pack.Key] })
}

// checkRenameTarget checks that the log to which a redirect leads holds the creation of the renamed repository.
func (c *checker) checkRenameTarget(ctx context.Context) error {
	if c.state.Status != repostate.Redirected {
		return nil
	}
	rename := repository.GetRename(c.name, c.state)
	isLost, err := rename.IsTargetLost(ctx, c.state, c.Logs.Open(rename.Target))
	if isLost {
		c.addProblem("pin", string(rename.Target), "lacks the repository that was renamed to it; to create it again, run: packlog gc %s", c.name)
	}
	return err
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
