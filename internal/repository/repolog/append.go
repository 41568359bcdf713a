package repolog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (a appender) PrepareAppend(slot uint64) {
	a.prepareWrite()
	a.renewAbsenceProof(slot)
}

func (a appender) AwaitWritableSlot(ctx context.Context, state *repostate.State, needsSync bool) error {
	if err := a.waitForReservedSlot(ctx, state); err != nil || a.getState().Slot > state.Slot {
		return err
	}
	if needsSync {
		if err := a.syncDuringAttachmentCheck(ctx); err != nil || a.getState().Slot > state.Slot {
			return err
		}
	}
	return a.limitDetachedSlots(ctx)
}

func (a appender) AppendRecord(ctx context.Context, state *repostate.State, record *repostate.Record, isDuplicated bool) (isWon bool, err error) {
	r := a.Reader
	encoded := record.Seal()
	r.tail.publishProposal(record, encoded)
	if r.store.GetProfile().LocksKeys && state.WriterID != record.WriterID { // Others race for this slot too.
		ctx, isDuplicated = objstore.DisableHedging(ctx), false
	}
	var duplicate errgroup.Group
	var isDuplicateWon bool
	if isDuplicated {
		duplicate.Go(func() (err error) {
			isDuplicateWon, err = r.createSlot(ctx, state, record, encoded)
			return err
		})
	}
	isWon, err = r.createSlot(ctx, state, record, encoded)
	err = errors.Join(err, duplicate.Wait())
	switch {
	case isWon || isDuplicateWon:
		return true, nil
	case err == nil:
		r.observeHead(record.Slot, time.Time{})
		return false, nil
	default:
		_, syncErr := r.ReadState(ctx, Fresh)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, r.name, err), syncErr)
	}
}

// createSlot is the commit point. It applies record if the store creates its slot. It returns false and nil if the slot exists.
func (r *Reader) createSlot(ctx context.Context, state *repostate.State, record *repostate.Record, encoded []byte) (isWon bool, err error) {
	known, _ := r.watchPosition()
	r.suspectAfterSlowRequest(state, known.getLastContactTime())
	sentAt, epoch := time.Now(), r.getEpoch()
	err = r.writeOnConfirmedSlots(ctx, func(ctx context.Context) error {
		if err := r.probeBeforeWrite(ctx, record.Slot); err != nil {
			return err
		}
		sentAt = time.Now()
		return r.store.Create(ctx, keys.GetSlotKey(r.name, record.Slot), encoded)
	}, func(ctx context.Context) error {
		if err := r.checkNoLaterSlot(ctx, record.Slot); err != nil {
			return err
		}
		return r.probeBeforeWrite(ctx, record.Slot)
	})
	r.suspectAfterSlowRequest(state, sentAt)
	switch {
	case err == nil:
		r.publishRecord(record, epoch)
		r.scheduleAttachmentCheck(known.findEvidence(state))
		r.observeHead(record.Slot, sentAt)
		return true, nil
	case errors.Is(err, objstore.ErrExists):
		return false, nil
	default:
		return false, err
	}
}
