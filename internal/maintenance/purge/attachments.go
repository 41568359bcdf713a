package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
)

// searchPacksAndAttachments is searchPacks, but a pack also matches the objects that collection keeps only because of it.
func (p *Purger) searchPacksAndAttachments(ctx context.Context, packs []inventory.ProtectedPack, ids inventory.ObjectIDs) (packMatches, error) {
	ownersByKey := make(map[string]inventory.ProtectedPack)
	for _, pack := range packs {
		if attachment.IsOwner(pack.Pack) && len(ids) > 0 {
			ownersByKey[pack.Key] = pack
		}
	}
	owners := slices.SortedFunc(maps.Values(ownersByKey), func(left, right inventory.ProtectedPack) int { return strings.Compare(left.Key, right.Key) })
	lists, err := job.MapConcurrently(ctx, p.CollectionConcurrency, owners, func(ctx context.Context, owner inventory.ProtectedPack) ([]object.ID, error) {
		return p.searchAttachmentRange(ctx, owner, ids)
	})
	if err != nil {
		return nil, err
	}
	matches, err := p.searchPacks(ctx, packs, ids) // It returns job.ErrSuperseded for an owner that a collection has deleted.
	for index, owner := range owners {
		matches[owner.Key] = append(matches[owner.Key], lists[index]...)
	}
	return matches, err
}

// searchAttachmentRange returns nothing if the attachment list of owner is readable, because the index of owner has every object of
// its attachments. Otherwise collection keeps each stored pack in the attachment.Range of owner, so it returns those of ids that any has.
func (p *Purger) searchAttachmentRange(ctx context.Context, owner inventory.ProtectedPack, ids inventory.ObjectIDs) ([]object.ID, error) {
	if _, err := attachment.ReadList(ctx, p.Store, owner.Pack); !attachment.IsListLost(err) {
		return nil, err
	}
	files, err := p.listPacksInRange(ctx, attachment.GetRange(owner.Pack))
	if err != nil {
		return nil, err
	}
	lists, err := job.MapConcurrently(ctx, p.CollectionConcurrency, files, func(ctx context.Context, file objstore.ObjectInfo) ([]object.ID, error) {
		stored, err := p.searchUnnamedPack(ctx, owner.Owner, file, ids)
		if err != nil {
			return nil, fmt.Errorf("search %s, which may be an attachment of the lost or damaged pack %s: %w", file.Key, owner.Key, err)
		}
		return stored, nil
	})
	return slices.Concat(lists...), err
}

// listPacksInRange omits upload markers, which are empty.
func (p *Purger) listPacksInRange(ctx context.Context, bases attachment.Range) (files []objstore.ObjectInfo, _ error) {
	prefixes := []string{keys.GetPrefix(keys.PacksRoot, bases.Repository)}
	for shard := range keys.UploadShardCount {
		prefixes = append(prefixes, keys.GetUploadsPrefix(bases.Repository, shard))
	}
	for _, prefix := range prefixes {
		for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(p.Store), objstore.ListQuery{Prefix: prefix}) {
			if err != nil {
				return nil, err
			}
			if content, isPack := keys.ParseContentKey(info.Key); isPack && info.Size > 0 && bases.MinBase <= content.Base && content.Base <= bases.MaxBase {
				files = append(files, info)
			}
		}
	}
	return files, nil
}

// searchUnnamedPack returns those of ids that file has, or nothing if it has been deleted or is a part of a routing run.
func (p *Purger) searchUnnamedPack(ctx context.Context, repo lineage.SyncedRepository, file objstore.ObjectInfo, ids inventory.ObjectIDs) ([]object.ID, error) {
	isUpload := strings.HasPrefix(file.Key, keys.UploadsRoot)
	pack, err := repository.DescribePack(ctx, p.Store, file, isUpload)
	if errors.Is(err, repository.ErrNoStoredPack) && !isUpload { // The copy of an attachment ends with the manifest of its upload.
		pack, err = repository.DescribePack(ctx, p.Store, file, true)
	}
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, repository.ErrNoStoredPack) && !isUpload {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return inventory.FindStoredObjectIDs(ctx, repo, pack, ids)
}
