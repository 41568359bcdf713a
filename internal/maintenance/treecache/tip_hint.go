package treecache

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

// UpdateTipHint makes the hints agree with the cached state. Deleting a hint is always safe.
func (r *Refresher) UpdateTipHint(ctx context.Context, repo *repository.Repository) error {
	ctx = trace.WithCause(ctx, trace.CauseHint)
	state := repo.Log.NewCursor().State
	mayHaveHadLayers := job.SumObjectCounts(state.Packs) >= minTreeCacheObjectCount || state.ValidationFloor > 1
	for _, kind := range keys.HintKinds {
		if kind != keys.TipHint && !mayHaveHadLayers {
			continue
		}
		if err := r.repairHint(ctx, repo, kind); err != nil {
			return err
		}
	}
	return nil
}

// repairHint replaces the hint of kind unless its header agrees with the cached state.
func (r *Refresher) repairHint(ctx context.Context, repo *repository.Repository, kind keys.HintKind) error {
	key := keys.GetHintKey(repo.Name, kind)
	stored, err := repo.Log.Store.ReadDerivedObject(ctx, key, objstore.Range{Length: tiphint.HeaderSize})
	if errors.Is(err, repostate.ErrDamaged) {
		err = r.Store.Delete(ctx, key)
	}
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("read hint %s: %w", key, err)
	}
	state := repo.Log.NewCursor().State
	packKeys := repo.Tip.ListTipPackKeys(state, kind)
	header, err := tiphint.DecodeHeader(stored)
	if err == nil && repo.Tip.IsTipHintUsable(state, header) && header.HoldsExactly(packKeys) || len(stored)+len(packKeys) == 0 {
		return nil
	}
	return r.replaceHint(ctx, repo, state, kind)
}

// replaceHint may store the hint after a purge has ended, so it then reads the log and deletes
// an outdated hint. After a crash between those steps, the due marker leads a sweep to it.
func (r *Refresher) replaceHint(ctx context.Context, repo *repository.Repository, state *repostate.State, kind keys.HintKind) error {
	key, tips := keys.GetHintKey(repo.Name, kind), repo.Tip.FindTipBlocks(state, kind)
	if tips == nil {
		return r.Store.Delete(ctx, key)
	}
	header := tiphint.Header{Repository: repo.Name, Slot: state.Slot}
	hint, err := buildTipHint(ctx, &header, tips)
	if odb.NeedsOtherPack(err) {
		return nil // Whoever replaces the pack updates the hint.
	} else if err != nil {
		return err
	}
	return r.GuardWrites(ctx, repo, func() error {
		if err := job.PutUnlessOutdated(ctx, r.Store, repo, state.Slot, key, objstore.NewBody(hint)); err != nil {
			return job.IgnoreSuperseded(fmt.Errorf("store hint %s: %w", key, err))
		}
		fresh, err := repo.Log.ReadState(ctx, repolog.Fresh)
		if err == nil && (!repo.Tip.IsTipHintUsable(fresh, header) || repo.Tip.FindTipBlocks(fresh, kind) == nil) {
			return r.Store.Delete(ctx, key)
		}
		return err
	})
}

// buildTipHint also sets the ranges of header.
func buildTipHint(ctx context.Context, header *tiphint.Header, tips []*odb.TipBlocks) ([]byte, error) {
	var content []byte
	entriesByPack := make([][]blockcache.Extent, len(tips))
	for ordinal, tip := range tips {
		index, entries, err := tip.ReadExtents(ctx)
		if err != nil {
			return nil, err
		}
		content, entriesByPack[ordinal] = header.AddRanges(content, tip.GetPackKey(), index), entries
	}
	header.EntriesOffset = int64(tiphint.HeaderSize + len(content))
	for ordinal, tip := range tips {
		content = header.AddRanges(content, tip.GetPackKey(), entriesByPack[ordinal])
	}
	return tiphint.Encode(*header, content)
}

// observeHintChange starts to store each hint that the operation of result has changed.
// The upload of that operation leads a sweep to the repository, which replaces or deletes the hint.
func (r *Refresher) observeHintChange(name reponame.Name, result repolog.Result) {
	before, after := &result.Previous.HeadHistory, &result.State.HeadHistory
	isCreation := !result.Previous.Exists() && result.Pack != nil
	changesLayers := result.Record.Decisions[result.DecisionIndex].Operation.ReplaceLayers != nil
	extendsLayers := before.UpdateCount != after.UpdateCount && len(after.Layers) > 0 && setsHead(result)
	if !isCreation && !changesLayers && !extendsLayers {
		return
	}
	for _, kind := range keys.HintKinds {
		key := keys.GetHintKey(name, kind)
		r.pendingHints.Store(key, true)
		r.StartBackgroundJob(key, "storing a hint failed", name, 0, func(ctx context.Context) error {
			return r.followHint(trace.WithCause(ctx, trace.CauseHint), r.OpenRepository(name), result.Previous, kind)
		})
	}
}

// followHint stores the hint of kind for the cached state, while a change is pending. The stored one is that of previous.
func (r *Refresher) followHint(ctx context.Context, repo *repository.Repository, previous *repostate.State, kind keys.HintKind) error {
	for {
		if _, isPending := r.pendingHints.LoadAndDelete(keys.GetHintKey(repo.Name, kind)); !isPending {
			return nil
		}
		state := repo.Log.NewCursor().State
		if packKeys := repo.Tip.ListTipPackKeys(state, kind); packKeys == nil || slices.Equal(packKeys, repo.Tip.ListTipPackKeys(previous, kind)) {
			continue
		}
		hint, err := buildTipHint(ctx, &tiphint.Header{Repository: repo.Name, Slot: state.Slot}, repo.Tip.FindTipBlocks(state, kind))
		if odb.NeedsOtherPack(err) { // A restore omits the layers and the replaced uploads. Whoever replaces them updates the hint.
			continue
		} else if err != nil {
			return job.ClassifyReadError(ctx, repo, state, state.Packs, err)
		}
		if err := job.PutUnlessOutdated(ctx, r.Store, repo, state.Slot, keys.GetHintKey(repo.Name, kind), objstore.NewBody(hint)); err != nil {
			return err
		}
		previous = state
	}
}
