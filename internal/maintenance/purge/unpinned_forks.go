package purge

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentLogReads bounds the logs that ScanCreations reads at once.
const maxConcurrentLogReads = 64

// CreationIndex holds the creations by forks and renames in the whole bucket. The zero value has none.
type CreationIndex struct {
	// holdersBySource maps the name of a source to the names whose logs have a creation from it.
	holdersBySource map[reponame.Name][]reponame.Name
	lost            lostCreations
}

// listUnpinnedHolders returns the sorted names that may have had a fork or new name of source whose pin its log lacks.
// Links name those that a repair or recovery has found.
func (p *Purger) listUnpinnedHolders(ctx context.Context, source reponame.Name, creations CreationIndex) ([]reponame.Name, error) {
	holders := slices.Clone(creations.holdersBySource[source])
	for info, err := range objstore.ListAll(ctx, p.Store, objstore.ListQuery{Prefix: keys.LinksRoot + string(source) + "~"}) {
		if err != nil {
			return nil, err
		} else if link, ok := keys.ParseAnyLinkKey(info.Key); ok && !link.IsUnchecked {
			holders = append(holders, link.Holder)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(holders))), nil
}

// ScanCreations reads every log of the bucket, because a log that has lost its end equals one that never had a fork.
// It skips a log whose creations are lost or unreadable.
func (p *Purger) ScanCreations(ctx context.Context) (CreationIndex, error) {
	lost, err := p.scanLostCreations(ctx)
	if err != nil {
		return CreationIndex{}, err
	}
	logs := repolog.NewClient(objstore.WithoutWrites(transfer.DetectCorruption(p.Store)), repolog.Options{Logger: p.Logger})
	defer logs.Close()
	var mutex sync.Mutex
	holdersBySource := make(map[reponame.Name][]reponame.Name)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLogReads)
	for name, err := range namescan.ScanNames(ctx, objstore.ConfirmListings(p.Store), namescan.Query{Prefixes: []string{""}, Limit: objstore.MaxPageKeys}) {
		if err != nil || groupContext.Err() != nil {
			return CreationIndex{}, errors.Join(err, group.Wait(), ctx.Err())
		}
		group.Go(panicguard.Wrap(func() error {
			sources, err := listSourceNames(groupContext, logs.Open(name))
			mutex.Lock()
			defer mutex.Unlock()
			for _, source := range sources {
				holdersBySource[source] = append(holdersBySource[source], name)
			}
			if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, objstore.ErrCorrupt) {
				return nil
			}
			return err
		}))
	}
	return CreationIndex{holdersBySource, lost}, group.Wait()
}

// listSourceNames returns the source of each fork or rename that has created a repository in log. With an error, it returns those before that.
func listSourceNames(ctx context.Context, log *repolog.Log) (sources []reponame.Name, _ error) {
	state, err := log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	for record, err := range log.History.ReadRecords(ctx, 1, state.FirstSlot) {
		if err != nil {
			return sources, err
		}
		sources = appendSourceNames(sources, record)
	}
	return sources, nil
}

// appendSourceNames appends the source of each fork or rename that record has accepted.
func appendSourceNames(sources []reponame.Name, record *repostate.SlotRecord) []reponame.Name {
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && create.Source != nil && decision.Verdict.IsAccepted() {
			sources = append(sources, create.Source.Name)
		}
	}
	return sources
}

// loadWholeLog returns a segment of name without an Incarnation.
func (p *Purger) loadWholeLog(ctx context.Context, name reponame.Name) (log lineage.LogSegment, err error) {
	if log.SyncedRepository, err = lineage.SyncRepository(ctx, p.Environment, name); err == nil {
		log.Incarnations, err = log.NameHistory.LoadRepositoryIDs(ctx, log.State)
	}
	return log, err
}
