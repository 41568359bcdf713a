package repolog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// proposeSlot is the commit step of every strategy. It decides planned on
// state and tries to create the next slot with the verdicts.
//
// Only a success proves what the slot holds. After any other reply the slot
// may be another writer's, this attempt's, or still empty, so the caller reads
// the log, and verdicts come only from there. A crash at any point leaves the
// slot whole or absent.
func (c *committer) proposeSlot(ctx context.Context, state *repostate.State, planned batch) (isWon bool, err error) {
	if err := c.reader.waitForReservedSlot(ctx, state); err != nil || c.reader.getState().Slot > state.Slot {
		return false, err
	}
	if c.client.options.Strategy != Cooperative && state.WriterID != c.writerID {
		if err := c.reader.syncDuringAttachmentCheck(ctx); err != nil || c.reader.getState().Slot > state.Slot {
			return false, err
		}
	}
	if err := c.reader.limitDetachedSlots(ctx); err != nil || c.reader.getState().Slot > state.Slot {
		return false, err
	}
	var record *repostate.Record
	if err := c.reader.ReadRefs(ctx, state, func(refs repostate.RefView) { record = refs.Decide(planned.listProposals(), c.newStamp(planned.mark)) }); err != nil {
		return false, err
	}
	if len(record.Decisions) == 0 && !planned.precedesSlowSlot {
		return false, nil
	}
	record.IntervalMilliseconds = toMilliseconds(planned.mark.SlotInterval)
	c.proposedSlot.Store(record.Slot)
	encoded := record.Seal()
	c.reader.tail.publishProposal(record, encoded)
	if c.reader.store.GetProfile().LocksKeys && state.WriterID != c.writerID { // Others race for this slot too.
		ctx, planned.isDuplicated = objstore.DisableHedging(ctx), false
	}
	var duplicate errgroup.Group
	var isDuplicateWon bool
	if planned.isDuplicated {
		duplicate.Go(func() (err error) {
			isDuplicateWon, err = c.createSlot(ctx, state, record, encoded)
			return err
		})
	}
	isWon, err = c.createSlot(ctx, state, record, encoded)
	err = errors.Join(err, duplicate.Wait())
	switch {
	case isWon || isDuplicateWon:
		return true, nil
	case err == nil:
		c.reader.observeHead(record.Slot, time.Time{})
		return false, nil
	default:
		_, syncErr := c.reader.ReadState(ctx, Fresh)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, c.reader.name, err), syncErr)
	}
}

// createSlot sends one request, and applies record if that succeeds. It returns false and nil if the slot exists.
func (c *committer) createSlot(ctx context.Context, state *repostate.State, record *repostate.Record, encoded []byte) (isWon bool, err error) {
	known, _ := c.reader.watchPosition()
	c.reader.suspectAfterSlowRequest(state, known.getLastContactTime())
	sentAt, epoch := time.Now(), c.reader.getEpoch()
	err = c.reader.writeOnConfirmedSlots(ctx, func(ctx context.Context) error {
		if err := c.reader.probeBeforeWrite(ctx, record.Slot); err != nil {
			return err
		}
		sentAt = time.Now()
		return c.reader.store.Create(ctx, keys.GetSlotKey(c.reader.name, record.Slot), encoded)
	}, func(ctx context.Context) error {
		if err := c.reader.checkNoLaterSlot(ctx, record.Slot); err != nil {
			return err
		}
		return c.reader.probeBeforeWrite(ctx, record.Slot)
	})
	c.reader.suspectAfterSlowRequest(state, sentAt)
	switch {
	case err == nil:
		c.reader.publishRecord(record, epoch)
		c.reader.scheduleAttachmentCheck(known.findEvidence(state))
		c.reader.observeHead(record.Slot, sentAt)
		return true, nil
	case errors.Is(err, objstore.ErrExists):
		return false, nil
	default:
		return false, err
	}
}

func (c *committer) newStamp(mark commitpolicy.Mark) repostate.Stamp {
	return repostate.Stamp{
		Time: repostate.NewTimestamp(c.client.options.ReadWallClock()), WriterID: c.writerID, Combining: mark.IsCombining, IsTakeover: mark.IsTakeover,
		ListingIntervalMilliseconds: toMilliseconds(mark.ListingInterval), TimeoutExtensionMilliseconds: toMilliseconds(mark.TimeoutExtension),
		LastShardedSlot: mark.LastShardedSlot,
	}
}

// getMark is the inverse of newStamp, for the last applied slot.
func getMark(current position) commitpolicy.Mark {
	stamp := current.state.Stamp
	return commitpolicy.Mark{
		IsCombining: stamp.Combining, IsTakeover: stamp.IsTakeover, SlotInterval: current.slotInterval, LastShardedSlot: stamp.LastShardedSlot,
		ListingInterval:  time.Duration(stamp.ListingIntervalMilliseconds) * time.Millisecond,
		TimeoutExtension: time.Duration(stamp.TimeoutExtensionMilliseconds) * time.Millisecond,
	}
}

func toMilliseconds(duration time.Duration) uint16 {
	return uint16(min(duration.Milliseconds(), math.MaxUint16))
}

// isPaced reports whether the last applied slot states an interval.
func (p *position) isPaced() bool { return p.slotInterval > 0 }
