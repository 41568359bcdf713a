package repository

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// tipHintReadLength extends past the end of a hint. Without a length, its read would be hedged like a small request.
const tipHintReadLength = 3 * blockcache.ChunkSize

// maxHintedBaseBytes is the largest base layer of which a hint holds most files.
const maxHintedBaseBytes = 32 << 20

// tipLoadTimeout ends a read of the hint, which outlives the request that starts it.
const tipLoadTimeout = 5 * time.Second

// tipRetryPeriod ends the retries of that read: a push waits for it, and MinIO fails every read of a damaged hint.
const tipRetryPeriod = 100 * time.Millisecond

// tipLoad is the one read of the tip hint that a Repository makes, while it is cold.
type tipLoad struct {
	// done is nil until the read starts, and closed once its blocks are cached or found useless.
	done atomic.Pointer[chan struct{}]
	// isPrefetched is set once prefetchTip has started its reads.
	isPrefetched atomic.Bool
}

// FindTipBlocks returns what the hint of kind should hold for state, or nil if there should be none.
func (r *Repository) FindTipBlocks(state *repostate.State, kind keys.HintKind) []*odb.TipBlocks {
	base, packs := splitSnapshotPacks(state)
	if kind == keys.TipHint {
		packs = base
	}
	if HasSnapshot(state) && sumPackSizes(base) > maxHintedBaseBytes {
		// A push needs a round for its entries anyway, in which it also reads the small packs.
		return r.objects.OpenTipBlocks(slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return pack.Size <= readahead.MaxSmallLayerBytes }), 0)
	}
	return r.objects.OpenTipBlocks(packs, sumPackSizes(state.Packs))
}

func sumPackSizes(packs []*repostate.Pack) (size int64) {
	for _, pack := range packs {
		size += pack.Size
	}
	return size
}

// splitSnapshotPacks returns the packs of the lowest layer, and the later layers and uploads with the newest first.
// Until the default branch has moved enough for layers, the base is the output of the last repack or the first push.
func splitSnapshotPacks(state *repostate.State) (base, upper []*repostate.Pack) {
	if packs := listUsableLayerPacks(state); len(packs) > 0 {
		base = state.HeadHistory.Layers[0].Packs
		return base, append(state.ListHeadUploads(), packs[:len(packs)-len(base)]...)
	}
	for index, pack := range state.Packs {
		if (index == 0 && pack.Slot == state.CreatedSlot || odb.IsOptimized(pack)) && !pack.Condemned && !state.IsInherited(pack) {
			return []*repostate.Pack{pack}, nil
		}
	}
	return nil, nil
}

// StartTipLoad reads the tip hint beside the first sync. With a cached state the pack itself is as near.
func (r *Repository) StartTipLoad() {
	if r.Log.NewCursor().State.Slot > 0 {
		return
	}
	done := make(chan struct{})
	isFirst := r.tip.done.CompareAndSwap(nil, &done)
	if isFirst {
		r.Log.Runtime.StartTask(func(ctx context.Context) {
			defer close(done)
			ctx, cancel := context.WithTimeout(ctx, tipLoadTimeout)
			defer cancel()
			var loads sync.WaitGroup
			for _, kind := range keys.HintKinds {
				loads.Go(func() { panicguard.RunPrefetch(func() { r.loadTip(ctx, kind) }) })
			}
			loads.Wait()
		})
	}
}

// SyncForPush is SyncCreatable for the advertisement of a push, whose pack often comes to the same instance.
func (r *Repository) SyncForPush(ctx context.Context) (*repostate.State, error) {
	r.Log.Activity.ExpectPush()
	r.StartTipLoad()
	state, err := r.SyncCreatable(ctx)
	if err == nil {
		r.prefetchTip(ctx, state)
	}
	return state, err
}

// prefetchTip starts the reads of a push on top of the default branch if a burst is under way, so that one will soon arrive.
func (r *Repository) prefetchTip(ctx context.Context, state *repostate.State) {
	if r.tip.done.Load() != nil || !r.Log.Activity.HasBurst() {
		return
	}
	wasPrefetched := r.tip.isPrefetched.Swap(true)
	if !wasPrefetched {
		r.OpenHeadObjects(state).ReadAheadTree(ctx, state.GetHeadID())
	}
}

// AwaitTip returns when reads of state would no longer repeat those of StartTipLoad.
func (r *Repository) AwaitTip(ctx context.Context, state *repostate.State) {
	done := r.tip.done.Load()
	if done == nil || isClosed(*done) || r.FindTipBlocks(state, keys.TipHint) == nil {
		return
	}
	select {
	case <-*done:
	case <-ctx.Done():
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// loadTip ignores every failure, since requests then read the pack.
func (r *Repository) loadTip(ctx context.Context, kind keys.HintKind) {
	startedAt := time.Now()
	readContext := objstore.WithRetryCondition(ctx, func(error) bool { return time.Since(startedAt) < tipRetryPeriod })
	hint, _ := r.objects.GetStore().Get(readContext, keys.GetHintKey(r.Name, kind), objstore.Range{Length: tipHintReadLength})
	header, err := tiphint.DecodeHeader(hint)
	if err != nil {
		return
	}
	cursor := r.Log.NewCursor() // The first checkpoint may precede the packs of the hint.
	err = cursor.AdvanceUntil(ctx, func(state *repostate.State) bool { return state.Slot >= header.Slot })
	if err != nil || !r.IsTipHintUsable(cursor.State, header) {
		return
	}
	// A merge of the layers moves packs from one hint to the other.
	for _, tip := range append(r.FindTipBlocks(cursor.State, keys.TipHint), r.FindTipBlocks(cursor.State, keys.LayersHint)...) {
		tip.CacheExtents(ctx, header.ListExtents(tip.GetPackKey(), hint))
	}
}

// IsTipHintUsable reports whether the repository still has all objects of the hint with header.
func (r *Repository) IsTipHintUsable(state *repostate.State, header tiphint.Header) bool {
	return header.Repository == r.Name && header.Slot >= state.ValidationFloor
}

// ListTipPackKeys returns the keys of the packs of FindTipBlocks.
func (r *Repository) ListTipPackKeys(state *repostate.State, kind keys.HintKind) (packKeys []string) {
	for _, tip := range r.FindTipBlocks(state, kind) {
		packKeys = append(packKeys, tip.GetPackKey())
	}
	return packKeys
}
