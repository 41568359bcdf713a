package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// objectReader reads the objects of one state. It tries the last uploads to the
// pushed ref first: they hold most of what a push refers to, and one request
// reads each, while a merged pack costs its index. See journal/sustained.md.
type objectReader struct {
	repo *repository.Repository
	// getLive opens the live packs on its first call, which costs time per pack.
	getLive func() *odb.Snapshot
	// getBase opens the snapshot in which lookups reach the first pack.
	getBase func() *odb.Snapshot
	// recent is nil if there is no such pack, or once one is found unreadable.
	recent *repository.RecentPacks
	// head is the default branch's commit if the push is expected to build on it, and otherwise the zero ID.
	head object.ID
	// isRecent holds the IDs that lookUp found in recent.
	isRecent map[object.ID]bool
}

func newObjectReader(repo *repository.Repository, state *repostate.State, refName string) *objectReader {
	getLive := sync.OnceValue(func() *odb.Snapshot { return repo.OpenObjects(state) })
	r := &objectReader{repo: repo, getLive: getLive, getBase: getLive, recent: repo.OpenRecentPacks(state, refName), isRecent: map[object.ID]bool{}}
	if recent := r.recent; recent != nil && recent.HasBase {
		r.getBase = func() *odb.Snapshot { return recent.Snapshot }
	}
	// A new branch usually starts from the default branch, while another may be much older.
	if _, exists := state.Refs.Get(refName); !exists || refName == state.Head {
		r.head = state.GetHeadID()
	}
	return r
}

// readAhead starts to load the first pack for a push that builds on the stored commits. Any goroutine may call it.
func (r *objectReader) readAhead(ctx context.Context, commits []object.ID) {
	if r.head.IsZero() || slices.ContainsFunc(commits, func(id object.ID) bool { return id != r.head }) {
		r.getBase().ReadAhead(ctx, r.head)
	} else {
		r.getBase().ReadAheadTree(ctx, r.head)
	}
}

// lookUp returns one Info for each of ids.
func (r *objectReader) lookUp(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	if r.recent == nil {
		return r.getLive().Lookup(ctx, ids)
	}
	infos, err := r.recent.Lookup(ctx, ids)
	if r.discardUnreadablePacks(err) {
		return r.lookUp(ctx, ids)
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
	otherInfos, err := r.getLive().Lookup(ctx, otherIDs)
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

func (r *objectReader) prefetch(ctx context.Context, ids []object.ID) error {
	if r.recent != nil {
		if err := r.recent.Prefetch(ctx, ids); err != nil && !r.discardUnreadablePacks(err) {
			return err
		}
	}
	otherIDs := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return r.isRecent[id] })
	if len(otherIDs) == 0 {
		return nil
	}
	return r.getLive().Prefetch(ctx, otherIDs)
}

func (r *objectReader) readObject(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	if r.isRecent[id] {
		if objectType, content, err := r.recent.ReadObject(ctx, id); !r.discardUnreadablePacks(err) {
			return objectType, content, err
		}
	}
	return r.getLive().ReadObject(ctx, id)
}

// discardUnreadablePacks reports whether err means that a recent pack is deleted or damaged, and then stops their use.
func (r *objectReader) discardUnreadablePacks(err error) bool {
	if !errors.Is(err, odb.ErrPackMissing) && !errors.Is(err, odb.ErrDamaged) {
		return false
	}
	r.recent, r.isRecent = nil, nil
	r.repo.DiscardReplacedBase()
	return true
}
