package repository

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ValidationReader reads the objects of one state. It searches first the packs that hold most of what a
// push refers to: those of the pushed ref, and those of the default branch. See journal/sustained.md.
type ValidationReader struct {
	*odb.View
	// GetLive opens the live packs in their usual order, which suits a walk of history.
	GetLive func() *odb.View
	repo    *Repository
	state   *repostate.State
	// uploads holds the small packs of the last pushes to the ref.
	uploads []*repostate.Pack
	// missesIndex means that the repository is busy, and that the last push to the ref is read from merged packs.
	missesIndex bool
	// head is the default branch's commit if the push is expected to build on it, and otherwise the zero ID.
	head object.ID
	// isHeadUnread makes the next Prefetch load head too.
	isHeadUnread atomic.Bool
}

// NewValidationReader returns a reader of state for a push that starts with update. It sends no request.
func (r *Repository) NewValidationReader(state *repostate.State, update repostate.RefUpdate) *ValidationReader {
	reader := &ValidationReader{repo: r, state: state, GetLive: sync.OnceValue(func() *odb.View { return r.OpenObjects(state) })}
	var merged []*repostate.Pack
	if update.Name != state.Head || len(state.HeadHistory.Layers) == 0 {
		reader.uploads, merged = r.listRefPacks(state, update)
	}
	reader.View = r.openPreferring(state, slices.Concat(reader.uploads, r.listHeadPacks(state), merged))
	packs := reader.GetReader()
	reader.missesIndex = len(merged) > 0 && packs.Packs.HasIndex()
	packs.Locator.InterchangeableCount = packs.Packs.CountInterchangeablePacks()
	// A new branch usually starts from the default branch, while another may be much older.
	if update.Old.IsZero() || update.Name == state.Head {
		reader.head = state.GetHeadID()
	}
	return reader
}

// Close frees the uploads that r has read if the repository is busy. They would fill the cache long before they become idle.
func (r *ValidationReader) Close() {
	if r.missesIndex {
		r.repo.Log.RecentPushes.ReportMiss(r.state)
	}
	if len(r.uploads) > 0 && r.repo.Log.RecentPushes.CountPushes() >= minBusyPushCount {
		r.repo.DiscardCachedPacks(r.uploads)
	}
}

// ReadAheadBases starts to load what a push needs that builds on the stored commits. Any goroutine may call it.
func (r *ValidationReader) ReadAheadBases(ctx context.Context, commits []object.ID) {
	r.repo.Tip.AwaitTipIndex(ctx, r.state)
	// The rows and the graph of the history would be 4 MB for each instance.
	needsHistory := len(r.uploads) == 0 && !r.GetReader().Packs.HasLayers() &&
		(r.head.IsZero() || slices.ContainsFunc(commits, func(id object.ID) bool { return id != r.head }))
	if needsHistory {
		r.repo.Tip.AwaitTip(ctx, r.state)
		r.ReadAhead(ctx, r.head)
	} else if r.repo.Tip.readAheadForPush(ctx, r.View, r.head) && len(commits) == 1 && commits[0] == r.head {
		r.isHeadUnread.Store(true)
	}
}

// Prefetch is odb.View.Prefetch. After a ReadAheadBases that read no entries, it adds the parent that the upload's change list needs.
func (r *ValidationReader) Prefetch(ctx context.Context, ids []object.ID) error {
	if r.isHeadUnread.Swap(false) {
		ids = append(slices.Clip(ids), r.head)
	}
	return r.View.Prefetch(ctx, ids)
}
