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
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// tipHintSplitOffset divides the hint into the ranges of its two requests. The second
// extends past the hint's end: without a length it would be hedged like a small request.
const (
	tipHintSplitOffset     = tiphint.HeaderSize + blockcache.ChunkSize*3/4
	tipHintRemainderLength = 2 * blockcache.ChunkSize
)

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

// FindTipBlocks returns what the tip hint of state should hold, or nil if there should be none.
func (r *Repository) FindTipBlocks(state *repostate.State) []*odb.TipBlocks {
	if layers := listUsableLayerPacks(state); len(layers) > 0 {
		slices.Reverse(layers)
		return r.objects.OpenTipBlocks(layers...)
	}
	for index, pack := range state.Packs {
		if (index == 0 && pack.Slot == state.CreatedSlot || odb.IsOptimized(pack)) && !pack.Condemned && !state.IsInherited(pack) {
			return r.objects.OpenTipBlocks(pack)
		}
	}
	return nil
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
			panicguard.RunPrefetch(func() { r.loadTip(ctx) })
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
	if done == nil || isClosed(*done) || r.FindTipBlocks(state) == nil {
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
func (r *Repository) loadTip(ctx context.Context) {
	store, key := r.objects.GetStore(), keys.GetHintKey(r.Name, keys.TipHint)
	startedAt := time.Now()
	readContext := objstore.WithRetryCondition(ctx, func(error) bool { return time.Since(startedAt) < tipRetryPeriod })
	var start, remainder []byte
	var reads sync.WaitGroup
	reads.Go(func() {
		panicguard.RunPrefetch(func() {
			remainder, _ = store.Get(readContext, key, objstore.Range{Offset: tipHintSplitOffset, Length: tipHintRemainderLength})
		})
	})
	start, _ = store.Get(readContext, key, objstore.Range{Length: tipHintSplitOffset})
	reads.Wait()
	header, err := tiphint.DecodeHeader(start)
	if err != nil {
		return
	}
	state, err := r.Log.ReadState(ctx, repolog.Loaded)
	if err == nil && state.Slot < header.Slot { // The first checkpoint may precede the packs of the hint.
		state, err = r.Log.ReadState(ctx, repolog.Recent)
	}
	if err != nil || !r.isTipHintUsable(state, header) {
		return
	}
	for _, tip := range r.FindTipBlocks(state) {
		tip.CacheExtents(ctx, append(header.ListExtents(tip.GetPackKey(), start, 0), header.ListExtents(tip.GetPackKey(), remainder, tipHintSplitOffset)...))
	}
}

func (r *Repository) isTipHintUsable(state *repostate.State, header tiphint.Header) bool {
	return header.Repository == r.Name && header.Slot >= state.ValidationFloor
}

// IsTipHintCurrent reports whether the hint with header holds the blocks that FindTipBlocks returns for state.
func (r *Repository) IsTipHintCurrent(state *repostate.State, header tiphint.Header) bool {
	var packKeys []string
	for _, tip := range r.FindTipBlocks(state) {
		packKeys = append(packKeys, tip.GetPackKey())
	}
	return r.isTipHintUsable(state, header) && header.HoldsExactly(packKeys)
}
