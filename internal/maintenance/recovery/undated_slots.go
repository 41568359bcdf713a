package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A missing slot was written after its predecessor, and before the next stored slot. If only the predecessor is
// older than MaxLag, lag and an old loss can leave the same slots. See journal/bugs/recover-rolls-back-old-gap.md.

// keepUndatedSlots marks d as damaged if the slot after d.head is missing and may be older than MaxLag.
func (p *planner) keepUndatedSlots(ctx context.Context, d *draft) error {
	head := d.head.state
	if p.DiscardsMissingLogs || d.hasUploadMarker() || d.lacksWholeLog() || head.Slot > 0 && !p.exceedsMaxLag(head.Time.ToTime()) {
		return nil
	}
	reason, err := p.describeUndatedSlots(ctx, d)
	if err != nil || reason == "" {
		return err
	}
	d.mayLackLastSlot = d.report.LastKnownSlot == head.Slot
	return p.markDamaged(ctx, d, fmt.Sprintf("%s; copy %s; to discard the changes after slot %d instead, first copy every other missing log that you keep, "+
		"and then run recover with --discard-missing-logs", reason, keys.GetPrefix(keys.LogRoot, d.name), head.Slot))
}

// describeUndatedSlots returns why the slot after d.head may be old, or "" if it is recent or nothing shows that it existed.
func (p *planner) describeUndatedSlots(ctx context.Context, d *draft) (reason string, _ error) {
	headSlot := d.head.state.Slot
	next, later, err := p.readSlotsAfterHead(ctx, d)
	if err != nil || next != nil && next.Slot == headSlot+1 { // listDefects has dated it.
		return "", err
	}
	uploadTimes, err := p.readCandidateUploadTimes(ctx, d, later)
	switch {
	case err != nil:
		return "", err
	case slices.ContainsFunc(uploadTimes, p.exceedsMaxLag):
		return fmt.Sprintf("its log lacks slot %d, which may have held an upload that is older than --max-lag", headSlot+1), nil
	case d.report.LastKnownSlot == headSlot:
		return "", nil
	case len(uploadTimes) == 0 && !d.endsAtCheckpoint():
		return fmt.Sprintf("its log lacks slot %d, and no upload shows that slot to be recent", headSlot+1), nil
	}
	hasOriginalTimes, err := p.hasOriginalTimes(ctx, d, next, uploadTimes)
	if err != nil || hasOriginalTimes {
		return "", err
	}
	return fmt.Sprintf("its log lacks slot %d, and the copy has no modification times that date the later changes", headSlot+1), nil
}

// endsAtCheckpoint reports whether d.head ends at the last stored slot and at a checkpoint, as the log of an idle repository does.
// A copying tool that takes longer than the grace period may get that log, and only the repack of the uploads that follow it.
func (d *draft) endsAtCheckpoint() bool {
	return d.getLastSlot() == d.head.state.Slot && slices.ContainsFunc(d.derivedKeys, func(key string) bool {
		checkpoint, isCheckpoint := keys.ParseCheckpointKey(key)
		return isCheckpoint && checkpoint.Slot == d.head.state.Slot
	})
}

// readSlotsAfterHead returns the first intact record after d.head, or nil, and the decisions of all such records.
func (p *planner) readSlotsAfterHead(ctx context.Context, d *draft) (next *repostate.Record, later *history, _ error) {
	later = newHistory(nil)
	for _, slot := range slices.Backward(d.listSlotsAfter(d.head.state.Slot)) {
		if record, err := p.readIntactRecord(ctx, d.listing, slot); err != nil {
			return nil, nil, err
		} else if record != nil {
			later.addDecisions(record)
			next = record
		}
	}
	return next, later, nil
}

// readCandidateUploadTimes returns the times of the uploads that the slot after d.head may have accepted, and that neither d.head nor later decides.
// It omits an old one that holds no change by a user, such as a pin, which a link replaces.
func (p *planner) readCandidateUploadTimes(ctx context.Context, d *draft, later *history) ([]time.Time, error) {
	head := d.head.state
	return p.readUploadTimes(ctx, d, func(key string, upload keys.Upload) bool {
		isOpen := upload.Base <= head.Slot && head.Slot < upload.Expiry && (!upload.HasPack || upload.Base >= head.Floor)
		return isOpen && !d.head.isDecided(key) && !later.isDecided(key)
	})
}

// checkSlotAfterDefect takes a damaged draft. An upload that followed its last stored slot may belong to a missing one.
func (p *planner) checkSlotAfterDefect(ctx context.Context, d *draft) error {
	lastSlot := d.getLastSlot()
	if p.DiscardsMissingLogs || d.report.LastKnownSlot != lastSlot {
		return nil
	}
	uploadTimes, err := p.readUploadTimes(ctx, d, func(_ string, upload keys.Upload) bool { return upload.Base == lastSlot })
	d.mayLackLastSlot = len(uploadTimes) > 0
	return err
}

// readUploadTimes returns the times of the selected uploads of d. It omits old ones without a user's change.
func (p *planner) readUploadTimes(ctx context.Context, d *draft, isSelected func(key string, upload keys.Upload) bool) (uploadTimes []time.Time, _ error) {
	for key, info := range d.content {
		if upload, isUpload := keys.ParseUploadKey(key); !isUpload || info.Size == 0 || !isSelected(key, upload) {
			continue
		}
		writtenAt, err := p.readOriginalTime(ctx, info)
		if err != nil {
			return nil, err
		}
		if p.exceedsMaxLag(writtenAt) {
			if changes, err := p.readAnnouncedChanges(ctx, d.name, key); err != nil {
				return nil, err
			} else if len(changes) == 0 {
				continue
			}
		}
		uploadTimes = append(uploadTimes, writtenAt)
	}
	return uploadTimes, nil
}

// hasOriginalTimes reports whether uploadTimes are not those of a copying tool. next is the first intact record after d.head, or nil.
func (p *planner) hasOriginalTimes(ctx context.Context, d *draft, next *repostate.Record, uploadTimes []time.Time) (bool, error) {
	head := d.head.state
	precedesNext := next != nil && slices.ContainsFunc(uploadTimes, func(writtenAt time.Time) bool { return !writtenAt.After(next.Time.ToTime()) })
	if head.Slot == 0 {
		return precedesNext, nil
	}
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.GetSlotKey(d.name, head.Slot)}) {
		if err != nil {
			return false, err
		}
		storedAt, err := p.readOriginalTime(ctx, info)
		isOfEarlierCopy := p.exceedsMaxLag(storedAt) && precedesNext // Such as a restore from a backup.
		return storedAt.Sub(head.Time.ToTime()) <= p.MaxLag || isOfEarlierCopy, err
	}
	return false, nil
}
