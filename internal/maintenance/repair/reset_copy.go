package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A Reset has no upload from which a later repair could rebuild its slot. A copy of the slot stays for a grace period instead.

func (p *Plan) getResetCopyKey(slot uint64) string {
	return keys.GetDerivedKey(p.name, keys.ResetCopy, fmt.Sprintf("%x", slot))
}

// addResetCopies adds to p.copies each missing slot that held a Reset, and the substitutes of that Reset.
func (p *Plan) addResetCopies(ctx context.Context) error {
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: keys.GetDerivedKey(p.name, keys.ResetCopy, "")}) {
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(p.stored.missingSlots, func(slot uint64) bool { return p.getResetCopyKey(slot) == info.Key }); index >= 0 {
			if err := p.addResetCopy(ctx, p.stored.missingSlots[index]); err != nil && !errors.Is(err, repostate.ErrDamaged) {
				return err
			}
		}
	}
	return nil
}

func (p *Plan) addResetCopy(ctx context.Context, slot uint64) error {
	frame, err := p.store.Get(ctx, p.getResetCopyKey(slot), objstore.Range{})
	if err != nil {
		return err
	}
	record, err := repostate.DecodeRecord(frame, slot)
	if err != nil {
		return err
	}
	if isProven, err := p.stored.isInHistory(ctx, record); err != nil || !isProven {
		return err
	}
	p.copies[slot] = frame
	for _, substitute := range record.GetReset().Substitutes {
		if slices.Contains(p.stored.damagedSlots, substitute.Slot) {
			p.copies[substitute.Slot] = substitute.Frame
		}
	}
	return nil
}

// isInHistory reports whether the first checkpoint or intact slot from record on follows that Reset. The copy may be of
// a history that the store has lost. Only a direct successor has its hash, but each later one names the slot of the last Reset.
func (i *inventory) isInHistory(ctx context.Context, record *repostate.SlotRecord) (bool, error) {
	for slot := record.Slot; slot <= i.head; slot++ {
		if !i.isMissing(slot) {
			next, err := i.log.History.ReadRecord(ctx, slot)
			if err == nil && slot == record.Slot+1 {
				return next.PredecessorHash == record.GetPosition().Hash, nil
			}
			return err == nil && next.LastResetSlot == record.Slot, err
		} else if checkpoint := i.checkpoints[slot]; checkpoint != nil && slot == record.Slot {
			return checkpoint.state.GetPosition() == record.GetPosition(), nil
		} else if checkpoint != nil {
			return checkpoint.state.LastReset.Slot == record.Slot, nil
		}
	}
	return false, nil
}
