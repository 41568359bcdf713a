package restore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A snapshot has a damaged log in an earlier state, or not at all. A fork of it then lacks its pin,
// and has files under that name whose keys are from slots that the restored log has not reached.

// fenceActor is the Operation.Actor of the slots that a restore appends.
const fenceActor = "backup"

// writeLinks stores a link in place of each pin that repo needs and the snapshot lacks.
func (w *worker) writeLinks(ctx context.Context, repo archive.Repository) error {
	for _, source := range repo.State.Sources {
		if !repo.State.NeedsSource(source) {
			continue
		}
		originState := new(repostate.State)
		if origin, err := w.locator.LoadAncestor(ctx, source.Name); err == nil {
			originState = origin.State
		} else if !transfer.IsLost(err) {
			return err
		}
		for _, link := range (repository.Links{}).ListMissing(originState, repo.Entry.Name, repo.State, source) {
			if err := w.target.Put(ctx, link.GetKey(), objstore.NewBody(nil)); err != nil {
				return err
			}
		}
	}
	return nil
}

// fenceLinkedOwners extends each outdated log past the linked keys under its name.
// Otherwise it would decide those uploads again, and collection would take them for signs of a copy.
func (w *worker) fenceLinkedOwners(ctx context.Context, snapshot archive.Snapshot) error {
	links, err := repository.ListLinks(ctx, objstore.ConfirmListings(w.target))
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, w.Repositories, slices.Collect(maps.Keys(links)), func(ctx context.Context, name reponame.Name) error {
		owner, err := w.locator.LoadRepository(ctx, name)
		if err = w.backup.ExplainLoss(ctx, snapshot.Number, err); errors.Is(err, objstore.ErrCorrupt) {
			return nil // A repetition may still restore its slots.
		} else if transfer.IsLost(err) {
			owner.State = new(repostate.State)
		} else if err != nil || owner.Entry.Problem == "" {
			return err
		}
		if conflicting, err := w.findConflictingManifest(ctx, owner.Entry); conflicting != nil || err != nil && !transfer.IsLost(err) {
			return err // The fences would not continue that log.
		}
		lastBase, isLinked, err := w.findLastLinkedBase(ctx, name, links[name])
		if err != nil || !isLinked {
			return err
		}
		return w.appendFences(ctx, name, owner.State, lastBase, snapshot)
	})
}

// findLastLinkedBase returns the highest slot in a key of owner that the holder of one of links protects.
func (w *worker) findLastLinkedBase(ctx context.Context, owner reponame.Name, links []keys.Link) (lastBase uint64, isLinked bool, _ error) {
	for _, link := range links {
		if link.Owner != owner {
			continue
		}
		holder, err := w.locator.LoadRepository(ctx, link.Holder)
		if transfer.IsLost(err) {
			continue
		} else if err != nil {
			return 0, false, err
		}
		for _, protected := range holder.State.ListLiveAndPinnedPacks() {
			if name, _ := keys.ParseRepository(protected.Key); name == owner {
				createdSlot, _ := keys.ParseLFSKey(protected.Key)
				if lastBase, isLinked = max(lastBase, protected.Base), true; protected.IsLFSPrefix() {
					lastBase = max(lastBase, createdSlot)
				}
			}
		}
	}
	return lastBase, isLinked, nil
}

// appendFences raises both floors of state above lastBase. The slots depend only on the snapshot, so all workers write the same.
func (w *worker) appendFences(ctx context.Context, name reponame.Name, state *repostate.State, lastBase uint64, snapshot archive.Snapshot) error {
	var records []*repostate.SlotRecord
	for min(state.Floor, state.ValidationFloor) <= lastBase { // A fence cannot pass its own slot.
		seed := sha256.Sum256(fmt.Appendf(nil, "%x %s %d", snapshot.Index.Hash, name, state.Slot))
		window := repostate.UploadWindow{ID: repostate.UploadID(seed[:]), Base: state.Slot, Expiry: state.Slot + 1}
		operation := &repostate.Operation{Actor: fenceActor, ValidatedAt: state.Slot, Fence: &repostate.Fence{Floor: lastBase + 1, ValidationFloor: lastBase + 1}}
		stamp := repostate.Stamp{Time: max(state.Time, repostate.NewTimestamp(snapshot.StartedAt)), WriterID: binary.BigEndian.Uint64(seed[:])}
		record := state.Decide([]repostate.Proposal{{UploadWindow: window, Operation: operation}}, stamp)
		record.Seal()
		records, state = append(records, record), state.Apply(record)
	}
	return parallel.ForEach(ctx, transfer.NewRequestPool(), records, func(ctx context.Context, record *repostate.SlotRecord) error {
		return createIfAbsent(ctx, w.target, keys.GetSlotKey(name, record.Slot), record.Encode())
	})
}
