package repository

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ValidationReader reads the objects of one state. It tries the last uploads to the
// pushed ref first: they hold most of what a push refers to, and one request
// reads each, while a merged pack costs its index. See journal/sustained.md.
type ValidationReader struct {
	repo  *Repository
	state *repostate.State
	// GetLive opens the live packs on its first call, which costs time per pack.
	GetLive func() *odb.Snapshot
	// getBase opens the snapshot in which lookups reach the first pack.
	getBase func() *odb.Snapshot
	// recent is nil if there is no such pack, or once one is found unreadable.
	recent *recentPacks
	// head is the default branch's commit if the push is expected to build on it, and otherwise the zero ID.
	head object.ID
	// hasRecentUploads means that the push probably builds on one of them.
	hasRecentUploads bool
	// isRecent holds the IDs that Lookup found in recent.
	isRecent map[object.ID]bool
}

// NewValidationReader returns a reader of state for a push that starts with update. It sends no request.
func (r *Repository) NewValidationReader(state *repostate.State, update repostate.RefUpdate) *ValidationReader {
	getLive := sync.OnceValue(func() *odb.Snapshot { return r.OpenObjects(state) })
	reader := &ValidationReader{repo: r, state: state, GetLive: getLive, getBase: getLive, recent: r.openRecentPacks(state, update.Name), isRecent: map[object.ID]bool{}}
	if recent := reader.recent; recent != nil && recent.hasBase {
		reader.getBase = func() *odb.Snapshot { return recent.Snapshot }
	}
	reader.hasRecentUploads = reader.recent != nil && len(reader.recent.uploads) > 0
	// A new branch usually starts from the default branch, while another may be much older.
	if update.Old.IsZero() || update.Name == state.Head {
		reader.head = state.GetHeadID()
	}
	return reader
}

// Close frees the uploads that r has read if the repository is busy. They would fill the cache long before they become idle.
func (r *ValidationReader) Close() {
	if r.recent != nil && r.repo.Log.CountRecentPushes() >= minBusyPushCount {
		r.repo.DiscardCachedPacks(r.recent.uploads)
	}
}

// ReadAhead starts to load the first pack for a push that builds on the stored commits. Any goroutine may call it.
func (r *ValidationReader) ReadAhead(ctx context.Context, commits []object.ID) {
	r.repo.AwaitTip(ctx, r.state)
	switch {
	case r.head.IsZero() && r.hasRecentUploads: // The rows and the graph would be 4 MB for each instance.
		r.getBase().ReadAheadTree(ctx, object.ID{})
	case r.head.IsZero() || slices.ContainsFunc(commits, func(id object.ID) bool { return id != r.head }):
		r.getBase().ReadAhead(ctx, r.head)
	default:
		r.getBase().ReadAheadTree(ctx, r.head)
	}
}

// GetNearest returns the packs that r searches first.
func (r *ValidationReader) GetNearest() *odb.Snapshot {
	if r.recent != nil {
		return r.recent.Snapshot
	}
	return r.GetLive()
}

// Lookup returns one Info for each of ids.
func (r *ValidationReader) Lookup(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	if r.recent == nil {
		return r.GetLive().Lookup(ctx, ids)
	}
	infos, err := r.recent.Lookup(ctx, ids)
	if r.discardUnreadablePacks(err) {
		return r.Lookup(ctx, ids)
	} else if err != nil {
		return nil, err
	}
	var otherIDs []object.ID
	for index, id := range ids {
		if infos[index].IsAbsent() {
			otherIDs = append(otherIDs, id)
		} else {
			r.isRecent[id] = true
		}
	}
	if len(otherIDs) == 0 {
		return infos, nil
	}
	otherInfos, err := r.GetLive().Lookup(ctx, otherIDs)
	if err != nil {
		return nil, err
	}
	for index := range infos {
		if infos[index].IsAbsent() {
			infos[index], otherInfos = otherInfos[0], otherInfos[1:]
		}
	}
	return infos, nil
}

// Prefetch loads the entries of ids in parallel.
func (r *ValidationReader) Prefetch(ctx context.Context, ids []object.ID) error {
	if r.recent != nil {
		if err := r.recent.Prefetch(ctx, ids); err != nil && !r.discardUnreadablePacks(err) {
			return err
		}
	}
	otherIDs := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return r.isRecent[id] })
	if len(otherIDs) == 0 {
		return nil
	}
	return r.GetLive().Prefetch(ctx, otherIDs)
}

// ReadObject returns the content of id, which callers must not modify.
func (r *ValidationReader) ReadObject(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	if r.isRecent[id] {
		if objectType, content, err := r.recent.ReadObject(ctx, id); !r.discardUnreadablePacks(err) {
			return objectType, content, err
		}
	}
	return r.GetLive().ReadObject(ctx, id)
}

// discardUnreadablePacks reports whether err means that a recent pack is deleted or damaged, and then stops their use.
func (r *ValidationReader) discardUnreadablePacks(err error) bool {
	if !errors.Is(err, odb.ErrPackMissing) && !errors.Is(err, odb.ErrDamaged) {
		return false
	}
	r.recent, r.isRecent = nil, nil
	r.repo.knownBase.Store(nil)
	return true
}
