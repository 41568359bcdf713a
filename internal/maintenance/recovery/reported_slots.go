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

// Any writer can take the slots that the end of a log lacks, and the log then looks complete. So a link records the last
// such slot until it has arrived, or DiscardsMissingLogs gives it up. See journal/bugs/later-write-resolves-reported-slot.md.

// planReportedSlot adds that link for d, whose state is unknown, if its log lacks its end.
func (p *planner) planReportedSlot(d *draft) {
	link := keys.NewUncheckedLink(d.name, d.name)
	link.MissingSlot, link.ReportedAt = max(d.report.LastKnownSlot, 1), uint64(repostate.NewTimestamp(p.Clock.ReadTime()))
	if d.mayLackLastSlot {
		link.MissingSlot = d.report.LastKnownSlot + 1
	}
	isStored := slices.ContainsFunc(p.storedLinks.ListReportedSlots(d.name), func(stored keys.Link) bool { return stored.MissingSlot >= link.MissingSlot })
	if link.MissingSlot > d.getLastSlot() && !isStored {
		d.links = append(d.links, link)
	}
}

// keepReportedSlots marks as damaged each name with a reported slot that may not have arrived.
func (p *planner) keepReportedSlots(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Keys(p.storedLinks)) {
		for _, link := range p.storedLinks.ListReportedSlots(name) {
			d, err := p.loadDraft(ctx, name)
			if err != nil {
				return err
			} else if p.DiscardsMissingLogs || d.hasUploadMarker() {
				continue
			}
			reason, err := p.describeReportedSlot(ctx, d, link)
			if d.lacksReportedSlot = d.lacksReportedSlot || reason != ""; reason != "" && !d.isDamaged() {
				err = p.markDamaged(ctx, d, fmt.Sprintf("an earlier run has reported that its log lacks slot %d, and %s; to keep the log as it is, "+
					"first copy every other missing log that you keep, and then run recover with --discard-missing-logs", link.MissingSlot, reason))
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
func (p *planner) describeReportedSlot(ctx context.Context, d *draft, link keys.Link) (reason string, _ error) {
	logPrefix := keys.GetPrefix(keys.LogRoot, d.name)
	if len(d.slots)+len(d.content) == 0 { // The operator has deleted the name's keys. keepOldPins covers its pins.
		return "", nil
	} else if d.head.state.Slot < link.MissingSlot {
		return "the log still ends before it; copy " + logPrefix, nil
	}
	record, err := p.readIntactRecord(ctx, d.listing, link.MissingSlot)
	if err != nil {
		return "", err
	} else if record == nil || uint64(record.Time) > link.ReportedAt {
		return fmt.Sprintf("that slot was written after the report; copy %s, which loses the changes since then", logPrefix), nil
	}
	isProtected := d.head.state.GetProtectedKeys()
	for _, key := range (&draft{listing: d.listing, history: d.head}).listUndecidedKeys() {
		if isProtected[getProtectionKey(key)] {
			continue
		} else if !mayHoldObjects(key) {
			if changes, err := p.readAnnouncedChanges(ctx, d.name, key); err != nil {
				return "", err
			} else if len(changes) == 0 {
				continue
			}
		}
		return fmt.Sprintf("no slot refers to %s; copy %s unless you have", key, logPrefix), nil
	}
	for _, owner := range p.drafts {
		if slices.ContainsFunc(owner.state.Pins, func(pin repostate.Pin) bool {
			return pin.Holder == d.name && !repository.IsPinHeld(owner.name, pin, d.head.state)
		}) {
			return fmt.Sprintf("no slot refers to its pin in %s; copy %s unless you have", owner.name, logPrefix), nil
		}
	}
	return "", nil
}

// deleteReportedSlots takes an undamaged draft. Its other link to itself stays while any state is unknown.
func (p *planner) deleteReportedSlots(ctx context.Context, d *draft) error {
	var linkKeys []string
	for _, link := range p.storedLinks.ListReportedSlots(d.name) {
		linkKeys = append(linkKeys, link.GetKey())
	}
	return p.deleteKeys(ctx, slices.Compact(linkKeys))
}
