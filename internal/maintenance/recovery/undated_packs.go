package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// An old repository whose log is missing can have the same keys, with the same times, as one that was created during the copy.
// So only the operator decides to discard one. See journal/bugs/recover-deletes-packs-of-missing-log.md.

// keepUndatedPacks marks as damaged each name whose whole log is missing, unless DiscardsMissingLogs applies to it.
func (p *planner) keepUndatedPacks(ctx context.Context) error {
	if p.DiscardsMissingLogs {
		return p.keepPacksOfUnknownForks(ctx)
	}
	isProtected := p.listProtectedKeys()
	for _, d := range p.listUndamagedDrafts() {
		if !d.lacksWholeLog() || d.hasUploadMarker() {
			continue
		}
		remainingKeys := slices.DeleteFunc(d.listUndecidedKeys(), func(key string) bool { // An earlier run has left these to a fork, known or not.
			return len(d.slots) > 0 && (isProtected[getProtectionKey(key)] || strings.HasPrefix(key, keys.UploadsRoot) && parseBaseSlot(key) < d.state.Floor)
		})
		if len(remainingKeys) > 0 || d.report.LastKnownSlot > d.getLastSlot() {
			if err := p.markLogMissing(ctx, d, "other keys of it remain"); err != nil {
				return err
			}
		}
	}
	return p.keepOldPins(ctx)
}

// keepPacksOfUnknownForks keeps the objects of each missing log while a damaged name has an unknown state, which may have inherited them.
func (p *planner) keepPacksOfUnknownForks(ctx context.Context) error {
	unknown := p.findUnknownState()
	for _, d := range p.listUndamagedDrafts() {
		if unknown != nil && d.lacksWholeLog() && slices.ContainsFunc(d.listUndecidedKeys(), mayHoldObjects) {
			damage := fmt.Sprintf("its whole log is missing, and the damaged %s may be its fork; resolve that first", unknown.name)
			if err := p.markDamaged(ctx, d, damage); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepOldPins marks as damaged each name without a slot that has an old pin. A fork needs no key but its log.
func (p *planner) keepOldPins(ctx context.Context) error {
	for _, owner := range p.listDrafts() {
		for _, pin := range owner.state.Pins {
			if pin.Holder == "" || !p.exceedsMaxLag(pin.Time.ToTime()) {
				continue
			}
			holder, err := p.loadDraft(ctx, pin.Holder)
			if err == nil && len(holder.slots) == 0 && !holder.isDamaged() && !holder.hasUploadMarker() {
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

// hasUploadMarker reports whether an interrupted run has begun to change the name. That run may have deleted every slot.
func (d *draft) hasUploadMarker() bool {
	_, isListed := d.content[getUploadMarkerKey(d.name)]
	return isListed
}

// mayHoldObjects reports whether a content key is a pack or a Git LFS object, and not only a manifest.
func mayHoldObjects(key string) bool {
	upload, isUpload := keys.ParseUploadKey(key)
	return !isUpload || upload.HasPack
}
