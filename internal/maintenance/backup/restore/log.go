package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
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

// restoreLog writes the files, slots, sweep markers and checkpoints of one name. The latest
// checkpoint is last, and so shows that nothing is missing. A lost blob does not stop the other writes.
func (w *worker) restoreLog(ctx context.Context, entry archive.Entry) error {
	if entry.Slot == 0 {
		return nil
	}
	if _, err := w.target.Get(ctx, keys.GetLatestKey(entry.Name), objstore.Range{Length: 1}); !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	directory := w.backup.OpenRepository(entry.Name)
	manifest, state, err := directory.LoadRepository(ctx, entry)
	if err != nil {
		return err
	}
	restoreFile := func(ctx context.Context, file archive.File) (loss, _ error) {
		err := w.restoreFile(ctx, directory, file)
		if transfer.IsLost(err) {
			return err, nil
		}
		return nil, err
	}
	losses, err := parallel.Map(ctx, transfer.NewRequestPool(), manifest.Files, restoreFile)
	if err != nil {
		return err
	}
	if err := w.writeSlots(ctx, entry.Name, &manifest.Log); err != nil {
		return err
	}
	for _, key := range listSweepMarkers(entry.Name, state) {
		if err := w.target.Put(ctx, key, objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	if loss := cmp.Or(losses...); loss != nil {
		return loss
	}
	return w.writeCheckpoints(ctx, entry.Name, state)
}

func (w *worker) restoreFile(ctx context.Context, directory archive.Directory, file archive.File) error {
	if file.Blob.IsZero() {
		return nil
	}
	return w.CopyObject(ctx, w.backup.Store, directory.GetObject(file.Blob), func(content *io.SectionReader) error {
		return w.target.Put(ctx, file.Key, content)
	})
}

// writeSlots never overwrites a slot, so a worker that was paused cannot change a log that is in use by now.
func (w *worker) writeSlots(ctx context.Context, name reponame.Name, log *archive.Log) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(slotWriteConcurrency)
	slot := uint64(0)
	for data, err := range log.ReadSlots(ctx, w.backup.OpenRepository(name)) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		slot++
		key := keys.GetSlotKey(name, slot)
		group.Go(func() error { return createIfAbsent(ctx, w.target, key, data) })
	}
	return group.Wait()
}

func (w *worker) writeCheckpoints(ctx context.Context, name reponame.Name, state *repostate.State) error {
	checkpoint := state.NewCheckpoint(0)
	if state.Refs.Len() > maxInlineRefCount {
		table := objstore.NewBody(checkpoint.DetachRefs())
		if err := w.target.Put(ctx, keys.GetRefTableKey(name, state.Slot), table); err != nil {
			return err
		}
	}
	body := objstore.NewBody(checkpoint.Encode())
	if err := w.target.Put(ctx, keys.Checkpoint{Slot: state.Slot}.GetKey(name), body); err != nil {
		return err
	}
	return w.target.Put(ctx, keys.GetLatestKey(name), body)
}

// listSweepMarkers returns the keys of the empty objects that lead a sweep to the work that state may leave.
// They replace the source's due markers and announcements, which a snapshot omits.
func listSweepMarkers(name reponame.Name, state *repostate.State) (markerKeys []string) {
	if mayNeedCollection(state) {
		var nonce [8]byte
		_, _ = rand.Read(nonce[:]) // It never fails.
		markerKeys = append(markerKeys, keys.GetDueKey(time.Now(), name, nonce))
	}
	// A snapshot may have a pin without its fork. Collection checks the pins that follow the base
	// of an announcement. The window of this one is slot 1, so no instance reads or decides it.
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
