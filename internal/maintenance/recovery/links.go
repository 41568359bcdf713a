package recovery

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// linkPlanner protects what no pin does. A damaged name whose last state is unknown may be a fork whose pin the
// copy lacks. Until a run finds no such name, unchecked links stop the collection of those names, and of each name
// whose log may lack a pin. See journal/bugs/collection-deletes-packs-of-fork-without-log.md.
type linkPlanner struct {
	drafts *draftSet
	clock  *objstore.Clock
	// storedLinks holds the links before the run, and obsoleteKeys the unchecked ones that it deletes.
	storedLinks  repository.Links
	obsoleteKeys []string
}

// linkUnpinnedHolders plans the links that take the place of each pin that the copy lacks.
func (l *linkPlanner) linkUnpinnedHolders(ctx context.Context) error {
	for _, holder := range l.drafts.listDrafts() {
		for _, source := range holder.state.Sources {
			origin, err := l.drafts.loadDraft(ctx, source.Name)
			if err != nil {
				return err
			}
			if links := l.storedLinks.ListMissing(origin.state, holder.name, holder.state, source); len(links) > 0 {
				holder.report.addAction("protect what it inherited from %s, whose log lacks its pin", source.Name)
				holder.links = append(holder.links, links...)
			}
			// A purge takes a repository that was created after the pin's sequence number for unrelated to holder.
			if !origin.isDamaged() && !origin.lacksWholeLog() {
				if err := origin.extendToSequence(source.PinID); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// planUncheckedLinks follows linkUnpinnedHolders. If every state is known, that has linked every fork, and no unchecked link is needed.
func (l *linkPlanner) planUncheckedLinks(context.Context) error {
	unknown := l.drafts.findUnknownState()
	if unknown == nil {
		for name, links := range l.storedLinks {
			for _, link := range links {
				if link.IsUnchecked && link.Owner == name {
					l.obsoleteKeys = append(l.obsoleteKeys, link.GetKey())
				}
			}
		}
		l.obsoleteKeys = slices.Compact(slices.Sorted(slices.Values(l.obsoleteKeys)))
		return nil
	}
	for _, d := range l.drafts.listDrafts() {
		link := keys.NewUncheckedLink(d.name, unknown.name)
		if d.hasUnknownState() {
			l.planReportedSlot(d) // It is stored first, since a repair would delete the other link without it.
			d.links = append(d.links, keys.NewUncheckedLink(d.name, d.name))
		} else if (d.mayLackPin() || d.hasFormerPacks) && !slices.Contains(l.storedLinks[d.name], link) {
			d.links = append(d.links, link)
			d.report.addAction("stop its collection until a later run, since the damaged %s may need its packs", unknown.name)
		}
	}
	return nil
}

// mayLackPin reports whether some key shows that the original log may have more slots than d keeps.
func (d *draft) mayLackPin() bool {
	return !d.isDamaged() && (d.lastValidSlot < d.report.LastKnownSlot || len(d.listUndecidedKeys()) > 0)
}

// planReportedSlot adds the link of a reportedSlotChecker for d, whose state is unknown, if its log lacks its end.
func (l *linkPlanner) planReportedSlot(d *draft) {
	link := keys.NewUncheckedLink(d.name, d.name)
	link.MissingSlot, link.ReportedAt = max(d.report.LastKnownSlot, 1), uint64(repostate.NewTimestamp(l.clock.ReadTime()))
	if d.mayLackLastSlot {
		link.MissingSlot = d.report.LastKnownSlot + 1
	}
	isStored := slices.ContainsFunc(l.storedLinks.ListReportedSlots(d.name), func(stored keys.Link) bool { return stored.MissingSlot >= link.MissingSlot })
	if link.MissingSlot > d.getLastSlot() && !isStored {
		d.links = append(d.links, link)
	}
}
