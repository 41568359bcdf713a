package snapshot

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/readahead"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// UpdateTipHint makes the tip hint agree with the cached state. Deleting a hint is always safe.
func (r *Refresher) UpdateTipHint(ctx context.Context, repo *repository.Repository) error {
	key := keys.GetHintKey(repo.Name, keys.TipHint)
	stored, err := repo.Log.Store.ReadDerivedObject(ctx, key, objstore.Range{Length: tiphint.HeaderSize})
	if errors.Is(err, repostate.ErrDamaged) {
		err = r.Store.Delete(ctx, key)
	}
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("read tip hint: %w", err)
	}
	state := repo.Log.NewCursor().State
	header, err := tiphint.DecodeHeader(stored)
	if err == nil && repo.IsTipHintCurrent(state, header) {
		return nil
	}
	if tip := repo.FindTipBlocks(state); tip != nil {
		return r.writeTipHint(ctx, repo, tiphint.Header{Repository: repo.Name, Slot: state.Slot}, tip)
	}
	if len(stored) > 0 {
		return r.Store.Delete(ctx, key)
	}
	return nil
}

// writeTipHint may store the hint after a purge has ended, so it then reads the log and deletes
// an outdated hint. After a crash between those steps, the due marker leads a sweep to it.
func (r *Refresher) writeTipHint(ctx context.Context, repo *repository.Repository, header tiphint.Header, tips []*odb.TipBlocks) error {
	hint, err := buildTipHint(ctx, &header, tips)
	if errors.Is(err, odb.ErrPackMissing) {
		return nil // Whoever deleted the pack updates the hint.
	} else if err != nil {
		return err
	}
	markerKey, err := r.PutGuardMarker(ctx, repo)
	if err != nil {
		return err
	}
	key := keys.GetHintKey(repo.Name, keys.TipHint)
	if err := r.Store.Put(ctx, key, objstore.NewBody(hint)); err != nil {
		return fmt.Errorf("store tip hint: %w", err)
	}
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err == nil && !repo.IsTipHintCurrent(state, header) {
		err = r.Store.Delete(ctx, key)
	}
	if err != nil {
		return err
	}
	return r.Store.Delete(ctx, markerKey)
}

// buildTipHint also sets the ranges of header.
func buildTipHint(ctx context.Context, header *tiphint.Header, tips []*odb.TipBlocks) ([]byte, error) {
	var content []byte
	for _, tip := range tips {
		extents, err := tip.ReadExtents(ctx)
		if err != nil {
			return nil, err
		}
		content = header.AddRanges(content, tip.GetPackKey(), extents)
	}
	return tiphint.Encode(*header, content)
}

// observeCreation copies the small pack of a push that has created a repository into the hint.
// That upload leads a sweep to the repository, which replaces or deletes the hint.
func (r *Refresher) observeCreation(name reponame.Name, result repolog.Result) {
	if result.Previous.Exists() || result.Pack == nil || result.Pack.Size > readahead.MaxSmallPackBytes || !result.Verdict.IsAccepted() {
		return
	}
	key := keys.GetHintKey(name, keys.TipHint)
	r.StartBackgroundJob(key, "storing the tip hint failed", name, 0, func(ctx context.Context) error {
		repo, header := r.OpenRepository(name), tiphint.Header{Repository: name, Slot: result.Slot}
		hint, err := buildTipHint(ctx, &header, repo.FindTipBlocks(result.State))
		if err != nil {
			return job.ClassifyReadError(ctx, repo, result.State, result.State.Packs, err)
		}
		return r.PutUnlessOutdated(ctx, repo, result.Slot, key, objstore.NewBody(hint))
	})
}
