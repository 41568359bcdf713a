package pruning

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// keptAttachment is an attachment that passes from an input to the output of a pruning.
type keptAttachment struct {
	key string
	// ids holds all its objects. The output must have a row for each, because a purge searches only the index of an owner.
	ids []object.ID
}

// listKeptAttachments returns the attachments of group that hold none of droppedIDs. The output copies the kept blobs of all others,
// and of one with a blob that another input has too, since only a read shows which copy is intact.
func (p *Pruner) listKeptAttachments(ctx context.Context, state *repostate.State, group subsetGroup, droppedIDs inventory.ObjectIDs) ([]keptAttachment, error) {
	var candidates []attachment.Attachment
	hasDuplicate := map[string]bool{}
	for _, subset := range group {
		for _, pointer := range subset.pointers {
			if _, isListed := hasDuplicate[pointer.Key]; !isListed {
				candidates = append(candidates, pointer.Attachment)
			}
			hasDuplicate[pointer.Key] = hasDuplicate[pointer.Key] || pointer.hasDuplicate
		}
	}
	candidates = slices.DeleteFunc(candidates, func(candidate attachment.Attachment) bool { return hasDuplicate[candidate.Key] })
	kept, err := job.MapConcurrently(ctx, repack.DownloadConcurrency/concurrentMergeCount, candidates, func(ctx context.Context, candidate attachment.Attachment) (keptAttachment, error) {
		ids, err := p.listAttachedObjects(ctx, state, candidate)
		if isUnreadableAttachment(err) || slices.ContainsFunc(ids, droppedIDs.Contains) {
			return keptAttachment{}, nil
		}
		return keptAttachment{key: candidate.Key, ids: ids}, err
	})
	return slices.DeleteFunc(kept, func(candidate keptAttachment) bool { return candidate.key == "" }), err
}

func isUnreadableAttachment(err error) bool {
	return odb.NeedsOtherPack(err) || attachment.IsListLost(err) || errors.Is(err, repository.ErrNoStoredPack)
}

// listAttachedObjects reads only the trailer of attached.
func (p *Pruner) listAttachedObjects(ctx context.Context, state *repostate.State, attached attachment.Attachment) ([]object.ID, error) {
	described, err := p.describeAttachment(ctx, attached)
	if err != nil {
		return nil, err
	}
	objects := p.openPacks(state, described)
	stored, access, err := objects.OpenWithoutReadAhead(ctx, described)
	if err == nil {
		err = access.Require(stored.GetTrailerSpan())
	}
	if err != nil {
		return nil, err
	}
	entries, err := objects.ReadEntries(ctx, described)
	ids := make([]object.ID, len(entries))
	for index := range entries {
		ids[index] = entries[index].ID
	}
	return ids, err
}

// describeAttachment sends no request if the key of attached holds the manifest of its upload.
func (p *Pruner) describeAttachment(ctx context.Context, attached attachment.Attachment) (*repostate.Pack, error) {
	if described := (repostate.Pack{Key: attached.Key}); job.IsUpload(&described) {
		operation, err := p.Repository.Log.Writer.ReadUploadedOperation(ctx, attached.Key)
		if err != nil {
			return nil, err
		} else if operation != nil && operation.Pack != nil {
			described.Size, described.ObjectCount, described.Summary = operation.Pack.Size, operation.Pack.ObjectCount, operation.Pack.Summary
			return &described, nil
		}
	}
	return repository.DescribePack(ctx, p.Store, objstore.ObjectInfo{Key: attached.Key, Size: attached.Size}, false)
}
