package verify

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const recoveryAdvice = "stop the instances, and run: packlog recover"

// checkSources checks that collection in each source of a fork respects what the fork inherited.
func (c *checker) checkSources(ctx context.Context) error {
	for _, source := range c.state.Sources {
		if !c.state.NeedsSource(source) {
			continue
		}
		origin, err := c.Logs.Open(source.Name).ReadState(ctx, repolog.Fresh)
		if errors.Is(err, repostate.ErrDamaged) {
			c.addProblem("pin", string(source.Name), "has a damaged log, which must hold the pin of this repository; run: packlog repair %s", source.Name)
			continue
		} else if err != nil {
			return err
		}
		if repository.HasCompletePin(origin, c.name, c.state, source) {
			continue
		}
		if isNarrowed, err := c.isNarrowedSince(ctx, origin, source); err != nil {
			return err
		} else if isNarrowed {
			continue
		}
		links, err := repository.ListLinks(ctx, c.Store)
		if err != nil {
			return err
		}
		if missing := links.ListMissing(origin, c.name, c.state, source); len(missing) > 0 {
			c.addProblem("pin", string(source.Name), "has no pin %d for this repository, so it may delete the inherited packs; "+
				"run 'packlog repair %s', or in a copy of a bucket %s", source.PinID, c.name, recoveryAdvice)
			c.report.UncheckedLinks = append(c.report.UncheckedLinks, links.ListUnchecked(missing)...)
		}
	}
	return c.checkRenameTarget(ctx)
}

// isNarrowedSince reports whether the pin of source in origin is narrowed, and complete for a state that is newer than the checked one.
func (c *checker) isNarrowedSince(ctx context.Context, origin *repostate.State, source repostate.Source) (bool, error) {
	if pin, _ := origin.GetPin(source.PinID); pin.KeptPacks == "" {
		return false, nil
	}
	current, err := c.log.ReadState(ctx, repolog.Fresh)
	return err == nil && repository.HasCompletePin(origin, c.name, current, source), err
}

// checkRenameTarget checks that the log to which a redirect leads holds the creation of the renamed repository.
func (c *checker) checkRenameTarget(ctx context.Context) error {
	if c.state.Status != repostate.Redirected {
		return nil
	}
	rename := repository.GetRename(c.name, c.state)
	isLost, err := rename.IsTargetLost(ctx, c.state, c.Logs.Open(rename.Target))
	if isLost {
		c.addProblem("pin", string(rename.Target), "lacks the repository that was renamed to it; %s", recoveryAdvice)
	}
	return err
}

// checkLFSObjects checks that each Git LFS object is stored with its size.
func (c *checker) checkLFSObjects(ctx context.Context) error {
	storedSizes := make(map[string]int64)
	for _, lfsPrefix := range c.state.LFSPrefixes {
		if err := c.listSizes(ctx, lfsPrefix.Key, storedSizes); err != nil {
			return err
		}
	}
	for lfsObject := range c.state.LFSObjects.All() {
		key := lfsObject.LFSPrefix + lfsObject.OID
		if size, found := storedSizes[key]; !found {
			c.addProblem("lfs", key, "missing")
		} else if size != lfsObject.Size {
			c.addProblem("lfs", key, "has %d bytes, expected %d", size, lfsObject.Size)
		}
	}
	return nil
}

func (c *checker) listSizes(ctx context.Context, prefix string, sizes map[string]int64) error {
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		sizes[info.Key] = info.Size
	}
	return nil
}
