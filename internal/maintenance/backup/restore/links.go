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
	"github.com/veltrane/packlog/internal/repository/logguard"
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
		plan, err := w.planFences(ctx, name, owner.State, links[name])
		if err != nil || !plan.isLinked {
			return err
		}
		return w.appendFences(ctx, name, owner.State, plan, snapshot)
	})
}

// fencePlan describes the slots that a restore appends to one log.
type fencePlan struct {
	// lastBase is the highest slot in a key of that log's name that the holder of a link protects, if isLinked.
	lastBase uint64
	isLinked bool
	// keepsVersion3 means that neither that log nor a holder has a later format version, so the release that wrote them can serve the restore.
	keepsVersion3 bool
}

// planFences returns the plan for the log of owner, which ends in state.
func (w *worker) planFences(ctx context.Context, owner reponame.Name, state *repostate.State, links []keys.Link) (fencePlan, error) {
	plan := fencePlan{keepsVersion3: state.IsReadableByVersion3()}
	for _, link := range links {
		if link.Owner != owner {
			continue
		}
		holder, err := w.locator.LoadRepository(ctx, link.Holder)
		if transfer.IsLost(err) {
			continue
		} else if err != nil {
			return fencePlan{}, err
		}
		plan.keepsVersion3 = plan.keepsVersion3 && holder.State.IsReadableByVersion3()
		for _, protected := range holder.State.ListLiveAndPinnedPacks() {
			if name, _ := keys.ParseRepository(protected.Key); name == owner {
				createdSlot, _ := keys.ParseLFSKey(protected.Key)
				if plan.lastBase, plan.isLinked = max(plan.lastBase, protected.Base), true; protected.IsLFSPrefix() {
					plan.lastBase = max(plan.lastBase, createdSlot)
				}
			}
		}
	}
	return plan, nil
}

// appendFences raises both floors of state above plan.lastBase. The slots depend only on the snapshot, so all workers write the same.
func (w *worker) appendFences(ctx context.Context, name reponame.Name, state *repostate.State, plan fencePlan, snapshot archive.Snapshot) error {
	floor := plan.lastBase + 1
	var records []*repostate.SlotRecord
	for min(state.Floor, state.ValidationFloor) < floor { // A fence cannot pass its own slot.
		seed := sha256.Sum256(fmt.Appendf(nil, "%x %s %d", snapshot.Index.Hash, name, state.Slot))
		window := repostate.UploadWindow{ID: repostate.UploadID(seed[:]), Base: state.Slot, Expiry: state.Slot + 1}
		operation := &repostate.Operation{Actor: fenceActor, ValidatedAt: state.Slot, Fence: &repostate.Fence{Floor: floor, ValidationFloor: floor}}
		stamp := repostate.Stamp{Time: max(state.Time, repostate.NewTimestamp(snapshot.StartedAt)), WriterID: binary.BigEndian.Uint64(seed[:])}
		record := state.Decide([]repostate.Proposal{{UploadWindow: window, Operation: operation}}, stamp)
		if plan.keepsVersion3 {
			record.KeepVersion3()
		}
		record.Seal()
		records, state = append(records, record), state.Apply(record)
	}
	return parallel.ForEach(ctx, transfer.NewRequestPool(), records, func(ctx context.Context, record *repostate.SlotRecord) error {
		_, err := logguard.CreateSlot(ctx, w.target, name, record.Slot, record.Encode())
		return err
	})
}
