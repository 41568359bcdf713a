package purge

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listLinkedHolders returns the names that depend on owner through a link in place of a pin.
func (p *Purger) listLinkedHolders(ctx context.Context, owner reponame.Name) (holders []reponame.Name, _ error) {
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.LinksRoot + string(owner) + "~"}) {
		if err != nil {
			return nil, err
		}
		link, ok := keys.ParseAnyLinkKey(info.Key)
		if !ok || link.Holder == owner && !link.IsUnchecked {
			continue
		} else if link.Holder == owner {
			return nil, fmt.Errorf("%w: recover has reported %s as damaged, or a repair has not finished its search for forks; "+
				"run: packlog recover, or, if only a repair was interrupted, packlog repair %[2]s", ErrNotErasable, owner)
		}
		holder, err := lineage.SyncRepository(ctx, p.Environment, link.Holder)
		if err != nil {
			return nil, fmt.Errorf("read what %s has inherited: %w", link.Holder, err)
		}
		if slices.ContainsFunc(holder.State.Sources, func(source repostate.Source) bool { return source.Name == owner }) ||
			slices.ContainsFunc(holder.State.ListLiveAndPinnedPacks(), func(pack *repostate.Pack) bool {
				keyOwner, _ := keys.ParseRepository(pack.Key)
				return keyOwner == owner
			}) {
			holders = append(holders, link.Holder)
		}
	}
	return slices.Compact(holders), nil
}
