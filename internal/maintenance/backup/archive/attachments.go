package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ListAttachments returns, by the key of their owner, the attachments of packs, which are packs of repo.
// If the snapshot has lost an owner, it returns those of the others with an error for which transfer.IsLost holds.
func (l *Locator) ListAttachments(ctx context.Context, repo Repository, packs []*repostate.Pack) (map[string][]attachment.Attachment, error) {
	owners := slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool { return !attachment.IsOwner(pack) })
	var ownerKeys []string
	for _, owner := range owners {
		ownerKeys = append(ownerKeys, owner.Key)
	}
	blobs, loss := l.LocateFiles(ctx, repo, ownerKeys)
	if err := ignoreLoss(loss); err != nil {
		return nil, err
	}
	owners = slices.DeleteFunc(owners, func(owner *repostate.Pack) bool { return blobs[owner.Key].Key == "" })
	type readResult struct {
		list []attachment.Attachment
		loss error
	}
	results, err := parallel.Map(ctx, transfer.NewRequestPool(), owners, func(ctx context.Context, owner *repostate.Pack) (readResult, error) {
		list, err := attachment.ReadListAt(ctx, l.archive.Store, blobs[owner.Key].Key, owner)
		return readResult{list, err}, ignoreLoss(err)
	})
	if err != nil {
		return nil, err
	}
	lists := make(map[string][]attachment.Attachment, len(owners))
	for index, result := range results {
		lists[owners[index].Key], loss = result.list, cmp.Or(loss, result.loss)
	}
	return lists, loss
}

// AppendAttachmentKeys returns fileKeys, followed by the keys in lists, a result of ListAttachments.
func AppendAttachmentKeys(fileKeys []string, lists map[string][]attachment.Attachment) []string {
	for _, ownerKey := range slices.Sorted(maps.Keys(lists)) {
		for _, attached := range lists[ownerKey] {
			fileKeys = append(fileKeys, attached.Key)
		}
	}
	return fileKeys
}

// listProtectedKeys is Repository.ListProtectedKeys with the attachments of each owner that the snapshot has.
// A missing owner is itself among the keys, and a check of the blobs reports a damaged one.
func (l *Locator) listProtectedKeys(ctx context.Context, repo Repository) ([]string, error) {
	fileKeys, err := repo.ListProtectedKeys(ctx)
	if err != nil {
		return nil, err
	}
	lists, err := l.ListAttachments(ctx, repo, repo.State.ListLiveAndPinnedPacks())
	return slices.Compact(slices.Sorted(slices.Values(AppendAttachmentKeys(fileKeys, lists)))), ignoreLoss(err)
}

// ReadAttachments returns the attachments of owner, whose copy in d is blob.
func (d Directory) ReadAttachments(ctx context.Context, blob BlobRef, owner *repostate.Pack) ([]attachment.Attachment, error) {
	return attachment.ReadListAt(ctx, d.store, d.GetKey(blob), owner)
}
