package collection

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// loadLinkedKeys returns the LFS prefixes, and at least those keys of objects, that the holders of the name's links protect.
// A holder gains such a key only from another name that protects it, so their states may be read in any order.
func (c *collection) loadLinkedKeys(ctx context.Context, objects []storedObject) (map[string]bool, error) {
	isLinked := make(map[string]bool)
	for _, link := range c.links[c.Repository.Name] {
		if link.Holder == c.Repository.Name || link.IsUnchecked {
			continue
		}
		holder, err := lineage.SyncRepository(ctx, c.Environment, link.Holder)
		if err != nil {
			return nil, fmt.Errorf("read what %s has inherited: %w", link.Holder, err)
		}
		addKey := func(key string, owner *repostate.Pack) {
			isLinked[key] = isLinked[key] || owner.AddedAt == link.AddedAt
		}
		for _, file := range protection.ListNamedFiles(holder.State) {
			addKey(file.Key, file.Pack)
		}
		if err := c.matcher.VisitAttachments(ctx, holder.State.ListLiveAndPinnedPacks(), listUnnamedKeys(objects, nil), addKey); err != nil {
			return nil, fmt.Errorf("list what %s has inherited: %w", link.Holder, err)
		}
	}
	return isLinked, nil
}

func (c *collection) ownsLinks() bool {
	return slices.ContainsFunc(c.links[c.Repository.Name], func(link keys.Link) bool { return link.Owner == c.Repository.Name && !link.IsUnchecked })
}

// checkReportedSlots returns an error if a write to the log of name could take a slot that recover has reported as missing.
func (c *collection) checkReportedSlots(name reponame.Name) error {
	if reported := c.links.ListReportedSlots(name); len(reported) > 0 {
		return fmt.Errorf("recover has reported that the log of %s lacks slot %d, so %w; copy that log first, or add --discard-missing-logs",
			name, reported[0].MissingSlot, ErrNeedsRecovery)
	}
	return nil
}

// listUncheckedHolders returns the holders of the name's unchecked links, or an error if a repair or recovery has yet to search for them.
func (c *collection) listUncheckedHolders() (holders []reponame.Name, _ error) {
	if err := c.checkReportedSlots(c.Repository.Name); err != nil {
		return nil, err
	}
	for _, link := range c.links[c.Repository.Name] {
		switch {
		case !link.IsUnchecked || link.Owner != c.Repository.Name:
		case link.Holder == link.Owner:
			return nil, fmt.Errorf("recover has reported %s as damaged, or a repair of it has not finished its search for forks, so %w: "+
				"packlog recover, or, if only a repair was interrupted, packlog repair %[1]s", link.Owner, errNeedsRepair)
		default:
			holders = append(holders, link.Holder)
		}
	}
	return holders, nil
}

// markLinkedOwnersDue leads a sweep to each name that has kept keys for source because of a link.
func (c *collection) markLinkedOwnersDue(ctx context.Context, source repostate.Source) error {
	for _, link := range c.links[c.Repository.Name] {
		if link.Holder == c.Repository.Name && link.AddedAt == source.AddedAt {
			if err := c.PutDueMarker(ctx, c.OpenRepository(link.Owner), c.Clock.ReadTime().Add(minDueDelay)); err != nil {
				return err
			}
		}
	}
	return nil
}
