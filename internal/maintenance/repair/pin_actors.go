package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Releases up to 0.4.0 stored the actor of a fork in its source's log. The next slot has the hash of that slot, and those
// releases ignore Record.OriginalHash, so a Reset supersedes it. See journal/bugs/erasure-keeps-actor-of-old-pin.md.

// HasPinActor reports whether decision is on a pin that names its actor.
func HasPinActor(decision repostate.Decision) bool {
	return decision.Operation.AddPin != nil && decision.Operation.Actor != ""
}

// RemovePinActors supersedes each of slots that has a pin with an actor by an equal one without it, and then overwrites the stored slot
// with that. Instances may keep running, and it can be repeated after a crash. logs must not have read the log of name.
func RemovePinActors(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, slots []uint64) error {
	log := logs.Open(name)
	stored, err := readInventory(ctx, store, log, name)
	if err != nil {
		return err
	} else if len(stored.missingSlots) > 0 {
		return fmt.Errorf("%w: slots %v of %s are missing; run: packlog repair %[3]s", repostate.ErrDamaged, stored.missingSlots, name)
	}
	plan := &Plan{store: store, name: name, stored: stored, copies: map[uint64][]byte{}}
	var replacements []repostate.Substitute
	isPinUpload := map[repostate.UploadID]bool{}
	for _, slot := range slots {
		record, err := log.History.ReadRecord(ctx, slot)
		if err != nil {
			return err
		}
		// The Reset that supersedes a slot would keep the actor.
		if slices.ContainsFunc(record.Decisions, HasPinActor) && !stored.lastReset.SupersedesSlot(slot) {
			plan.Records, plan.copies[slot] = append(plan.Records, record), EncodeWithoutPinActors(record)
		}
		if plan.copies[slot] != nil || !record.OriginalHash.IsZero() {
			replacements = append(replacements, repostate.Substitute{Slot: slot, Frame: EncodeWithoutPinActors(record)})
			for _, decision := range record.Decisions {
				isPinUpload[decision.ID] = decision.Operation.AddPin != nil
			}
		}
	}
	if len(plan.Records) > 0 {
		// The Reset deletes the checkpoints, which may be all that hides a damaged slot from a restore.
		for _, err := range log.History.ReadRecords(ctx, 1, stored.head) {
			if errors.Is(err, repostate.ErrDamaged) {
				return fmt.Errorf("%w; run: packlog repair %s", err, name)
			} else if err != nil {
				return err
			}
		}
		if plan.state, err = log.History.LoadStateAt(ctx, stored.head); err != nil {
			return err
		}
		if err := plan.Execute(ctx); err != nil {
			return err
		}
	}
	if err := plan.deleteCopiesOfPins(ctx, isPinUpload); err != nil {
		return err
	}
	for _, replacement := range replacements {
		if err := store.Put(ctx, keys.GetSlotKey(name, replacement.Slot), objstore.NewBody(replacement.Frame)); err != nil {
			return err
		}
	}
	return nil
}

// deleteCopiesOfPins deletes the tail, and the uploads that isPinUpload selects.
func (p *Plan) deleteCopiesOfPins(ctx context.Context, isPinUpload map[repostate.UploadID]bool) error {
	storeKeys := []string{keys.GetTailKey(p.name)}
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: keys.GetUploadsPrefix(p.name, 0)}) {
		if err != nil {
			return err
		}
		if upload, ok := keys.ParseUploadKey(info.Key); ok && !upload.HasPack && isPinUpload[repostate.UploadID(upload.Hash[:])] {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return p.store.Delete(ctx, storeKeys...)
}

// EncodeWithoutPinActors returns the frame with which RemovePinActors overwrites the slot of record.
func EncodeWithoutPinActors(record *repostate.SlotRecord) []byte {
	redacted := *record
	redacted.Decisions, redacted.OriginalHash = slices.Clone(record.Decisions), record.GetPosition().Hash
	for index, decision := range record.Decisions {
		if HasPinActor(decision) {
			redacted.Decisions[index].Operation = new(*decision.Operation)
			redacted.Decisions[index].Operation.Actor = ""
		}
	}
	return redacted.Encode()
}
