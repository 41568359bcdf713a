package logguard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logruntime"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// appliedSlot identifies the content of a slot.
type appliedSlot struct {
	slot  uint64
	stamp repostate.Stamp
}

func getAppliedSlot(state *repostate.State) appliedSlot {
	return appliedSlot{slot: state.Slot, stamp: state.Stamp}
}

// slotVerifier compares one applied slot with the store. It refills a gap, or fails the log if the slot is lost.
type slotVerifier struct {
	log    *guardedLog
	damage *damageTracker
	// unreadableSlots holds the error of each slot for which tryReadSlotPrefix last returned a *logstore.UnreadableError.
	unreadableSlots sync.Map
}

// verifySlot is confirmSlot, but accepts a damaged slot that a stored checkpoint covers, and
// an absent one that it knows only from such a checkpoint: the log continues after that.
func (v *slotVerifier) verifySlot(ctx context.Context, applied appliedSlot, isFromCheckpoint bool) error {
	var frame []byte
	if v.damage.needsComparison(applied.slot, logruntime.MaxProbeAge) {
		frame = v.log.store.Frames.GetFrame(applied.slot)
	}
	prefix, err := v.tryReadSlotPrefix(ctx, applied.slot, max(repostate.RecordPrefixSize, len(frame)+1)) // The extra byte detects appended data.
	isStored := repostate.HasStamp(prefix, applied.slot, applied.stamp)
	if isStored && frame != nil {
		v.damage.recordComparison(ctx, applied.slot, bytes.Equal(prefix, frame), nil)
	}
	if err == nil && !isStored {
		isStored, err = v.hasStoredStamp(ctx, applied)
	}
	switch isAbsent, isDamaged := errors.Is(err, objstore.ErrNotFound), errors.Is(err, repostate.ErrDamaged); {
	case isFromCheckpoint && (isAbsent || isDamaged):
		var checkpointSlot uint64
		checkpointSlot, err = v.findLastCheckpointSlot(ctx)
		isStored = checkpointSlot >= applied.slot
	case isDamaged:
		isStored, err = v.isCoveredByCheckpoint(ctx, applied.slot)
	case isAbsent:
		err = nil
	}
	if err != nil || isStored {
		return err
	}
	return v.confirmSlot(ctx, applied)
}

// confirmSlot reads an applied slot again, and compares its stamp.
func (v *slotVerifier) confirmSlot(ctx context.Context, applied appliedSlot) error {
	isStored, err := v.hasStoredStamp(ctx, applied)
	if err == nil && !isStored {
		v.discardLatestCheckpoint(ctx, applied)
	}
	if errors.Is(err, objstore.ErrNotFound) {
		unlock, lockErr := v.log.slotWrites.lockExclusive(ctx)
		if lockErr != nil {
			return lockErr
		}
		defer unlock()
		isStored, err = v.refillGap(ctx, applied.slot)
	}
	if errors.Is(err, repostate.ErrDamaged) {
		return fmt.Errorf("%w (run 'packlog verify'; see docs/recovery.md)", err)
	}
	if err != nil || isStored {
		return err
	}
	return v.log.reportLostSlot(ctx, applied.slot)
}

// discardLatestCheckpoint deletes the latest checkpoint if it is that of replaced, whose slot holds another record. It would fail every cold reader.
func (v *slotVerifier) discardLatestCheckpoint(ctx context.Context, replaced appliedSlot) {
	checkpoints := v.log.history.Checkpoints
	if latest, err := checkpoints.TryReadLatestCheckpoint(ctx); err == nil && latest.Metadata.Slot == replaced.slot && latest.Metadata.Stamp == replaced.stamp {
		checkpoints.DiscardDamagedCheckpoint(ctx, keys.GetLatestKey(v.log.store.Name), fmt.Errorf("it is of a lost slot %d", replaced.slot))
	}
}

// hasStoredStamp reads only the start of a slot that matches, because that of a fork holds all its refs.
func (v *slotVerifier) hasStoredStamp(ctx context.Context, applied appliedSlot) (bool, error) {
	prefix, err := v.log.store.Bucket.Get(ctx, keys.GetSlotKey(v.log.store.Name, applied.slot), objstore.Range{Length: repostate.RecordPrefixSize})
	if err != nil || repostate.HasStamp(prefix, applied.slot, applied.stamp) {
		return err == nil, err
	}
	record, err := v.log.history.ReadRecord(ctx, applied.slot)
	return err == nil && record.Stamp == applied.stamp, err
}

// tryReadSlotPrefix is TryReadDerivedObject for the first length bytes of an applied slot, which a checkpoint may replace.
// It makes one attempt if the slot was unreadable at the last call. See journal/bugs/minio-api-reads-wait-for-covered-slot.md.
func (v *slotVerifier) tryReadSlotPrefix(ctx context.Context, slot uint64, length int) ([]byte, error) {
	key, byteRange := keys.GetSlotKey(v.log.store.Name, slot), objstore.Range{Length: int64(length)}
	lastErr, wasUnreadable := v.unreadableSlots.Load(slot)
	if !wasUnreadable {
		prefix, err := v.log.store.TryReadDerivedObject(ctx, key, byteRange)
		if _, isUnreadable := errors.AsType[*logstore.UnreadableError](err); isUnreadable {
			v.unreadableSlots.Store(slot, err)
		}
		return prefix, err
	}
	ctx = objstore.WithRetryCondition(context.WithValue(ctx, expectedDamageKey{}, true), func(err error) bool { return !v.log.getProfile().MayReportCorruption(err) })
	prefix, err := v.log.store.Bucket.Get(ctx, key, byteRange)
	if v.log.getProfile().MayReportCorruption(err) {
		return nil, lastErr.(error)
	}
	v.unreadableSlots.Delete(slot)
	return prefix, err
}

// isCoveredByCheckpoint reports whether a cold reader skips damagedSlot, which is applied, by a checkpoint.
// It fails the log if that checkpoint may be of another history. See journal/bugs/damaged-old-slot-blocks-pushes.md.
func (v *slotVerifier) isCoveredByCheckpoint(ctx context.Context, damagedSlot uint64) (bool, error) {
	listing, err := v.log.listLog(ctx)
	names := listing.ChooseCheckpoints(0, listing.Head)
	if err != nil || len(names) == 0 || names[len(names)-1].Slot < damagedSlot {
		return false, err
	}
	checkpoint, err := v.log.history.Checkpoints.ReadCheckpoint(ctx, names[len(names)-1])
	if err != nil {
		return false, err
	}
	isSameHistory, err := v.sharesHistory(ctx, checkpoint)
	if err == nil && !isSameHistory || errors.Is(err, repostate.ErrDamaged) {
		err = v.log.reportLostSlot(ctx, damagedSlot)
	}
	return err == nil, err
}

// sharesHistory reports whether checkpoint is of an applied slot, or of one that follows the applied slots.
func (v *slotVerifier) sharesHistory(ctx context.Context, checkpoint *repostate.Checkpoint) (bool, error) {
	if state := v.log.state.Load(); state.Slot < checkpoint.Metadata.Slot {
		next, err := v.log.store.TryReadRecord(ctx, state.Slot+1)
		if errors.Is(err, repostate.ErrDamaged) && v.isListedUnchanged(ctx, state) {
			return true, nil
		}
		return err == nil && next.FollowsState(state), logstore.ReportGap(err)
	}
	if anchor, isCached := v.log.history.FindAnchor(checkpoint.Metadata.Slot); isCached {
		return anchor == checkpoint.Metadata.GetPosition(), nil
	}
	record, err := v.log.store.TryReadRecord(ctx, checkpoint.Metadata.Slot)
	return err == nil && record.Stamp == checkpoint.Metadata.Stamp, logstore.ReportGap(err)
}

// isListedUnchanged reports whether a listing shows the slot of state with the ETag of its applied bytes. That needs no read of the slot.
func (v *slotVerifier) isListedUnchanged(ctx context.Context, state *repostate.State) bool {
	frame := v.log.store.Frames.GetFrame(state.Slot)
	if !repostate.HasStamp(frame, state.Slot, state.Stamp) {
		return false
	}
	page, err := v.log.store.Bucket.List(ctx, objstore.ListQuery{Prefix: keys.GetSlotKey(v.log.store.Name, state.Slot), MaxKeys: 1})
	return err == nil && len(page.Objects) == 1 && page.Objects[0].HasContent(frame)
}
