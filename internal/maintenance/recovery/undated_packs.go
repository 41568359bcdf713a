package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// An old repository whose log is missing can have the same keys as a first push during the copy. Only their times differ.

// maxSlotWriteDelay bounds the difference between the time that a slot states and the modification time of its original key.
const maxSlotWriteDelay = time.Minute

// usualSlotWriteDelay is less than the time that it takes to start a copy.
const usualSlotWriteDelay = time.Second

// timedSlot compares the modification time of the key of a slot with the time that its content states.
type timedSlot struct {
	objstore.ObjectInfo
	statedAt time.Time
}

func (s timedSlot) getWriteDelay() time.Duration { return s.ModifiedAt.Sub(s.statedAt) }

// addFirstSlot updates oldestSlotTime and mostDelayedSlot with slot 1 of d.
func (p *planner) addFirstSlot(d *draft) {
	first := timedSlot{d.firstSlotInfo, d.head.firstSlotTime}
	if first.statedAt.IsZero() || first.Key == "" || d.resetSummary.ErasesSlot(1) || d.resetSummary.SupersedesSlot(1) {
		return
	}
	if p.oldestSlotTime.IsZero() || first.statedAt.Before(p.oldestSlotTime) {
		p.oldestSlotTime = first.statedAt
	}
	if first.getWriteDelay() > p.mostDelayedSlot.getWriteDelay() {
		p.mostDelayedSlot = first
	}
}

// readOriginalTime returns the listed time of a key that is unreadable or has vanished.
func (p *planner) readOriginalTime(ctx context.Context, info objstore.ObjectInfo) (time.Time, error) {
	originalTime, err := objstore.ReadOriginalTime(ctx, p.Store, info)
	if isMissingOrDamaged(err) || isUnreadable(err) {
		err = nil
	}
	return originalTime, err
}

// keepUndatedPacks marks as damaged each name whose whole log is missing, unless all that remains of it is provably recent.
func (p *planner) keepUndatedPacks(ctx context.Context) (err error) {
	if p.DiscardsMissingLogs {
		return nil
	}
	if p.mostDelayedSlot.getWriteDelay() > maxSlotWriteDelay {
		if p.mostDelayedSlot.ModifiedAt, err = p.readOriginalTime(ctx, p.mostDelayedSlot.ObjectInfo); err != nil {
			return err
		}
	}
	originTime, isOriginReplaced, err := collection.ReadOriginTime(ctx, p.Store)
	if err != nil {
		return err
	}
	isWrittenInPlace := func(writtenAt time.Time) bool {
		if originTime.IsZero() {
			return p.mostDelayedSlot.getWriteDelay() < usualSlotWriteDelay
		}
		return !isOriginReplaced && writtenAt.After(originTime)
	}
	isProtected := p.listProtectedKeys()
	err = runConcurrently(ctx, p.Concurrency, p.listUndamagedDrafts(), func(ctx context.Context, d *draft) error {
		if !d.lacksWholeLog() {
			return nil
		}
		key, err := p.findUndatedKey(ctx, d, isProtected, isWrittenInPlace)
		if err != nil || key == "" {
			return err
		}
		return p.markLogMissing(ctx, d, key+" may hold old data")
	})
	if err != nil {
		return err
	}
	return p.keepOldPins(ctx)
}

// findUndatedKey returns a key of d, which lacks its whole log, that may hold objects from before MaxLag, or "".
// A repack stores old objects under a new key, so it is dated only by a recent upload from before the name's first slot.
func (p *planner) findUndatedKey(ctx context.Context, d *draft, isProtected map[string]bool, isWrittenInPlace func(time.Time) bool) (string, error) {
	repackKey, hasRecentStart := "", false
	for _, key := range d.listUndecidedKeys() {
		upload, isUpload := keys.ParseUploadKey(key)
		isFirstUpload := isUpload && upload.Base == 0
		if isProtected[getProtectionKey(key)] && len(d.slots) > 0 || !mayHoldObjects(key) && !isFirstUpload { // An earlier run has left the first to a fork.
			continue
		}
		isRecent, err := p.isProvablyRecent(ctx, d.content[key], isWrittenInPlace)
		if err != nil || !isRecent && mayHoldObjects(key) {
			return key, err
		}
		hasRecentStart = hasRecentStart || isFirstUpload && isRecent
		if base, isPack := keys.ParsePackKey(key); isPack && base > 0 {
			repackKey = key
		}
	}
	if hasRecentStart {
		return "", nil
	}
	return repackKey, nil
}

// keepOldPins marks as damaged each name without a slot that has an old pin. A fork needs no key but its log.
func (p *planner) keepOldPins(ctx context.Context) error {
	for _, owner := range p.listDrafts() {
		for _, pin := range owner.state.Pins {
			if pin.Holder == "" || !p.exceedsMaxLag(pin.Time.ToTime()) {
				continue
			}
			holder, err := p.loadDraft(ctx, pin.Holder)
			if err == nil && len(holder.slots) == 0 && !holder.isDamaged() {
				err = p.markLogMissing(ctx, holder, fmt.Sprintf("its pin in slot %d of %s is old", pin.Slot, owner.name))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *planner) markLogMissing(ctx context.Context, d *draft, reason string) error {
	return p.markDamaged(ctx, d, fmt.Sprintf("its whole log is missing, and %s; copy %s; to discard the repository instead, "+
		"first copy every other missing log that you keep, and then run recover with --discard-missing-logs", reason, keys.GetPrefix(keys.LogRoot, d.name)))
}

// lacksWholeLog reports whether the name has no slots but those of an earlier run, which may have been interrupted.
func (d *draft) lacksWholeLog() bool {
	return d.head.lastServedAt.IsZero() && d.getLastSlot() == d.head.state.Slot && !d.head.state.Exists()
}

// mayHoldObjects reports whether a content key is a pack or a Git LFS object, and not only a manifest.
func mayHoldObjects(key string) bool {
	upload, isUpload := keys.ParseUploadKey(key)
	return !isUpload || upload.HasPack
}

// isProvablyRecent reports whether the original of info was written within MaxLag. The first slots show whether a copy has
// replaced the modification times, unless all are younger than maxSlotWriteDelay. Then isWrittenInPlace decides.
func (p *planner) isProvablyRecent(ctx context.Context, info objstore.ObjectInfo, isWrittenInPlace func(time.Time) bool) (bool, error) {
	if p.oldestSlotTime.IsZero() || p.mostDelayedSlot.getWriteDelay() > maxSlotWriteDelay {
		return false, nil
	}
	writtenAt, err := p.readOriginalTime(ctx, info)
	isOriginal := writtenAt.Sub(p.oldestSlotTime) > maxSlotWriteDelay || !writtenAt.After(p.newestSlotTime) ||
		!writtenAt.Equal(info.ModifiedAt) || isWrittenInPlace(writtenAt)
	// A copy that lacks many logs may have no slot from its own time.
	isNearCopy := writtenAt.Sub(p.newestSlotTime) <= p.MaxLag || p.Clock.ReadTime().Sub(writtenAt) <= p.MaxLag
	return isOriginal && isNearCopy && !p.exceedsMaxLag(writtenAt), err
}
