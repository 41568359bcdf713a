package repository

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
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

// TipLoader selects the blocks of a repository's tip hint, and reads the hint once, while the repository is cold.
type TipLoader struct {
	name    reponame.Name
	log     *repolog.Log
	objects *odb.Cache
	// done is nil until the read starts, and closed once its blocks are cached or found useless.
	done atomic.Pointer[chan struct{}]
	// isPrefetched is set once prefetchTip has started its reads.
	isPrefetched atomic.Bool
}

// FindTipBlocks returns what the hint of kind should hold for state, or nil if there should be none.
func (l *TipLoader) FindTipBlocks(state *repostate.State, kind keys.HintKind) []*odb.TipBlocks {
	base, packs := splitTreeCachePacks(state)
	if kind == keys.TipHint {
		packs = base
	}
	if HasTreeCache(state) && sumPackSizes(base) > maxHintedBaseBytes {
		// A push needs a round for its entries anyway, in which it also reads the small packs.
		return l.objects.OpenTipBlocks(slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return pack.Size <= readahead.MaxSmallLayerBytes }), 0)
	}
	return l.objects.OpenTipBlocks(packs, sumPackSizes(state.Packs))
}

func sumPackSizes(packs []*repostate.Pack) (size int64) {
	for _, pack := range packs {
		size += pack.Size
	}
	return size
}

// splitTreeCachePacks returns the packs of the lowest layer, and the later layers and uploads with the newest first.
// Until the default branch has moved enough for layers, the base is the output of the last repack or the first push.
func splitTreeCachePacks(state *repostate.State) (base, upper []*repostate.Pack) {
	if packs := state.ListUsableLayerPacks(); len(packs) > 0 {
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
func (l *TipLoader) StartTipLoad() {
	if l.log.NewCursor().State.Slot > 0 {
		return
	}
	done := make(chan struct{})
	isFirst := l.done.CompareAndSwap(nil, &done)
	if isFirst {
		l.log.Runtime.StartTask(func(ctx context.Context) {
			defer close(done)
			ctx, cancel := context.WithTimeout(trace.WithCause(ctx, trace.CauseHint), tipLoadTimeout)
			defer cancel()
			var loads sync.WaitGroup
			for _, kind := range keys.HintKinds {
				loads.Go(func() { panicguard.RunPrefetch(func() { l.loadTip(ctx, kind) }) })
			}
			loads.Wait()
		})
	}
}

// AwaitTip returns when reads of state would no longer repeat those of StartTipLoad.
func (l *TipLoader) AwaitTip(ctx context.Context, state *repostate.State) {
	done := l.done.Load()
	if done == nil || isClosed(*done) || l.FindTipBlocks(state, keys.TipHint) == nil {
		return
	}
	defer trace.StartWait(ctx, trace.PhaseRead)()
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
func (l *TipLoader) loadTip(ctx context.Context, kind keys.HintKind) {
	startedAt := time.Now()
	readContext := objstore.WithRetryCondition(ctx, func(error) bool { return time.Since(startedAt) < tipRetryPeriod })
	hint, _ := l.objects.GetStore().Get(readContext, keys.GetHintKey(l.name, kind), objstore.Range{Length: tipHintReadLength})
	header, err := tiphint.DecodeHeader(hint)
	if err != nil {
		return
	}
	cursor := l.log.NewCursor() // The first checkpoint may precede the packs of the hint.
	err = cursor.AdvanceUntil(ctx, func(state *repostate.State) bool { return state.Slot >= header.Slot })
	if err != nil || !l.IsTipHintUsable(cursor.State, header) {
		return
	}
	// A merge of the layers moves packs from one hint to the other.
	for _, tip := range append(l.FindTipBlocks(cursor.State, keys.TipHint), l.FindTipBlocks(cursor.State, keys.LayersHint)...) {
		tip.CacheExtents(ctx, header.ListExtents(tip.GetPackKey(), hint))
	}
}

// IsTipHintUsable reports whether the repository still has all objects of the hint with header.
func (l *TipLoader) IsTipHintUsable(state *repostate.State, header tiphint.Header) bool {
	return header.Repository == l.name && header.Slot >= state.ValidationFloor
}

// ListTipPackKeys returns the keys of the packs of FindTipBlocks.
func (l *TipLoader) ListTipPackKeys(state *repostate.State, kind keys.HintKind) (packKeys []string) {
	for _, tip := range l.FindTipBlocks(state, kind) {
		packKeys = append(packKeys, tip.GetPackKey())
	}
	return packKeys
}
