package repository

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// The limits are measured in journal/congested-links.md.
const (
	// maxHintBytes extends past the end of a hint. Without a length, its read would be hedged like a small request.
	maxHintBytes = 3 * blockcache.ChunkSize
	// firstRangeBytes is read of the tip hint by a request of its own. It covers the index of about 6,000 objects.
	firstRangeBytes = 384 << 10
	// maxEntriesWait after the index and the state, a push requests its own bases, and takes whichever copy arrives first.
	maxEntriesWait logruntime.RoundTrips = 0.25
	// maxEntriesDelay after them, the read of the entries is canceled, because it only adds to a congestion.
	maxEntriesDelay logruntime.RoundTrips = 1.25
	// coldStartPeriod is how long pushes do not read ahead the large files that the hint lacks. A burst starts on all instances at once.
	coldStartPeriod = 5 * time.Second
	// tipLoadTimeout ends the reads of the hints, which outlive the request that starts them.
	tipLoadTimeout = 5 * time.Second
	// tipRetryPeriod ends the retries of those reads: a push waits for them, and MinIO fails every read of a damaged hint.
	tipRetryPeriod = 100 * time.Millisecond
)

// tipLoad is one read of all hints.
type tipLoad struct {
	// indexDone is closed once a push should no longer wait, and done once all blocks are cached or found useless.
	indexDone, done chan struct{}
	// entriesCachedAt is set before done is closed, if the second range was usable.
	entriesCachedAt time.Time
}

// StartTipLoad reads the hints beside the first sync. With a cached state the packs themselves are as near.
func (l *TipLoader) StartTipLoad() {
	if l.log.NewCursor().State.Slot > 0 {
		return
	}
	load := &tipLoad{indexDone: make(chan struct{}), done: make(chan struct{})}
	if l.load.CompareAndSwap(nil, load) {
		l.log.Runtime.StartTask(func(ctx context.Context) { l.loadHints(trace.WithCause(ctx, trace.CauseHint), load) })
	}
}

// loadHints ignores every failure, since requests then read the packs.
func (l *TipLoader) loadHints(ctx context.Context, load *tipLoad) {
	defer close(load.done)
	releasePushes := sync.OnceFunc(func() { close(load.indexDone) })
	defer releasePushes()
	ctx, cancel := context.WithTimeout(ctx, tipLoadTimeout)
	defer cancel()
	var secondRange []byte
	var secondRead sync.WaitGroup
	secondContext, cancelSecondRead := context.WithCancel(ctx)
	defer cancelSecondRead()
	kinds := keys.HintKinds
	if l.log.Runtime.IsStoreOverloaded() { // Most repositories have nothing else.
		kinds = []keys.HintKind{keys.TipHint}
	} else {
		secondRead.Go(func() {
			panicguard.RunPrefetch(func() { secondRange = l.readHint(secondContext, keys.TipHint, firstRangeBytes, maxHintBytes) })
		})
	}
	firstRange, isUsable := l.loadFirstRanges(ctx, kinds)
	header, err := tiphint.DecodeHeader(firstRange)
	hasWholeIndex := header.EntriesOffset > 0 && header.EntriesOffset <= firstRangeBytes
	if err != nil || len(firstRange) < firstRangeBytes || hasWholeIndex && !isUsable {
		return
	}
	if hasWholeIndex {
		defer time.AfterFunc(l.log.Runtime.ToDuration(maxEntriesWait), releasePushes).Stop()
		defer time.AfterFunc(l.log.Runtime.ToDuration(maxEntriesDelay), func() {
			l.objects.GetLink().ReportCongestion()
			cancelSecondRead()
		}).Stop()
	}
	if secondRead.Wait(); len(secondRange) > 0 {
		panicguard.RunPrefetch(func() {
			if l.cacheHint(ctx, slices.Concat(firstRange, secondRange)) {
				load.entriesCachedAt = time.Now()
			}
		})
	}
}

// loadFirstRanges caches the hints of kinds. Of the tip hint it reads only the first range, which it returns.
func (l *TipLoader) loadFirstRanges(ctx context.Context, kinds []keys.HintKind) (firstRange []byte, isUsable bool) {
	var loads sync.WaitGroup
	for _, kind := range kinds {
		load := func() { l.cacheHint(ctx, l.readHint(ctx, kind, 0, maxHintBytes)) }
		if kind == keys.TipHint {
			load = func() {
				firstRange = l.readHint(ctx, kind, 0, firstRangeBytes)
				isUsable = l.cacheHint(ctx, firstRange)
			}
		}
		loads.Go(func() { panicguard.RunPrefetch(load) })
	}
	loads.Wait()
	return firstRange, isUsable
}

func (l *TipLoader) readHint(ctx context.Context, kind keys.HintKind, offset, length int64) []byte {
	startedAt := time.Now()
	ctx = objstore.WithRetryCondition(ctx, func(error) bool { return time.Since(startedAt) < tipRetryPeriod })
	hint, _ := l.objects.GetStore().Get(ctx, keys.GetHintKey(l.name, kind), objstore.Range{Offset: offset, Length: length})
	return hint
}

// cacheHint takes a hint or its start, and reports whether that has blocks of the packs that the state names, all intact.
func (l *TipLoader) cacheHint(ctx context.Context, hint []byte) (isUsable bool) {
	header, err := tiphint.DecodeHeader(hint)
	if err != nil {
		return false
	}
	cursor := l.log.NewCursor() // The first checkpoint may precede the packs of the hint.
	err = cursor.AdvanceUntil(ctx, func(state *repostate.State) bool { return state.Slot >= header.Slot })
	if err != nil || !l.IsTipHintUsable(cursor.State, header) {
		return false
	}
	for _, kind := range keys.HintKinds { // A merge of the layers moves packs from one hint to another.
		for _, tip := range l.FindTipBlocks(cursor.State, kind) {
			extents := header.ListExtents(tip.GetPackKey(), hint)
			if !tip.CacheExtents(ctx, extents) {
				return false
			}
			isUsable = isUsable || len(extents) > 0
		}
	}
	return isUsable
}

// AwaitTip returns when reads of state would no longer repeat those of StartTipLoad.
func (l *TipLoader) AwaitTip(ctx context.Context, state *repostate.State) {
	if load := l.load.Load(); load != nil {
		l.awaitPhase(ctx, state, load.done)
	}
}

// AwaitTipIndex is AwaitTip for a push, which reads its own bases if the entries of the hint are late.
func (l *TipLoader) AwaitTipIndex(ctx context.Context, state *repostate.State) {
	if load := l.load.Load(); load != nil {
		l.awaitPhase(ctx, state, load.indexDone)
	}
}

func (l *TipLoader) awaitPhase(ctx context.Context, state *repostate.State, done <-chan struct{}) {
	if isClosed(done) || l.FindTipBlocks(state, keys.TipHint) == nil {
		return
	}
	defer trace.StartWait(ctx, trace.PhaseRead)()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// readAheadForPush omits the entries of head's tree if the link is congested, or if the hint is supplying most of them.
func (l *TipLoader) readAheadForPush(ctx context.Context, objects *odb.View, head object.ID) (omitsEntries bool) {
	load := l.load.Load()
	if load != nil && (!isClosed(load.done) || time.Since(load.entriesCachedAt) < coldStartPeriod) || l.objects.GetLink().IsCongested() {
		objects.ReadAheadIndex(ctx, head)
		return true
	}
	objects.ReadAheadTree(ctx, head)
	return false
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
