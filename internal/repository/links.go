package repository

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Links holds the links of a bucket, each under both of its names. A link takes the place of a pin that
// a copy of the bucket lacked: its owner deletes no key that the state of its holder protects.
type Links map[reponame.Name][]keys.Link

// ListLinks returns the links of the bucket. Only unchecked ones are ever deleted.
func ListLinks(ctx context.Context, store objstore.Store) (Links, error) {
	links := make(Links)
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.LinksRoot}) {
		if err != nil {
			return nil, err
		}
		if link, ok := keys.ParseAnyLinkKey(info.Key); ok {
			links[link.Owner] = append(links[link.Owner], link)
			links[link.Holder] = append(links[link.Holder], link)
		}
	}
	return links, nil
}

// StoreLinks adds links to the bucket.
func StoreLinks(ctx context.Context, store objstore.Store, links ...keys.Link) error {
	for _, link := range links {
		if err := objstore.PutShared(ctx, store, link.GetKey(), objstore.NewBody(nil)); err != nil {
			return fmt.Errorf("store %s: %w", link.GetKey(), err)
		}
	}
	return nil
}

// ListReportedSlots returns the links of name that have a MissingSlot. It may return one twice.
func (l Links) ListReportedSlots(name reponame.Name) []keys.Link {
	return slices.DeleteFunc(slices.Clone(l[name]), func(link keys.Link) bool { return link.MissingSlot == 0 })
}

// ListUnchecked returns the unchecked links that l lacks, and that lead the owners of missing to their holder.
func (l Links) ListUnchecked(missing []keys.Link) (unchecked []keys.Link) {
	for _, link := range missing {
		if link = keys.NewUncheckedLink(link.Owner, link.Holder); link.Owner != link.Holder && !slices.Contains(l[link.Holder], link) {
			unchecked = append(unchecked, link)
		}
	}
	return unchecked
}

// ListMissing returns the links that l lacks for source, a source of holderState, unless originState has its pin.
// Each owner of an inherited key needs one, and so does source.Name, from which a purge must find the holder.
func (l Links) ListMissing(originState *repostate.State, holder reponame.Name, holderState *repostate.State, source repostate.Source) (missing []keys.Link) {
	if HasCompletePin(originState, holder, holderState, source) {
		return nil
	}
	owners := map[reponame.Name]bool{source.Name: true}
	for _, protected := range holderState.ListPackEntries() {
		if owner, ok := keys.ParseRepository(protected.Key); ok && protected.AddedAt == source.AddedAt {
			owners[owner] = true
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(owners)) {
		if link := (keys.Link{Owner: owner, Holder: holder, AddedAt: source.AddedAt}); !slices.Contains(l[holder], link) {
			missing = append(missing, link)
		}
	}
	return missing
}
