package maintenance

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// updateTipHint makes the tip hint agree with the cached state. Deleting a hint is always safe.
func (m *Maintainer) updateTipHint(ctx context.Context, repo *repository.Repository) error {
	key := keys.GetHintKey(repo.Name, keys.TipHint)
	stored, err := repo.Log.ReadDerivedObject(ctx, key, objstore.Range{Length: tiphint.HeaderSize})
	if errors.Is(err, repostate.ErrDamaged) {
		err = m.options.Store.Delete(ctx, key)
	}
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("read tip hint: %w", err)
	}
	state := repo.Log.NewCursor().State
	header, err := tiphint.DecodeHeader(stored)
	exists := err == nil
	if exists && repo.MatchTipHint(state, header) != nil {
		return nil
	}
	if tip := repo.FindTipBlocks(state); tip != nil {
		return m.writeTipHint(ctx, repo, tiphint.Header{Repository: repo.Name, Slot: state.Slot, PackKey: tip.GetPackKey()}, tip)
	}
	if exists {
		return m.options.Store.Delete(ctx, key)
	}
	return nil
}

// writeTipHint may store the hint after a purge has ended, so it then reads the log and deletes
// an outdated hint. After a crash between those steps, the due marker leads a sweep to it.
func (m *Maintainer) writeTipHint(ctx context.Context, repo *repository.Repository, header tiphint.Header, tip *odb.TipBlocks) error {
	extents, err := tip.ReadExtents(ctx)
	if errors.Is(err, odb.ErrPackMissing) {
		return nil // Whoever deleted the pack updates the hint.
	} else if err != nil {
		return err
	}
	hint, err := tiphint.Encode(header, extents)
	if err != nil {
		return err
	}
	markerKey, err := m.putGuardMarker(ctx, repo)
	if err != nil {
		return err
	}
	key := keys.GetHintKey(repo.Name, keys.TipHint)
	if err := m.options.Store.Put(ctx, key, objstore.NewBody(hint)); err != nil {
		return fmt.Errorf("store tip hint: %w", err)
	}
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err == nil && repo.MatchTipHint(state, header) == nil {
		err = m.options.Store.Delete(ctx, key)
	}
	if err != nil {
		return err
	}
	return m.options.Store.Delete(ctx, markerKey)
}
