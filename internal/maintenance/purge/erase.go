package purge

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const maxConcurrentErasures = 32

// ErrNotErasable reports a log that a repository still needs.
var ErrNotErasable = errors.New("the log is not erased, because its repository exists, can be restored, or shares packs with a fork or a new name")

// ErrHasDescendants accompanies ErrNotErasable if forks need the log.
var ErrHasDescendants = errors.New("it leads to the forks")

// EraseLog removes the actors, ref names, push options and object IDs from the log of a purged repository.
// It deletes no slot, so no paused instance can create one again. It can be repeated after a crash.
func (p *Purger) EraseLog(ctx context.Context, name reponame.Name) error {
	_, err := job.RetrySuperseded(func() (struct{}, error) { return struct{}{}, p.tryEraseLog(ctx, name) })
	return err
}

func (p *Purger) tryEraseLog(ctx context.Context, name reponame.Name) error {
	repo, err := lineage.SyncRepository(ctx, p.Environment, name)
	if err != nil {
		return err
	}
	linkedHolders, err := p.listLinkedHolders(ctx, name)
	if err != nil {
		return err
	} else if !repo.State.IsErasable() || len(linkedHolders) > 0 {
		return p.explainUnerasableLog(ctx, repo, linkedHolders)
	}
	return p.eraseSlots(ctx, repo)
}

// explainUnerasableLog returns ErrNotErasable, which names the forks unless the repository itself exists under some name.
func (p *Purger) explainUnerasableLog(ctx context.Context, repo lineage.SyncedRepository, linkedHolders []reponame.Name) error {
	if repo.State.Exists() {
		return fmt.Errorf("%w: %w", ErrNotErasable, ErrNameInUse)
	}
	if current, err := lineage.LocateLastRepository(ctx, p.Environment, repo.Name); err != nil || current.Repository != nil {
		return cmp.Or(err, ErrNotErasable)
	}
	descendants, err := lineage.ListDescendants(ctx, p.Environment, repo)
	if descendants = append(descendants, linkedHolders...); err != nil || len(descendants) == 0 {
		return cmp.Or(err, ErrNotErasable)
	}
	return fmt.Errorf("%w: %w %v, and stays until their owners delete and purge them", ErrNotErasable, ErrHasDescendants, descendants)
}

// eraseSlots erases the log through the slot of repo.State, which must have no repository, pin, source or linked holder.
func (p *Purger) eraseSlots(ctx context.Context, repo lineage.SyncedRepository) error {
	name := repo.Name
	nonce := repo.Log.Runtime.DrawNonce()
	last := repo.State.NewErasure(repostate.Stamp{Time: repostate.NewTimestamp(p.Clock.ReadTime()), WriterID: binary.BigEndian.Uint64(nonce[:])})
	if isReplaced, err := logguard.ReadBackSlot(ctx, p.Store, name, repo.State.Slot, repo.State.Stamp); err != nil {
		return err
	} else if isReplaced {
		return fmt.Errorf("the erasure was %w in slot %d; run it again", job.ErrSuperseded, repo.State.Slot)
	}
	// This is the commit point. Every later state follows from this slot alone.
	if isStored, err := logguard.CreateFinalSlot(ctx, p.Store, name, last, last.Seal()); err != nil {
		return err
	} else if !isStored {
		return fmt.Errorf("the erasure was %w in slot %d; run it again", job.ErrSuperseded, last.Slot)
	}
	// The receipts keep sweeps from posting a webhook for each replaced slot.
	// The purge marker leads one to the checkpoints that the network has delayed.
	err := errors.Join(p.PutPurgeMarker(ctx, name), p.Store.Put(ctx, keys.FleetReceipts.GetKey(name, 1, repo.State.Slot), objstore.NewBody(nil)),
		p.Store.Put(ctx, keys.NamespaceReceipts.GetKey(name, 1, repo.State.Slot), objstore.NewBody(nil)),
		job.PutHeadMarker(ctx, p.Store, name, last.GetPosition()), p.PutDueMarker(ctx, repo.Repository, p.Clock.ReadTime()),
		repo.Log.SettleAfterReset(ctx, last))
	if err != nil {
		return err
	}
	if err := p.replaceSlots(ctx, repo); err != nil {
		return err
	}
	return p.deleteCopiesOfSlots(ctx, name, repo.State.Slot)
}

func (p *Purger) replaceSlots(ctx context.Context, repo lineage.SyncedRepository) error {
	writes, writeContext := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentErasures)
	for slot := repo.State.Slot; slot > 0 && writeContext.Err() == nil; slot-- {
		writes.Go(func() error { return p.replaceSlot(writeContext, repo, slot) })
	}
	return errors.Join(writes.Wait(), ctx.Err())
}

// replaceSlot also replaces a lost, damaged or unreadable slot.
func (p *Purger) replaceSlot(ctx context.Context, repo lineage.SyncedRepository, slot uint64) error {
	frame, err := objstore.CorruptionCheck{Store: p.Store}.Get(ctx, keys.GetSlotKey(repo.Name, slot), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrCorrupt) {
		return err
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err != nil {
		record = &repostate.SlotRecord{Slot: slot}
	} else if record.IsErasure() {
		return nil
	}
	return p.Store.Put(ctx, keys.GetSlotKey(repo.Name, slot), objstore.NewBody(repo.State.EraseRecord(record).Encode()))
}

// deleteCopiesOfSlots deletes the checkpoints, member lists, manifests, derived keys and purge records that may repeat the slots through lastSlot.
func (p *Purger) deleteCopiesOfSlots(ctx context.Context, name reponame.Name, lastSlot uint64) error {
	prefixes := []string{keys.GetCheckpointsPrefix(name), keys.GetPrefix(keys.DerivedRoot, name), keys.GetPrefix(keys.PurgesRoot, name), keys.GetPrefix(keys.CohortsRoot, name)}
	for shard := range keys.UploadShardCount {
		prefixes = append(prefixes, keys.GetUploadsPrefix(name, shard))
	}
	var listedKeys []string
	for _, prefix := range prefixes {
		for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(p.Store), objstore.ListQuery{Prefix: prefix}) {
			if err != nil {
				return err
			}
			if parseKnownSlot(info.Key) <= lastSlot {
				listedKeys = append(listedKeys, info.Key)
			}
		}
	}
	// A derived key has no slot. It belongs to no later repository if the name had none after the listing.
	if current, err := lineage.SyncRepository(ctx, p.Environment, name); err != nil {
		return err
	} else if current.State.CreatedSlot > lastSlot+1 && current.State.CreatedSlot != current.State.LastReset.LastErasureSlot {
		return fmt.Errorf("%w during the erasure", ErrRepositoryChanged)
	}
	for batch := range slices.Chunk(append(listedKeys, keys.GetLatestKey(name)), objstore.MaxPageKeys) {
		if err := p.Store.Delete(ctx, batch...); err != nil {
			return err
		}
	}
	return inventory.MarkRecordsChanged(ctx, p.Environment, name)
}

// parseKnownSlot returns the newest slot that the writer of key knew, or 0 if key does not name it.
func parseKnownSlot(key string) uint64 {
	if upload, ok := keys.ParseUploadKey(key); ok {
		return upload.Base
	} else if checkpoint, ok := keys.ParseCheckpointKey(key); ok {
		return checkpoint.Slot
	} else if slot, ok := keys.ParseRefTableKey(key); ok {
		return slot
	} else if slot, ok := keys.ParseCohortKey(key); ok {
		return slot
	}
	return 0
}
