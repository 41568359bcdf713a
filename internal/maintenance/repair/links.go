package repair

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/namescan"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Only its pin leads from a source to a fork or a new name. If a log may have lost a pin, the repair
// searches the other logs for its holder, and stores links. See journal/bugs/repair-unpins-fork.md.

// maxConcurrentHolderReads bounds the logs that the search reads at once.
const maxConcurrentHolderReads = 64

// holderSearch links the repositories that descend from one of sources without a pin.
type holderSearch struct {
	store   objstore.Store
	logs    *repolog.Client
	links   repository.Links
	sources map[reponame.Name]bool
	// readsAllNames is false if a holder must be recent, and so has an upload.
	readsAllNames bool
}

// startHolderSearch precedes the Reset. It stops the collection of the repaired log if that may lack a pin.
func (p *Plan) startHolderSearch(ctx context.Context, logs *repolog.Client) (*holderSearch, error) {
	links, err := repository.ListLinks(ctx, p.store)
	search := &holderSearch{store: objstore.ConfirmListings(p.store), logs: logs, links: links, sources: map[reponame.Name]bool{}}
	if err != nil {
		return nil, err
	}
	isUnfinished := slices.Contains(links[p.name], keys.NewUncheckedLink(p.name, p.name))
	mayLackOperation := len(p.UnexplainedSlots)+len(p.Ambiguous)+len(p.DiscardedRecords) > 0
	if search.readsAllNames = isUnfinished || mayLackOperation && p.lastUnprovenSlot > 0; search.readsAllNames || p.lastUnprovenSlot > 0 {
		err = search.addSource(ctx, p.name)
	}
	return search, err
}

func (s *holderSearch) addSource(ctx context.Context, name reponame.Name) error {
	s.sources[name] = true
	return repository.StoreLinks(ctx, s.store, keys.NewUncheckedLink(name, name))
}

// linkHolders follows the Reset of name. It also covers the sources that lack the pin of name, or of a holder of its unchecked links.
func (s *holderSearch) linkHolders(ctx context.Context, name reponame.Name) error {
	var checkedLinks []keys.Link
	for _, link := range append(slices.Clone(s.links[name]), keys.NewUncheckedLink(name, name)) {
		if !link.IsUnchecked {
			continue
		}
		if err := s.addSourcesWithoutPin(ctx, link.Holder); s.mayReportDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		if link.Holder != link.Owner {
			checkedLinks = append(checkedLinks, link)
		}
	}
	if len(s.sources) > 0 {
		if err := s.searchNames(ctx); err != nil {
			return fmt.Errorf("search for the forks of %v, which are not collected until that succeeds; run repair again: %w", slices.Sorted(maps.Keys(s.sources)), err)
		}
	}
	return s.deleteUncheckedLinks(ctx, checkedLinks)
}

// wasBlocked reports whether name had an unchecked link to itself before this repair, as it has while recover finds its state unknown.
func (s *holderSearch) wasBlocked(name reponame.Name) bool {
	return slices.Contains(s.links[name], keys.NewUncheckedLink(name, name))
}

// deleteReportedSlots deletes the link of each reported slot that p or an earlier repair has rebuilt, and sets p.UnresolvedSlot. Only recover resolves any other.
func (s *holderSearch) deleteReportedSlots(ctx context.Context, p *Plan) error {
	for _, link := range s.links.ListReportedSlots(p.name) {
		isRebuilt := slices.ContainsFunc(p.Records, func(record *repostate.SlotRecord) bool { return record.Slot == link.MissingSlot })
		if !isRebuilt && !p.stored.lastReset.SupersedesSlot(link.MissingSlot) { // A repair may have crashed after its Reset.
			p.UnresolvedSlot = link.MissingSlot
			continue
		}
		if err := s.store.Delete(ctx, link.GetKey()); err != nil {
			return err
		}
		s.links[p.name] = slices.DeleteFunc(s.links[p.name], func(stored keys.Link) bool { return stored == link })
	}
	return nil
}

// deleteUncheckedLinks deletes checkedLinks, and the link of each source to itself unless it has a reported slot.
// A link to a blocked name stands for links to all of them, so it moves to one that stays blocked.
func (s *holderSearch) deleteUncheckedLinks(ctx context.Context, checkedLinks []keys.Link) error {
	var obsoleteKeys []string
	isReleased := make(map[reponame.Name]bool)
	for source := range s.sources {
		if len(s.links.ListReportedSlots(source)) > 0 {
			continue
		}
		isReleased[source], obsoleteKeys = true, append(obsoleteKeys, keys.NewUncheckedLink(source, source).GetKey())
	}
	blocked := slices.DeleteFunc(slices.Sorted(maps.Keys(s.links)), func(name reponame.Name) bool { return !s.wasBlocked(name) || isReleased[name] })
	for _, link := range checkedLinks {
		if s.wasBlocked(link.Holder) && len(blocked) > 0 {
			if !isReleased[link.Holder] {
				continue
			} else if err := repository.StoreLinks(ctx, s.store, keys.NewUncheckedLink(link.Owner, blocked[0])); err != nil {
				return err
			}
		}
		obsoleteKeys = append(obsoleteKeys, link.GetKey())
	}
	return s.store.Delete(ctx, obsoleteKeys...)
}

// addSourcesWithoutPin adds each source of holder that lacks its pin, since that log may lack other pins too.
func (s *holderSearch) addSourcesWithoutPin(ctx context.Context, holder reponame.Name) error {
	state, err := s.logs.Open(holder).ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	for _, source := range state.Sources {
		if !state.NeedsSource(source) {
			continue
		}
		missing, err := s.listMissingLinks(ctx, holder, state, source)
		if err == nil && len(missing) > 0 {
			s.readsAllNames, err = true, s.addSource(ctx, source.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listMissingLinks reads the source after holderState, so its state has every pin that was not lost.
func (s *holderSearch) listMissingLinks(ctx context.Context, holder reponame.Name, holderState *repostate.State, source repostate.Source) ([]keys.Link, error) {
	origin, err := s.logs.Open(source.Name).ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return s.links.ListMissing(origin, holder, holderState, source), nil
}

func (s *holderSearch) searchNames(ctx context.Context) error {
	names := s.listNamesWithUploads(ctx)
	if s.readsAllNames {
		names = namescan.ScanNames(ctx, s.store, namescan.Query{Prefixes: []string{""}, Limit: objstore.MaxPageKeys})
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentHolderReads)
	for name, err := range names {
		if err != nil || groupContext.Err() != nil {
			return errors.Join(err, group.Wait(), ctx.Err())
		}
		group.Go(func() error { return s.linkHolder(groupContext, name) })
	}
	return group.Wait()
}

// listNamesWithUploads yields a name once for each of its shards of uploads/.
func (s *holderSearch) listNamesWithUploads(ctx context.Context) iter.Seq2[reponame.Name, error] {
	return func(yield func(reponame.Name, error) bool) {
		for query, lastPrefix := (objstore.ListQuery{Prefix: keys.UploadsRoot}), ""; ; {
			page, err := s.store.List(ctx, query)
			if err != nil {
				yield("", err)
				return
			}
			query.PageToken = page.NextPageToken
			for _, info := range page.Objects {
				name, _ := keys.ParseRepository(info.Key)
				upload, isUpload := keys.ParseUploadKey(info.Key)
				if prefix := keys.GetUploadsPrefix(name, upload.Shard); isUpload && prefix != lastPrefix {
					if !yield(name, nil) {
						return
					}
					lastPrefix, query.StartAfter, query.PageToken = prefix, prefix+"~", ""
				}
			}
			if page.NextPageToken == "" {
				return
			}
		}
	}
}

// mayReportDamage reports whether err, the error of a read of a log, may persist.
func (s *holderSearch) mayReportDamage(err error) bool {
	return errors.Is(err, repostate.ErrDamaged) || s.store.GetProfile().MayFailCorruptReads && errors.Is(err, objstore.ErrUnavailable)
}

// linkHolder stores the links that name needs. If its log is unreadable, collection must check it instead.
func (s *holderSearch) linkHolder(ctx context.Context, name reponame.Name) error {
	var links []keys.Link
	state, err := s.logs.Open(name).ReadState(ctx, repolog.Fresh)
	if s.mayReportDamage(err) {
		for source := range s.sources {
			links = append(links, keys.NewUncheckedLink(source, name))
		}
		return repository.StoreLinks(ctx, s.store, links...)
	} else if err != nil {
		return fmt.Errorf("read the log of %s: %w", name, err)
	}
	for _, source := range state.Sources {
		if s.sources[source.Name] {
			missing, err := s.listMissingLinks(ctx, name, state, source)
			if err != nil {
				return err
			}
			links = append(links, missing...)
		}
	}
	return repository.StoreLinks(ctx, s.store, links...)
}
