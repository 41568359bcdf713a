package repolog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// appender creates the slots that a logwriter.Writer proposes.
type appender struct {
	runtime *logruntime.Runtime
	store   *logstore.Store
	reader  *logreader.Reader
	prober  *logreader.Prober
	checks  *logguard.WriteChecks
	tail    *tailWriter
}

func (a *appender) PrepareAppend(slot uint64) { a.checks.PrepareSlot(slot) }

func (a *appender) AwaitWritableSlot(ctx context.Context, state *repostate.State, needsSync bool) error {
	if err := a.waitForReservedSlot(ctx, state); err != nil || a.reader.GetState().Slot > state.Slot {
		return err
	}
	if state.Slot == 0 && !a.prober.HasSynced() { // Otherwise the write could replace a lost first slot.
		return a.reader.ReadNewerSlots(ctx)
	}
	if needsSync {
		if err := a.checks.SyncDuringAttachmentCheck(ctx, a.reader.ReadNewerSlots); err != nil || a.reader.GetState().Slot > state.Slot {
			return err
		}
	}
	return a.checks.LimitDetachedSlots(ctx)
}

// waitForReservedSlot returns once the slot after state exists, or is no longer reserved for a Reset.
func (a *appender) waitForReservedSlot(ctx context.Context, state *repostate.State) error {
	const pollInterval = 100 * time.Millisecond
	for deadline := time.Now().Add(state.GetNextSlotDelay(a.runtime.ReadWallClock())); time.Now().Before(deadline); {
		ctxtime.Sleep(ctx, pollInterval)
		if fresh, err := a.reader.ReadState(ctx, Fresh); err != nil || fresh.Slot > state.Slot {
			return err
		}
	}
	return nil
}

func (a *appender) AppendRecord(ctx context.Context, state *repostate.State, record *repostate.Record, isDuplicated bool) (isWon bool, err error) {
	encoded := record.Seal()
	a.tail.publishProposal(record, encoded)
	if a.store.Bucket.GetProfile().LocksKeys && state.WriterID != record.WriterID { // Others race for this slot too.
		ctx, isDuplicated = objstore.DisableHedging(ctx), false
	}
	var duplicate errgroup.Group
	var isDuplicateWon bool
	if isDuplicated {
		if state.WriterID == record.WriterID {
			a.checks.DuplicateAttachmentCheck()
		}
		duplicate.Go(func() (err error) {
			isDuplicateWon, err = a.createSlot(ctx, record, encoded)
			return err
		})
	}
	isWon, err = a.createSlot(ctx, record, encoded)
	err = errors.Join(err, duplicate.Wait())
	switch {
	case isWon || isDuplicateWon:
		return true, nil
	case err == nil:
		a.prober.ObserveHead(record.Slot, time.Time{})
		return false, nil
	default:
		_, syncErr := a.reader.ReadState(ctx, Fresh)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, a.store.Name, err), syncErr)
	}
}

// createSlot is the commit point. It applies record if the store creates its slot. It returns false and nil if the slot exists.
func (a *appender) createSlot(ctx context.Context, record *repostate.Record, encoded []byte) (isWon bool, _ error) {
	known, _ := a.reader.WatchPosition()
	var sentAt time.Time
	err := a.checks.GuardCreate(ctx, record.Slot, known.GetLastContactTime(), func(ctx context.Context) error {
		sentAt = time.Now()
		return a.store.Bucket.Create(ctx, keys.GetSlotKey(a.store.Name, record.Slot), encoded)
	}, func(epoch logguard.Epoch) {
		a.prober.PublishRecord(record, epoch)
		a.prober.ObserveHead(record.Slot, sentAt)
	})
	if errors.Is(err, objstore.ErrExists) {
		return false, nil
	}
	return err == nil, err
}
