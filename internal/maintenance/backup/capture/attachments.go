package capture

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// loadAttachments adds the lists of the owners among packs to s.attachments.
func (s *fileSet) loadAttachments(ctx context.Context, packs []*repostate.Pack) error {
	owners := slices.DeleteFunc(slices.Clone(packs), func(pack *repostate.Pack) bool {
		return !attachment.IsOwner(pack) || s.attachments[pack.Key] != nil || s.losses[pack.Key] != nil && s.blobs[pack.Key].IsZero()
	})
	lists, err := parallel.Map(ctx, transfer.NewRequestPool(), owners, s.readAttachments)
	for index, list := range lists {
		s.attachments[owners[index].Key] = list
	}
	return err
}

// readAttachments prefers the copy of owner in the backup, which collection does not delete. If it cannot read
// the list, it records the loss of owner, so the manifest never has an owner without its attachments.
func (s *fileSet) readAttachments(ctx context.Context, owner *repostate.Pack) ([]attachment.Attachment, error) {
	s.mutex.Lock()
	blob := s.blobs[owner.Key]
	s.mutex.Unlock()
	if !blob.IsZero() {
		if list, err := s.writer.ReadAttachments(ctx, blob, owner); !transfer.IsLost(err) {
			return list, err
		}
	}
	list, err := attachment.ReadList(ctx, s.source, owner)
	if transfer.IsLost(err) {
		s.mutex.Lock()
		delete(s.blobs, owner.Key)
		s.mutex.Unlock()
	}
	return list, s.recordLoss(transfer.NewObject(owner.Key, owner.Size), err)
}
