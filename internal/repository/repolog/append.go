package repolog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// On a store where each write polls for its key's lock, a duplicated write has lockingCopyCount
// requests if the previous slot took slowSlotReadCount read latencies. See journal/minio-bursts.md.
const lockingCopyCount, slowSlotReadCount = 4, 1.5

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

func (a *appender) GetReadBackDuration() time.Duration { return a.checks.GetReadBackDuration() }

func (a *appender) AwaitFinalPredecessor(ctx context.Context, slot uint64) error {
	return a.checks.AwaitFinalPredecessor(ctx, slot)
}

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

func (a *appender) AppendRecord(ctx context.Context, state *repostate.State, record *repostate.SlotRecord, isDuplicated bool) (isWon bool, err error) {
	proposal := a.checks.ProposeRecord(state, record)
	encoded := record.Seal()
	a.tail.publishProposal(record, encoded)
	locksKeys, isOwnPredecessor := a.store.Bucket.GetProfile().LocksKeys, state.WriterID == record.WriterID
	copyCount := 1
	switch {
	case locksKeys && !isOwnPredecessor: // Others race for this slot too.
		ctx = objstore.DisableHedging(ctx)
	case locksKeys && isDuplicated && a.followsSlowSlot():
		copyCount = lockingCopyCount
	case isDuplicated:
		copyCount = 2
	}
	if a.store.Bucket.GetProfile().MayOverwrite { // A hedge would follow the proof of absence by more than the read-back covers.
		ctx = objstore.DisableHedging(ctx)
	}
	if isDuplicated && isOwnPredecessor {
		a.checks.DuplicateAttachmentCheck()
	}
	switch isWon, err := a.createSlotWithCopies(ctx, proposal, record, encoded, copyCount); {
	case isWon:
		return true, nil
	case err == nil:
		a.prober.ObserveHead(record.Slot, time.Time{})
		return false, nil
	case errors.Is(err, logguard.ErrPeriodEnded): // The next proposal waits like that of any other writer.
		return false, nil
	default:
		_, syncErr := a.reader.ReadState(ctx, Fresh)
		return false, errors.Join(fmt.Errorf("create slot %d of %s: %w", record.Slot, a.store.Name, err), syncErr)
	}
}

func (a *appender) followsSlowSlot() bool {
	current, _ := a.reader.WatchPosition()
	return float64(time.Since(current.WrittenAt)) > slowSlotReadCount*float64(a.runtime.GetLatency().Read)
}

// createSlotWithCopies runs createSlot copyCount times at once, and waits for all of them.
func (a *appender) createSlotWithCopies(ctx context.Context, proposal *logguard.Proposal, record *repostate.SlotRecord, encoded []byte, copyCount int) (isWon bool, _ error) {
	wins, errs := make([]bool, copyCount), make([]error, copyCount)
	var copies sync.WaitGroup
	for index := 1; index < copyCount; index++ {
		copies.Go(func() { wins[index], errs[index] = a.createSlot(ctx, proposal, record, encoded) })
	}
	wins[0], errs[0] = a.createSlot(ctx, proposal, record, encoded)
	copies.Wait()
	return slices.Contains(wins, true), errors.Join(errs...)
}

// createSlot is the commit point. It applies record if the store creates its slot. It returns false and nil if the slot exists.
func (a *appender) createSlot(ctx context.Context, proposal *logguard.Proposal, record *repostate.SlotRecord, encoded []byte) (isWon bool, _ error) {
	known, _ := a.reader.WatchPosition()
	var sentAt time.Time
	err := a.checks.GuardCreate(ctx, proposal, known.GetLastContactTime(), func(ctx context.Context) error {
		sentAt = time.Now()
		return a.store.Bucket.Create(objstore.WithConditionCheck(ctx), keys.GetSlotKey(a.store.Name, record.Slot), encoded)
	}, func(epoch logguard.Epoch) {
		a.prober.PublishRecord(record, epoch)
		a.prober.ObserveHead(record.Slot, sentAt)
	})
	if errors.Is(err, objstore.ErrExists) {
		return false, nil
	}
	return err == nil, err
}
