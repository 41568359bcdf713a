package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrNoRepository reports a name that held no repository in a snapshot.
var ErrNoRepository = errors.New("no such repository")

// content is one repository of a snapshot, with everything that it has inherited.
type content struct {
	entry archive.Entry
	state *repostate.State
	// blobs locates each live pack and Git LFS object in the backup, by its key in the source.
	blobs map[string]transfer.Object
}

func loadContent(ctx context.Context, backup archive.Archive, snapshot archive.Snapshot, name reponame.Name) (*content, error) {
	index, err := backup.ReadIndex(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	locator := backup.NewLocator(index)
	entry, err := locator.ReadEntry(ctx, name)
	if err != nil {
		return nil, err
	}
	switch manifest, state, err := backup.OpenRepository(name).LoadRepository(ctx, entry); {
	case err != nil:
		return nil, err
	case state.Exists():
		blobs, err := locator.LocateFiles(ctx, name, manifest, state)
		return &content{entry, state, blobs}, err
	case state.Slot == 0 && entry.Problem != "":
		return nil, fmt.Errorf("%s is %w: %s", name, repostate.ErrDamaged, entry.DescribeSourceDamage())
	case state.Status == repostate.Redirected:
		return nil, fmt.Errorf("%w: in snapshot %d, %s is renamed to %s", ErrNoRepository, snapshot.Number, name, state.RenameTarget)
	default:
		return nil, fmt.Errorf("%w: in snapshot %d, %s is %s; 'packlog backup list %[3]s' shows the snapshots that have it",
			ErrNoRepository, snapshot.Number, name, state.Status)
	}
}
