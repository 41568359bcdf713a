package restore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNoRepository reports a name that held no repository in a snapshot.
var ErrNoRepository = errors.New("no such repository")

// content is one repository of a snapshot, with everything that it has inherited.
type content struct {
	snapshotNumber uint64
	entry          archive.Entry
	state          *repostate.State
	// attachments has the attachments of the live packs by the key of their owner.
	attachments map[string][]attachment.Attachment
	// blobs locates each live pack and attachment, and each Git LFS object that the snapshot has, by its key in the source.
	blobs map[string]transfer.Object
}

// loadContent reads the newest snapshot if snapshotNumber is 0. It fails if a live pack is missing, but not for a Git LFS object.
func loadContent(ctx context.Context, backup archive.Archive, snapshotNumber uint64, name reponame.Name) (*content, error) {
	snapshot, err := backup.ReadSnapshot(ctx, snapshotNumber)
	if err != nil {
		return nil, err
	}
	index, err := backup.ReadIndex(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	locator := backup.NewLocator(index)
	repo, err := locator.LoadRepository(ctx, name)
	switch entry, state := repo.Entry, repo.State; {
	case err != nil:
		return nil, backup.ExplainLoss(ctx, snapshot.Number, err)
	case state.Exists() && state.IsImporting:
		return nil, fmt.Errorf("%w: in snapshot %d, the first import of %s is unfinished", ErrNoRepository, snapshot.Number, name)
	case state.Exists():
		attachments, err := locator.ListAttachments(ctx, repo, state.Packs)
		if err != nil {
			return nil, backup.ExplainLoss(ctx, snapshot.Number, err)
		}
		fileKeys := archive.AppendAttachmentKeys(repo.ListLiveKeys(), attachments)
		blobs, err := locator.LocateFiles(ctx, repo, fileKeys)
		err = backup.ExplainLoss(ctx, snapshot.Number, err)
		if transfer.IsLost(err) && !slices.ContainsFunc(fileKeys, func(key string) bool { return blobs[key].Key == "" && !strings.HasPrefix(key, keys.LFSRoot) }) {
			err = nil
		}
		return &content{snapshot.Number, entry, state, attachments, blobs}, err
	case state.Slot == 0 && entry.Problem != "":
		return nil, fmt.Errorf("%s is %w: %s", name, repostate.ErrDamaged, entry.DescribeSourceDamage())
	case state.Status == repostate.Redirected:
		return nil, fmt.Errorf("%w: in snapshot %d, %s is renamed to %s", ErrNoRepository, snapshot.Number, name, state.RenameTarget)
	default:
		return nil, fmt.Errorf("%w: in snapshot %d, %s is %s; 'packlog backup list %[3]s' shows the snapshots that have it",
			ErrNoRepository, snapshot.Number, name, state.Status)
	}
}

// lacksBlob reports whether the snapshot lists no content for lfsObject.
func (c *content) lacksBlob(lfsObject repostate.LFSObject) bool {
	_, isLocated := c.blobs[lfsObject.GetStoreKey()]
	return !isLocated
}

// hasRefs reports whether the repository has exactly the names and values of refs, apart from those of open entries of merge queues.
func (c *content) hasRefs(refs iter.Seq[repostate.Ref]) bool {
	isQueueRef := func(ref repostate.Ref) bool { return c.state.IsQueueRef(ref.Name) }
	isSame := func(left, right repostate.Ref) bool { return left.Name == right.Name && left.ID == right.ID }
	return slices.EqualFunc(slices.DeleteFunc(slices.Collect(refs), isQueueRef), c.state.MustViewRefs().ListRefsWithoutQueues(), isSame)
}
