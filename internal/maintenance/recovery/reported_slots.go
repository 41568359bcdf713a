package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// reportedSlotChecker carries the reports of earlier runs over. Any writer can take the slots that the end of a log
// lacks, and the log then looks complete. So a link records the last such slot until it has arrived, or
// Options.DiscardsMissingLogs gives it up. See journal/bugs/later-write-resolves-reported-slot.md.
type reportedSlotChecker struct {
	reader              *logReader
	drafts              *draftSet
	storedLinks         repository.Links
	discardsMissingLogs bool
}

// keepReportedSlots marks as damaged each name with a reported slot that may not have arrived.
func (c *reportedSlotChecker) keepReportedSlots(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Keys(c.storedLinks)) {
		for _, link := range c.storedLinks.ListReportedSlots(name) {
			d, err := c.drafts.loadDraft(ctx, name)
			if err != nil {
				return err
			} else if c.discardsMissingLogs || d.hasUploadMarker() {
				continue
			}
			reason, err := c.describeReportedSlot(ctx, d, link)
			if d.lacksReportedSlot = d.lacksReportedSlot || reason != ""; reason != "" && !d.isDamaged() {
				err = c.drafts.markDamaged(ctx, d, fmt.Sprintf("an earlier run has reported that its log lacks slot %d, and %s; to keep the log as it is, %s",
					link.MissingSlot, reason, discardAdvice))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// describeReportedSlot returns why the slot of link may not have arrived, or "". A slow clock can date a later write
// before the report, so the log must also account for all objects, changes by users and pins of the name.
func (c *reportedSlotChecker) describeReportedSlot(ctx context.Context, d *draft, link keys.Link) (reason string, _ error) {
	logPrefix := keys.GetPrefix(keys.LogRoot, d.name)
	if len(d.slots)+len(d.content) == 0 { // The operator may have deleted the name's keys.
		return c.describeUnheldPin(d), nil
	} else if d.head.state.Slot < link.MissingSlot {
		return "the log still ends before it; copy " + logPrefix, nil
	}
	record, err := c.reader.readIntactRecord(ctx, d.listing, link.MissingSlot)
	if err != nil {
		return "", err
	} else if record == nil || uint64(record.Time) > link.ReportedAt {
		return fmt.Sprintf("that slot was written after the report; copy %s, which loses the changes since then", logPrefix), nil
	}
	if err := c.reader.inventory.loadAttachments(ctx, d.listing, d.head.state.ListLiveAndPinnedPacks()...); err != nil {
		return "", err
	}
	isProtected := d.attachments.getProtectedKeys(d.head.state)
	for _, key := range (&draft{listing: d.listing, history: d.head}).listUndecidedKeys() {
		if isProtected[getProtectionKey(key)] {
			continue
		} else if !mayHoldObjects(key) {
			if changes, err := c.reader.readUploadedChanges(ctx, d.name, key); err != nil {
				return "", err
			} else if len(changes) == 0 {
				continue
			}
		}
		return fmt.Sprintf("no slot refers to %s; copy %s unless you have", key, logPrefix), nil
	}
	return c.describeUnheldPin(d), nil
}

// describeUnheldPin returns a reason for describeReportedSlot if another name has a pin of d that the log of d does not use, or "".
func (c *reportedSlotChecker) describeUnheldPin(d *draft) (reason string) {
	for _, owner := range c.drafts.byName {
		if slices.ContainsFunc(owner.state.Pins, func(pin repostate.Pin) bool {
			return pin.Holder == d.name && !repository.IsPinHeld(owner.name, pin, d.head.state)
		}) {
			return fmt.Sprintf("no slot refers to its pin in %s; copy %s unless you have", owner.name, keys.GetPrefix(keys.LogRoot, d.name))
		}
	}
	return ""
}
