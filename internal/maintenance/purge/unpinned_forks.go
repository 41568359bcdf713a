package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentLogReads bounds the logs that scanCreations reads at once.
const maxConcurrentLogReads = 64

// listUnpinnedHolders returns the sorted names that may have had a fork or new name of source whose pin its log lacks.
// Links name those that a repair or recovery has found. With hasLostSlot, it also reads every log of the bucket.
func (p *Purger) listUnpinnedHolders(ctx context.Context, source reponame.Name, hasLostSlot bool) (holders []reponame.Name, _ error) {
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.LinksRoot + string(source) + "~"}) {
		if err != nil {
			return nil, err
		} else if link, ok := keys.ParseAnyLinkKey(info.Key); ok && !link.IsUnchecked {
			holders = append(holders, link.Holder)
		}
	}
	if hasLostSlot {
		scanned, err, _ := p.creationScans.Do("", func() (any, error) { return p.scanCreations(ctx) })
		if err != nil {
			return nil, fmt.Errorf("a slot is lost, and the search of all logs has failed: %w", err)
		}
		holders = append(holders, scanned.(map[reponame.Name][]reponame.Name)[source]...)
	}
	return slices.Compact(slices.Sorted(slices.Values(holders))), nil
}

// scanCreations returns, by its name, the names whose logs have a creation from each source. It skips a log whose creations are lost.
func (p *Purger) scanCreations(ctx context.Context) (map[reponame.Name][]reponame.Name, error) {
	var mutex sync.Mutex
	holdersBySource := make(map[reponame.Name][]reponame.Name)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLogReads)
	for name, err := range namescan.ScanNames(ctx, objstore.ConfirmListings(p.Store), namescan.Query{Prefixes: []string{""}, Limit: objstore.MaxPageKeys}) {
		if err != nil || groupContext.Err() != nil {
			return nil, errors.Join(err, group.Wait(), ctx.Err())
		}
		group.Go(panicguard.Wrap(func() error {
			holder, err := p.loadWholeLog(groupContext, name)
			if errors.Is(err, repostate.ErrDamaged) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, incarnation := range holder.Incarnations {
				if source := incarnation.Source.Name; source != "" {
					holdersBySource[source] = append(holdersBySource[source], name)
				}
			}
			return err
		}))
	}
	return holdersBySource, group.Wait()
}

// loadWholeLog returns a segment of name without an Incarnation.
func (p *Purger) loadWholeLog(ctx context.Context, name reponame.Name) (log lineage.LogSegment, err error) {
	if log.SyncedRepository, err = lineage.SyncRepository(ctx, p.Environment, name); err == nil {
		log.Incarnations, err = log.NameHistory.LoadRepositoryIDs(ctx, log.State)
	}
	return log, err
}
