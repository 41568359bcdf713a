package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// A damaged name whose last state is unknown may be a fork whose pin the copy lacks. Until a run finds no such name, unchecked
// links stop the collection of those names, and of each name whose log may lack a pin. See journal/bugs/collection-deletes-packs-of-fork-without-log.md.

// hasUnknownState reports whether d is damaged and its last state cannot be read, so that it may use packs that its draft does not protect.
func (d *draft) hasUnknownState() bool {
	return d.isDamaged() && (d.state.Slot < max(d.report.LastKnownSlot, 1) || d.mayLackLastSlot || d.lacksReportedSlot)
}

// findUnknownState returns the draft with an unknown state that has the fewest slots, which a repair is least likely to resolve, or nil.
func (p *planner) findUnknownState() *draft {
	unknown := slices.DeleteFunc(p.listDrafts(), func(d *draft) bool { return !d.hasUnknownState() })
	if len(unknown) == 0 {
		return nil
	}
	return slices.MinFunc(unknown, func(left, right *draft) int { return cmp.Compare(len(left.slots), len(right.slots)) })
}

// planUncheckedLinks follows linkUnpinnedHolders. If every state is known, that has linked every fork, and no unchecked link is needed.
func (p *planner) planUncheckedLinks(context.Context) error {
	unknown := p.findUnknownState()
	if unknown == nil {
		for name, links := range p.storedLinks {
			for _, link := range links {
				if link.IsUnchecked && link.Owner == name {
					p.obsoleteLinkKeys = append(p.obsoleteLinkKeys, link.GetKey())
				}
			}
		}
		p.obsoleteLinkKeys = slices.Compact(slices.Sorted(slices.Values(p.obsoleteLinkKeys)))
		return nil
	}
	for _, d := range p.listDrafts() {
		link := keys.NewUncheckedLink(d.name, unknown.name)
		if d.hasUnknownState() {
			p.planReportedSlot(d) // It is stored first, since a repair would delete the other link without it.
			d.links = append(d.links, keys.NewUncheckedLink(d.name, d.name))
		} else if d.mayLackPin() && !slices.Contains(p.storedLinks[d.name], link) {
			d.links = append(d.links, link)
			d.report.addAction("stop its collection until a later run, since the damaged %s may be a fork", unknown.name)
		}
	}
	return nil
}

// mayLackPin reports whether some key shows that the original log may have more slots than d keeps.
func (d *draft) mayLackPin() bool {
	return !d.isDamaged() && (d.lastValidSlot < d.report.LastKnownSlot || len(d.listUndecidedKeys()) > 0)
}
