package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// slotWriteConcurrency lets one log of a million slots use a whole worker.
	slotWriteConcurrency = transfer.DefaultConcurrency
	// maxInlineRefCount is the count above which a checkpoint's refs are a table of their own.
	maxInlineRefCount = 16384
)

// restoreLog writes the files, links, slots, sweep markers and checkpoints of one name. A lost blob does not stop the other
// writes, and lostKeys names the files among those blobs. Only without a loss does the last write mark the name as done.
func (w *worker) restoreLog(ctx context.Context, entry archive.Entry) (lostKeys []string, _ error) {
	if entry.Slot == 0 {
		return nil, nil
	}
	if isDone, err := w.hasKey(ctx, keys.GetLatestKey(entry.Name)); isDone || err != nil {
		return nil, err
	}
	repo := archive.Repository{Entry: entry, Directory: w.backup.OpenRepository(entry.Name)}
	var err, stateLoss error
	if repo.Manifest, err = repo.Directory.ReadManifest(ctx, entry); err != nil {
		return nil, err
	}
	if repo.State, stateLoss = repo.Manifest.LoadState(ctx, repo.Directory); stateLoss != nil && !transfer.IsLost(stateLoss) {
		return nil, stateLoss
	}
	if stateLoss == nil && isLegacyLog(repo.State) {
		if isDone, err := w.hasKey(ctx, keys.GetRestoredLogKey(entry.Name)); isDone || err != nil {
			return nil, err
		}
	}
	lostKeys, loss := repo.Manifest.VisitBlobs(ctx, func(ctx context.Context, file archive.File) error {
		return w.CopyObject(ctx, w.backup.Store, repo.Directory.GetObject(file.Blob), func(content *io.SectionReader) error {
			return w.target.Put(ctx, file.Key, content)
		})
	})
	if loss != nil && !transfer.IsLost(loss) {
		return nil, loss
	} else if stateLoss != nil { // Its forks may still use the files.
		return lostKeys, stateLoss
	}
	state := repo.State
	writeLog := func(ctx context.Context, repo archive.Repository) error {
		err := w.writeLog(ctx, repo)
		if transfer.IsLost(err) { // The lost slots may be those that list the sealed packs.
			state = state.DissolveCohorts()
		}
		return err
	}
	for _, step := range []func(context.Context, archive.Repository) error{
		w.writeLinks, writeLog, w.writeSweepMarkers, w.locator.CheckCompleteness,
	} {
		if err := step(ctx, repo); transfer.IsLost(err) {
			loss = cmp.Or(loss, err)
		} else if err != nil {
			return nil, err
		}
	}
	return lostKeys, cmp.Or(w.writeCheckpoints(ctx, entry.Name, state, loss == nil), loss)
}

func (w *worker) hasKey(ctx context.Context, key string) (bool, error) {
	_, err := w.target.Get(ctx, key, objstore.Range{Length: 1})
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// isLegacyLog reports whether the last slot of state has format version 1 or 2, in which this release writes no checkpoint.
func isLegacyLog(state *repostate.State) bool { return state.Hash.IsZero() }

// writeLog writes the slots. Around a lost bundle it writes those before and after, which with the checkpoint keep the current state.
func (w *worker) writeLog(ctx context.Context, repo archive.Repository) error {
	log := &repo.Manifest.Log
	loss := w.writeSlots(ctx, repo.Entry.Name, 1, log.ReadSlots(ctx, repo.Directory))
	if !transfer.IsLost(loss) {
		return loss
	}
	slots, nextSlot := log.Tail, repo.Entry.Slot+1
	for _, bundle := range slices.Backward(log.Bundles) {
		nextSlot -= uint64(len(slots))
		err := w.writeSlots(ctx, repo.Entry.Name, nextSlot, (&archive.Log{Tail: slots}).ReadSlots(ctx, repo.Directory))
		if err == nil {
			slots, err = repo.Directory.ReadBundle(ctx, bundle)
		}
		if err != nil {
			return err
		}
	}
	return loss
}

func (w *worker) writeSweepMarkers(ctx context.Context, repo archive.Repository) error {
	for _, key := range listSweepMarkers(repo.Entry.Name, repo.State) {
		if err := w.target.Put(ctx, key, objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	return nil
}

// writeSlots never overwrites a slot, so a worker that was paused cannot change a log that is in use by now.
func (w *worker) writeSlots(ctx context.Context, name reponame.Name, firstSlot uint64, slots iter.Seq2[[]byte, error]) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(slotWriteConcurrency)
	slot := firstSlot - 1
	for data, err := range slots {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		slot++
		key := keys.GetSlotKey(name, slot)
		if slot > 1 || !w.hasRepeatedShard.Load() {
			group.Go(func() error { return w.createSlot(ctx, key, data) })
		} else if err := w.createSlot(ctx, key, data); err != nil { // A log that a command has created must get no later slot.
			return err
		}
	}
	return group.Wait()
}

// writeCheckpoints ends with the key that marks name as done, if isWhole. That is the latest checkpoint,
// except that a whole log of version 1 or 2 gets none, so that the release that wrote it can serve it.
func (w *worker) writeCheckpoints(ctx context.Context, name reponame.Name, state *repostate.State, isWhole bool) error {
	if isWhole && isLegacyLog(state) {
		return createRecord(ctx, w.target, keys.GetRestoredLogKey(name), state.Slot)
	}
	for _, cohort := range state.ListCohorts() {
		if err := cohortlist.StoreCopy(ctx, w.target, cohort, ctx.Err); err != nil {
			return err
		}
	}
	checkpoint := state.CollapseCohorts().NewCheckpoint(0)
	if state.Refs.Len() > maxInlineRefCount {
		table := objstore.NewBody(checkpoint.DetachRefs())
		if err := w.target.Put(ctx, keys.GetRefTableKey(name, state.Slot), table); err != nil {
			return err
		}
	}
	body := objstore.NewBody(checkpoint.EncodeForBackup())
	if err := w.target.Put(ctx, keys.Checkpoint{Slot: state.Slot}.GetKey(name), body); err != nil || !isWhole {
		return err
	}
	return w.target.Put(ctx, keys.GetLatestKey(name), body)
}

// listSweepMarkers returns the keys of the empty objects that lead a sweep to the work that state may leave.
// They replace the source's due markers and uploads, which a snapshot omits.
func listSweepMarkers(name reponame.Name, state *repostate.State) (markerKeys []string) {
	if mayNeedCollection(state) {
		var nonce [8]byte
		_, _ = rand.Read(nonce[:]) // It never fails.
		markerKeys = append(markerKeys, keys.GetDueKey(time.Now(), name, nonce))
	}
	// A snapshot may have a pin without its fork. Collection checks the pins that follow the base
	// of an upload. The window of this one is slot 1, so no instance reads or decides it.
	if slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder != "" }) {
		markerKeys = append(markerKeys, keys.Upload{Expiry: 1, Hash: sha256.Sum256(nil)}.GetKey(name))
	}
	return markerKeys
}

// mayNeedCollection is false for a settled repository without an expiry rule, which must stay free of cost.
func mayNeedCollection(state *repostate.State) bool {
	isUnsettled := func(pack *repostate.Pack) bool {
		return !odb.IsOptimized(pack) && (!state.IsInherited(pack) || state.RenamedFrom != "")
	}
	return state.Status == repostate.Frozen || state.HasCondemnedPacks() || state.LastDiscardSlot > state.PrunedThroughSlot ||
		slices.ContainsFunc(state.Packs, isUnsettled) || slices.ContainsFunc(state.Sources, state.CanReleaseSource) || state.HasExpiringRefs() ||
		slices.ContainsFunc(state.Pins, func(pin repostate.Pin) bool { return pin.Holder == "" })
}
