package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const discardAdvice = "first copy every other missing log that you keep, and then run recover with --discard-missing-logs"

// missingSlotChecker finds the logs that the copy cannot show to be whole. No key says what a missing slot held, and lag
// leaves the same keys as an old loss, so only the operator can give such a slot up. See journal/recovery-without-times.md.
type missingSlotChecker struct {
	reader              *logReader
	drafts              *draftSet
	lag                 *lagLimit
	discardsMissingLogs bool
}

// checkMissingSlots marks as damaged each name whose log lacks slots by the evidence of its own keys, of a pin or of a rename.
func (c *missingSlotChecker) checkMissingSlots(ctx context.Context) error {
	if c.discardsMissingLogs {
		return c.keepPacksOfUnknownForks(ctx)
	}
	for _, d := range c.drafts.listUndamagedDrafts() {
		if err := c.checkOwnKeys(ctx, d); err != nil {
			return err
		}
	}
	for _, d := range c.drafts.listDrafts() {
		if err := cmp.Or(c.checkOldPins(ctx, d), c.checkReleasedRenames(ctx, d)); err != nil {
			return err
		}
	}
	return nil
}

func (c *missingSlotChecker) checkOwnKeys(ctx context.Context, d *draft) error {
	head := d.head.state
	switch {
	case d.lacksWholeLog():
		if d.lacksSlots() || len(d.slots) == 0 && len(d.content) > 0 { // An earlier run that wrote slots has decided on the content.
			return c.markMissingSlot(ctx, d, "other keys of it remain")
		}
	case d.lacksSlots():
		return c.markMissingSlot(ctx, d, fmt.Sprintf("other keys show that it had %d slots", d.report.LastKnownSlot))
	case c.lag.isExceeded(head.Time.ToTime()): // After a recent slot, such an upload is recent too, and is reported as possibly lost.
		key, err := c.findUserUpload(ctx, d, func(key string, upload keys.Upload) bool {
			return head.Slot < upload.Expiry && (!upload.HasPack || upload.Base >= head.Floor) && !d.head.isDecided(key)
		})
		if key == "" {
			return err
		}
		return c.markMissingSlot(ctx, d, "that slot may have accepted "+key)
	}
	return nil
}

// checkOldPins checks the holders of the old pins of owner. A fork needs no key but its log, and collection releases the pin of a failed one within hours.
func (c *missingSlotChecker) checkOldPins(ctx context.Context, owner *draft) error {
	for _, pin := range owner.state.Pins {
		if pin.Holder == "" || !c.lag.isExceeded(pin.Time.ToTime()) {
			continue
		}
		holder, err := c.drafts.loadDraft(ctx, pin.Holder)
		if err != nil {
			return err
		}
		head := holder.head.state
		if head.Slot == 0 || pin.Kind == repostate.ForkPin && max(head.CreatedSlot, head.ValidationFloor) <= pin.HolderSlot {
			if err := c.markMissingSlot(ctx, holder, fmt.Sprintf("its pin in slot %d of %s is old", pin.Slot, owner.name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReleasedRenames checks the targets that have released the packs of source. Each had slots after its creation.
func (c *missingSlotChecker) checkReleasedRenames(ctx context.Context, source *draft) error {
	for _, rename := range source.head.listUnresolvedDepartures() {
		if _, isPinned := source.head.findCompletePin(rename); isPinned {
			continue
		}
		target, err := c.drafts.loadDraft(ctx, rename.Target)
		if err == nil && !target.head.hasReceived(rename, source.head.state) {
			err = c.markMissingSlot(ctx, target, fmt.Sprintf("%s was renamed to it in slot %d", source.name, rename.redirectSlot))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// markMissingSlot does nothing for a name that is damaged already, or on which an interrupted run has decided.
func (c *missingSlotChecker) markMissingSlot(ctx context.Context, d *draft, evidence string) error {
	if d.isDamaged() || d.hasUploadMarker() {
		return nil
	}
	head, logPrefix := d.head.state, keys.GetPrefix(keys.LogRoot, d.name)
	if d.mayLackLastSlot = !d.lacksSlots(); d.lacksWholeLog() {
		return c.drafts.markDamaged(ctx, d, fmt.Sprintf("its whole log is missing, and %s; copy %s; to discard the repository instead, %s", evidence, logPrefix, discardAdvice))
	}
	return c.drafts.markDamaged(ctx, d, fmt.Sprintf("its log lacks slot %d, and %s; copy %s; to discard the changes after slot %d instead, %s",
		head.Slot+1, evidence, logPrefix, d.lastValidSlot, discardAdvice))
}

// keepPacksOfUnknownForks keeps the objects of each missing log while a damaged name has an unknown state, which may have inherited them.
func (c *missingSlotChecker) keepPacksOfUnknownForks(ctx context.Context) error {
	unknown := c.drafts.findUnknownState()
	for _, d := range c.drafts.listUndamagedDrafts() {
		if unknown != nil && d.lacksWholeLog() && slices.ContainsFunc(d.listUndecidedKeys(), mayHoldObjects) {
			damage := fmt.Sprintf("its whole log is missing, and the damaged %s may be its fork; resolve that first", unknown.name)
			if err := c.drafts.markDamaged(ctx, d, damage); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkEndsOfDamagedLogs sets mayLackLastSlot for each damaged name, whatever its damage, that has an upload from after its last stored slot.
func (c *missingSlotChecker) checkEndsOfDamagedLogs(ctx context.Context) error {
	for _, d := range c.drafts.listDrafts() {
		lastSlot := d.getLastSlot()
		if c.discardsMissingLogs || !d.isDamaged() || d.mayLackLastSlot || lastSlot == 0 || d.report.LastKnownSlot != lastSlot {
			continue
		}
		key, err := c.findUserUpload(ctx, d, func(_ string, upload keys.Upload) bool { return upload.Base == lastSlot })
		if d.mayLackLastSlot = key != ""; err != nil {
			return err
		}
	}
	return nil
}

// findUserUpload returns the key of a selected upload of d that holds a change by a user, or "". A lost pin is no such change, since a link replaces it.
func (c *missingSlotChecker) findUserUpload(ctx context.Context, d *draft, isSelected func(key string, upload keys.Upload) bool) (string, error) {
	for _, key := range slices.Sorted(maps.Keys(d.content)) {
		if upload, isUpload := keys.ParseUploadKey(key); !isUpload || d.content[key].Size == 0 || !isSelected(key, upload) {
			continue
		}
		if changes, err := c.reader.readUploadedChanges(ctx, d.name, key); err != nil {
			return "", err
		} else if len(changes) > 0 {
			return key, nil
		}
	}
	return "", nil
}
