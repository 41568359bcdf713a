package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/odb"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repostate"
)

// objectReader reads the objects of one state. It tries the last uploads to the
// pushed ref first: they hold most of what a push refers to, and one request
// reads each, while a merged pack costs its index. See journal/sustained.md.
type objectReader struct {
	live *odb.Snapshot
	// recent is nil if there is no such upload, or once one is found unreadable.
	recent *odb.Snapshot
	// isRecent holds the IDs that lookUp found in recent.
	isRecent map[object.ID]bool
}

func newObjectReader(repo *repository.Repository, state *repostate.State, refName string) *objectReader {
	return &objectReader{live: repo.OpenObjects(state), recent: repo.OpenRecentUploads(state, refName), isRecent: map[object.ID]bool{}}
}

// lookUp returns one Info for each of ids.
func (r *objectReader) lookUp(ctx context.Context, ids []object.ID) ([]odb.Info, error) {
	if r.recent == nil {
		return r.live.Lookup(ctx, ids)
	}
	infos, err := r.recent.Lookup(ctx, ids)
	if r.discardUnreadableUploads(err) {
		return r.lookUp(ctx, ids)
	} else if err != nil {
		return nil, err
	}
	var otherIDs []object.ID
	for index, id := range ids {
		if isAbsent(infos[index]) {
			otherIDs = append(otherIDs, id)
		} else {
			r.isRecent[id] = true
		}
	}
	otherInfos, err := r.live.Lookup(ctx, otherIDs)
	if err != nil {
		return nil, err
	}
	for index := range infos {
		if isAbsent(infos[index]) {
			infos[index], otherInfos = otherInfos[0], otherInfos[1:]
		}
	}
	return infos, nil
}

// prefetch skips the objects of recent uploads, which lookUp has read whole.
func (r *objectReader) prefetch(ctx context.Context, ids []object.ID) error {
	return r.live.Prefetch(ctx, slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return r.isRecent[id] }))
}

func (r *objectReader) readObject(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	if r.isRecent[id] {
		if objectType, content, err := r.recent.ReadObject(ctx, id); !r.discardUnreadableUploads(err) {
			return objectType, content, err
		}
	}
	return r.live.ReadObject(ctx, id)
}

// discardUnreadableUploads reports whether err means that a recent upload is deleted or damaged, and then stops their use.
func (r *objectReader) discardUnreadableUploads(err error) bool {
	if !errors.Is(err, odb.ErrPackMissing) && !errors.Is(err, odb.ErrDamaged) {
		return false
	}
	r.recent, r.isRecent = nil, nil
	return true
}
