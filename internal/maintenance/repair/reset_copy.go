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

// isInHistory reports whether a checkpoint or the next slot has the hash of record.
func (i *inventory) isInHistory(ctx context.Context, record *repostate.Record) (bool, error) {
	if record.Slot == i.head || i.isMissing(record.Slot+1) {
		checkpoint := i.checkpoints[record.Slot]
		return checkpoint != nil && checkpoint.state.GetPosition() == record.GetPosition(), nil
	}
	next, err := i.log.History.ReadRecord(ctx, record.Slot+1)
	return err == nil && next.PredecessorHash == record.GetPosition().Hash, err
}
