package maintenance

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// recordLinks connects the repository to source and to the owners of what it inherited from
// that, for a purge. A replacement pin cannot, if the restored log of source holds no repository.
func (c *collection) recordLinks(ctx context.Context, state *repostate.State, source repostate.Source) error {
	owners := map[reponame.Name]bool{source.Name: true}
	for _, protected := range state.GetProtectedPacks() {
		if owner, ok := keys.ParseRepository(protected.Key); ok && protected.AddedAt == source.AddedAt {
			owners[owner] = true
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(owners)) {
		link := keys.Link{Owner: owner, Holder: c.repository.Name, AddedAt: source.AddedAt}
		if err := c.options.Store.Put(ctx, link.GetKey(), objstore.NewBody(nil)); err != nil {
			return err
		}
	}
	return nil
}

// listLinks returns the links of the bucket, each under both of its names.
func (m *Maintainer) listLinks(ctx context.Context) (map[reponame.Name][]keys.Link, error) {
	links := make(map[reponame.Name][]keys.Link)
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.LinksRoot}) {
		if err != nil {
			return nil, err
		}
		if link, ok := keys.ParseLinkKey(info.Key); ok {
			links[link.Owner] = append(links[link.Owner], link)
			links[link.Holder] = append(links[link.Holder], link)
		}
	}
	return links, nil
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
