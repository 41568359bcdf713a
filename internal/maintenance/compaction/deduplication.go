package compaction

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// deduplication divides the objects of a repack's inputs between its output and the promoted segments that have copies.
type deduplication struct {
	// holders is empty if the output needs every object. Otherwise it needs keptIDs.
	holders []*repostate.Pack
	keptIDs []object.ID
}

// listPossibleHolders returns the promoted segments besides inputs that may have copied an object from those.
func listPossibleHolders(state *repostate.State, inputs []*repostate.Pack) []*repostate.Pack {
	firstSequence, isInput := state.Sequence, job.NewPackMatcher(inputs)
	for _, input := range inputs {
		if !odb.IsOptimized(input) {
			firstSequence = min(firstSequence, cmp.Or(input.Contents.First, input.AddedAt))
		}
	}
	holders, _ := job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool {
		return pack.IsPromoted && !pack.Condemned && pack.AddedAt > firstSequence && !isInput(pack)
	})
	return holders
}

// planDeduplication omits no object if a segment is lost or damaged, since inputs may have the last intact copy.
func (c *Compactor) planDeduplication(ctx context.Context, repo *repository.Repository, state *repostate.State, inputs []*repostate.Pack) (deduplication, error) {
	view := *state
	if view.Packs = listPossibleHolders(state, inputs); len(view.Packs) == 0 {
		return deduplication{}, nil
	}
	ids, err := listObjects(ctx, repo.OpenObjects(state), inputs)
	if err != nil {
		return deduplication{}, job.ClassifyReadError(ctx, repo, state, inputs, err)
	}
	cache, err := odb.NewCache(c.Store, odb.CacheOptions{MemoryBytes: repository.MaxReadMemory / 2}) // The shared one may hold an intact copy of a damaged pack.
	if err != nil {
		return deduplication{}, err
	}
	defer cache.Close()
	segments := cache.OpenView(&view, nil)
	holders, copiedIDs, err := packgen.VerifyCopies(ctx, segments, ids)
	for index := 0; err == nil && index < len(holders); index++ {
		err = c.holderChecker.checkHolder(ctx, segments, holders[index])
	}
	if odb.NeedsOtherPack(err) {
		if err = job.ClassifyReadError(ctx, repo, state, view.Packs, err); errors.Is(err, job.ErrSuperseded) {
			return deduplication{}, err // A new plan finds the copies in the replacement.
		}
		c.Logger.WarnContext(ctx, "a repack keeps the objects of an unreadable promoted segment", "repository", repo.Name, "error", err)
		return deduplication{}, nil
	}
	if len(holders) == 0 {
		return deduplication{}, err
	}
	_, keptIDs := object.SplitSortedIDs(ids, object.SortIDs(copiedIDs))
	return deduplication{holders: holders, keptIDs: keptIDs}, err
}

// holderCheckPeriod is how long a process relies on its read of a whole holder. The branches of one group may be in a hundred holders.
const holderCheckPeriod = time.Hour

// holderChecker reads holders whole, because a pruning can drop a damaged pack only if other packs have all its objects. It is safe for concurrent use.
type holderChecker struct {
	mutex sync.Mutex
	// checkTimes has, by key, the time at which each holder was last found intact.
	checkTimes map[string]time.Time
}

// checkHolder does no I/O if it has found holder intact within holderCheckPeriod.
func (c *holderChecker) checkHolder(ctx context.Context, segments *odb.View, holder *repostate.Pack) error {
	c.mutex.Lock()
	maps.DeleteFunc(c.checkTimes, func(_ string, checkedAt time.Time) bool { return time.Since(checkedAt) > holderCheckPeriod })
	_, isChecked := c.checkTimes[holder.Key]
	c.mutex.Unlock()
	if isChecked {
		return nil
	}
	if err := job.CheckPackContent(ctx, segments, holder); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkTimes[holder.Key] = time.Now()
	return nil
}

// listObjects returns the distinct IDs of packs in ascending order.
func listObjects(ctx context.Context, objects *odb.View, packs []*repostate.Pack) ([]object.ID, error) {
	lists, err := job.MapConcurrently(ctx, mergeFanIn, packs, func(ctx context.Context, pack *repostate.Pack) ([]object.ID, error) {
		entries, err := objects.ReadEntries(ctx, pack)
		ids := make([]object.ID, len(entries))
		for index := range entries {
			ids[index] = entries[index].ID
		}
		return ids, err
	})
	return object.SortIDs(slices.Concat(lists...)), err
}
