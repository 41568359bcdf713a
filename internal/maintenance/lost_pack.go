package maintenance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// rewritePacks prunes, and then settles if shouldSettle is set. When an exhaustive run finds a live pack lost or
// damaged, it starts again without that pack. The pruning then drops it, if the other packs hold all that must be kept.
func (c *collection) rewritePacks(ctx context.Context, shouldSettle bool) error {
	var readErrors error
	var isRewritten bool
	for {
		err := c.pruneObjects(ctx)
		if err == nil && shouldSettle {
			if err = c.settlePacks(ctx); !c.policy.Exhaustive {
				err = ignoreSuperseded(err)
			}
		}
		if err == nil {
			isRewritten, err = true, c.checkUnmergedPacks(ctx, c.getState())
		}
		if isRewritten && errors.Is(err, odb.ErrNotFound) {
			c.options.Logger.WarnContext(ctx, "a pack is damaged, and the other packs lack an object that a ref needs", "repository", c.repository.Name, "error", readErrors)
			return nil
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

// checkUnmergedPacks reads the content of the inherited packs and of redundant segments, which no merge does.
// That is costly, so it needs
// an exhaustive run without retention, and a second pack that may replace a damaged one.
func (c *collection) checkUnmergedPacks(ctx context.Context, state *repostate.State) error {
	state, _ = c.omitUnreadablePacks(state)
	checked, own := splitPacks(state.Packs, state.IsInherited)
	if !c.policy.Exhaustive || c.policy.Retention > 0 || len(state.Packs) < 2 {
		return nil
	}
	if !measureJob(own).isWithin(c.getMaxJobSize()) {
		redundant, err := mapConcurrently(ctx, indexReadConcurrency, own, func(ctx context.Context, pack *repostate.Pack) ([]*repostate.Pack, error) {
			if isRedundant, err := c.mayBeRedundant(ctx, state, pack); !isRedundant {
				return nil, err
			}
			return []*repostate.Pack{pack}, nil
		})
		if checked = append(checked, slices.Concat(redundant...)...); err != nil {
			return ignoreSuperseded(classifyReadError(ctx, c.repository, state, state.Packs, err))
		}
	}
	for _, pack := range checked {
		if err := checkPackContent(ctx, c.repository.OpenObjects(state), pack); err != nil {
			return ignoreSuperseded(classifyReadError(ctx, c.repository, state, checked, err))
		}
	}
	return nil
}

// mayBeRedundant reports whether the other packs of state hold a sample of the objects of pack. Otherwise they could not replace it.
func (c *collection) mayBeRedundant(ctx context.Context, state *repostate.State, pack *repostate.Pack) (bool, error) {
	const sampleCount = 4
	alone, others := *state, *state
	alone.Packs, others.Packs = splitPacks(state.Packs, newPackMatcher([]*repostate.Pack{pack}))
	positions := roaring.New()
	for position := uint32(0); position < pack.ObjectCount; position += pack.ObjectCount/sampleCount + 1 {
		positions.Add(position)
	}
	ids, err := c.repository.OpenObjects(&alone).GetReader().ListIDs(ctx, positions)
	if err != nil {
		return false, err
	}
	infos, err := c.repository.OpenObjects(&others).Lookup(ctx, ids)
	return err == nil && !slices.ContainsFunc(infos, odb.Info.IsAbsent), err
}

// checkStoredPack reads pack from the store, because the shared cache may hold an intact copy of a damaged pack.
func (c *collection) checkStoredPack(ctx context.Context, state *repostate.State, pack *repostate.Pack) error {
	cache, err := odb.NewCache(c.options.Store, odb.CacheOptions{MemoryBytes: 1}) // A reader pins the blocks that it needs.
	if err != nil {
		return err
	}
	defer cache.Close()
	return checkPackContent(ctx, cache.OpenSnapshot(state, nil), pack)
}

// checkPackContent verifies the block checksums of the entries of pack.
func checkPackContent(ctx context.Context, objects *odb.Snapshot, pack *repostate.Pack) error {
	content, err := objects.OpenPack(ctx, pack)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	return err
}

// omitUnreadablePacks returns a copy of state without the uncondemned packs that the run could not read, and those packs.
func (c *collection) omitUnreadablePacks(state *repostate.State) (_ *repostate.State, unreadable []*repostate.Pack) {
	readable := *state
	unreadable, readable.Packs = splitPacks(state.Packs, func(pack *repostate.Pack) bool {
		return !pack.Condemned && slices.Contains(c.unreadableKeys, pack.Key)
	})
	return &readable, unreadable
}
