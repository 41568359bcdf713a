// Package treecache keeps the tree cache and the tip hint of a repository's default branch up to date.
package treecache

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// Refresher runs the refreshes of one process. It is safe for concurrent use.
type Refresher struct {
	*job.Environment
	refreshPermits *semaphore.Weighted
	// pendingHints holds the keys of the hints that may have changed since their last write began.
	pendingHints sync.Map
}

// NewRefresher starts no goroutine.
func NewRefresher(env *job.Environment) *Refresher {
	return &Refresher{Environment: env, refreshPermits: semaphore.NewWeighted(maxConcurrentRefreshes)}
}

// ObserveResult starts the refreshes that an operation of this instance has made due. It does no I/O.
func (r *Refresher) ObserveResult(name reponame.Name, result repolog.Result) {
	if result.Verdict.IsAccepted() {
		r.observeHintChange(name, result)
		r.observeHeadUpdate(name, result)
	}
}

// The limits are measured in journal/snapshot.md.
const (
	// minTreeCacheObjectCount is the size of a repository from which it has a tree cache. One round trip reads a smaller one.
	minTreeCacheObjectCount = 8192
	// quietTreeCacheShare is the reciprocal of the share of the live bytes that the tree cache of a quiet repository may add.
	quietTreeCacheShare = 4
	// maxConcurrentRefreshes limits the background refreshes of one instance.
	maxConcurrentRefreshes = 4
)

// cacheRefresh is one update of the tree cache of a repository's default branch.
type cacheRefresh struct {
	*job.Environment
	repo  *repository.Repository
	state *repostate.State
	// isQuiet means that no other refresh is expected.
	isQuiet bool
	// checksPacks makes the refresh replace the layers whose packs are not in the store.
	checksPacks bool
	// unreadableKey, unless empty, names a pack whose layer the refresh replaces.
	unreadableKey string
	submit        func(context.Context, repostate.Operation) error
}

// observeHeadUpdate starts a refresh if the operation of result, which this instance submitted, makes one due.
// If that fails, the next one includes its changes.
func (r *Refresher) observeHeadUpdate(name reponame.Name, result repolog.Result) {
	before, after := &result.Previous.HeadHistory, &result.State.HeadHistory
	if before.UpdateCount == after.UpdateCount || !setsHead(result) {
		return
	}
	isLargeChange := after.RewindSlot == result.Slot || result.Pack != nil && result.Pack.Size >= repository.SmallPackSize
	isDue := before.UpdateCount/layers.RefreshInterval != after.UpdateCount/layers.RefreshInterval || isLargeChange && len(after.Layers) > 0
	if !isDue || !needsTreeCache(result.State) {
		return
	}
	r.startRefresh(name, result.UploadKey+"/treecache", "")
}

// setsHead reports whether the operation of result gave the default branch its last value in that slot.
func setsHead(result repolog.Result) bool {
	push, head := result.Record.Decisions[result.DecisionIndex].Operation.Push, result.State.GetHeadID()
	return push != nil && slices.ContainsFunc(push.Updates, func(update repostate.RefUpdate) bool { return update.Name == result.State.Head && update.New == head })
}

// ReplaceLayer starts a refresh that rebuilds the layer of the unreadable pack with packKey, and those above it.
func (r *Refresher) ReplaceLayer(packKey string) {
	if name, ok := keys.ParseRepository(packKey); ok {
		r.startRefresh(name, packKey, packKey)
	}
}

func (r *Refresher) startRefresh(name reponame.Name, jobKey, unreadableKey string) {
	r.StartBackgroundJob(jobKey, "tree cache refresh failed", name, 0, func(ctx context.Context) error {
		if err := r.refreshPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.refreshPermits.Release(1)
		err := r.refreshTreeCache(ctx, r.OpenRepository(name), unreadableKey)
		if errors.Is(err, job.ErrSuperseded) { // An earlier refresh has merged the layer below, and lacks the last updates.
			err = r.refreshTreeCache(ctx, r.OpenRepository(name), unreadableKey)
		}
		return err
	})
}

// findLayer returns the index of the layer of state that has the pack with packKey, or -1.
func findLayer(state *repostate.State, packKey string) int {
	return slices.IndexFunc(state.HeadHistory.Layers, func(layer repostate.Layer) bool {
		return slices.ContainsFunc(layer.Packs, func(pack *repostate.Pack) bool { return pack.Key == packKey })
	})
}

// refreshTreeCache brings the tree cache up to date with the cached state, whose uploads lead a sweep to what a crash orphans.
func (r *Refresher) refreshTreeCache(ctx context.Context, repo *repository.Repository, unreadableKey string) (err error) {
	refresh := r.newRefresh(repo, unreadableKey)
	if unreadableKey != "" { // Another instance may have replaced the layer.
		if refresh.state, err = repo.Log.ReadState(ctx, repolog.Fresh); err != nil || findLayer(refresh.state, unreadableKey) < 0 {
			return err
		}
	}
	return refresh.updateLayers(ctx)
}

// newRefresh returns a background refresh of the cached state of repo.
func (r *Refresher) newRefresh(repo *repository.Repository, unreadableKey string) *cacheRefresh {
	refresh := &cacheRefresh{Environment: r.Environment, repo: repo, state: repo.Log.NewCursor().State, unreadableKey: unreadableKey}
	refresh.submit = func(ctx context.Context, operation repostate.Operation) error {
		_, err := job.SubmitUpload(ctx, repo, operation, nil)
		return err
	}
	return refresh
}

// MaintainTreeCache also replaces lost layers, and removes a tree cache that a quiet repository should not store.
func MaintainTreeCache(ctx context.Context, run *job.Run, isQuiet bool) error {
	state, err := run.LoadState(ctx)
	if err != nil || run.Policy.DryRun {
		return err
	}
	refresh := cacheRefresh{Environment: run.Environment, repo: run.Repository, state: state, isQuiet: isQuiet, checksPacks: true}
	refresh.submit = func(ctx context.Context, operation repostate.Operation) error {
		return run.SubmitFinal(ctx, run.Repository, operation)
	}
	err = job.IgnoreSuperseded(refresh.updateLayers(ctx))
	if odb.NeedsOtherPack(err) || errors.Is(err, odb.ErrDamaged) { // The other steps report damage.
		return nil
	}
	return err
}

// needsTreeCache is false for a fork that has little of its own, since it must not store its source again. It reads the inherited cache.
func needsTreeCache(state *repostate.State) bool {
	head, ownCount := state.GetHeadID(), job.SumObjectCounts(job.ListMergeablePacks(state))
	if state.ForkedFrom == "" { // It inherits only from its former names.
		ownCount = job.SumObjectCounts(state.Packs)
	}
	return !head.IsZero() && ownCount >= max(minTreeCacheObjectCount, job.SumObjectCounts(state.Packs)/2) &&
		!slices.ContainsFunc(state.Packs, func(pack *repostate.Pack) bool { return odb.HasTreeInPrefix(pack, head) })
}

// getMaxBytes returns the limit of all layers together.
func (r *cacheRefresh) getMaxBytes() int64 {
	if r.isQuiet {
		return job.SumSizes(r.state.Packs) / quietTreeCacheShare
	}
	return math.MaxInt64
}

func (r *cacheRefresh) updateLayers(ctx context.Context) error {
	ctx = trace.WithCause(ctx, trace.CauseTreeCache)
	state := r.state
	if state.Status != repostate.Active || state.HasCondemnedPacks() {
		return nil
	}
	plan := layers.NewPlan(state, 0, r.Clock.ReadTime())
	if !needsTreeCache(state) {
		return r.removeReplacedLayers(ctx, &plan)
	}
	if job.SumSizes(state.HeadHistory.ListLayerPacks()) <= r.getMaxBytes() {
		usableCount, err := r.countUsableLayers(ctx)
		if err != nil {
			return err
		}
		plan = layers.NewPlan(state, usableCount, r.Clock.ReadTime())
	}
	if plan.IsEmpty() {
		return r.removeReplacedLayers(ctx, &plan)
	}
	return r.addLayer(ctx, &plan)
}

// removeReplacedLayers also records that the remaining layers are reachable.
func (r *cacheRefresh) removeReplacedLayers(ctx context.Context, plan *layers.Plan) error {
	needsChange := func(layer repostate.Layer) bool { return layer.IsUnproven || layer.Slot > plan.Lower.Slot }
	// The log would reject the removal of a claimed layer.
	isProtected := func(layer repostate.Layer) bool {
		return layer.Slot > plan.Lower.Slot && layer.IsClaimedAt(r.Clock.ReadTime())
	}
	if stack := r.state.HeadHistory.Layers; !slices.ContainsFunc(stack, needsChange) || slices.ContainsFunc(stack, isProtected) {
		return nil
	}
	return r.submit(ctx, plan.NewOperation(nil))
}

// countUsableLayers counts the first layers that are stored, and whose commits the default branch reaches.
func (r *cacheRefresh) countUsableLayers(ctx context.Context) (int, error) {
	stack := r.state.HeadHistory.Layers
	if index := findLayer(r.state, r.unreadableKey); index >= 0 {
		stack = stack[:index]
	}
	for index := 0; r.checksPacks && index < len(stack); index++ {
		for _, pack := range stack[index].Packs {
			if isStored, err := r.isPackStored(ctx, pack); err != nil {
				return 0, err
			} else if !isStored {
				stack = stack[:index]
			}
		}
	}
	for index, layer := range slices.Backward(stack) {
		if !layer.IsUnproven {
			return index + 1, nil
		}
		isAncestor, err := revwalk.NewWalker(r.repo.OpenObjects(r.state)).IsAncestor(ctx, layer.Commit, r.state.GetHeadID())
		if isAncestor || err != nil {
			return index + 1, cmp.Or(err, ctx.Err())
		}
	}
	return 0, nil
}
