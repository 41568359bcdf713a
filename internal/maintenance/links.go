package maintenance

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// loadLinkedKeys returns the keys and LFS prefixes that the holders of the name's links protect. A holder
// gains such a key only from another name that protects it, so their states may be read in any order.
func (c *collection) loadLinkedKeys(ctx context.Context) (map[string]bool, error) {
	isLinked := make(map[string]bool)
	for _, link := range c.links[c.repository.Name] {
		if link.Holder == c.repository.Name {
			continue
		}
		holder, err := c.syncRepository(ctx, link.Holder)
		if err != nil {
			return nil, fmt.Errorf("read what %s has inherited: %w", link.Holder, err)
		}
		for _, protected := range holder.state.GetProtectedPacks() {
			isLinked[protected.Key] = isLinked[protected.Key] || protected.AddedAt == link.AddedAt
		}
	}
	return isLinked, nil
}

func (c *collection) ownsLinks() bool {
	return slices.ContainsFunc(c.links[c.repository.Name], func(link keys.Link) bool { return link.Owner == c.repository.Name })
}

// markLinkedOwnersDue leads a sweep to each name that has kept keys for source because of a link.
func (c *collection) markLinkedOwnersDue(ctx context.Context, source repostate.Source) error {
	for _, link := range c.links[c.repository.Name] {
		if link.Holder == c.repository.Name && link.AddedAt == source.AddedAt {
			if err := c.putDueMarker(ctx, c.options.OpenRepository(link.Owner), c.readTime().Add(minDueDelay)); err != nil {
				return err
			}
		}
	}
	return nil
}

// listNamesOfLinks returns both names of each link whose holder still has that source.
func (m *Maintainer) listNamesOfLinks(ctx context.Context, links []keys.Link) (names []reponame.Name, _ error) {
	for _, link := range links {
		holder, err := m.syncRepository(ctx, link.Holder)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(holder.state.Sources, func(source repostate.Source) bool { return source.AddedAt == link.AddedAt }) {
			names = append(names, link.Owner, link.Holder)
		}
	}
	return names, nil
}
