package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// Version describes one repository name in one snapshot.
type Version struct {
	SnapshotNumber uint64    `json:"snapshot"`
	StartedAt      time.Time `json:"started_at"`
	// Status is that of the repository, or "unknown" if the snapshot's index is damaged.
	Status  string `json:"status"`
	Slot    uint64 `json:"slot"`
	Problem string `json:"problem,omitempty"`
}

// ListVersions describes name in each snapshot, oldest first.
func (a Archive) ListVersions(ctx context.Context, name reponame.Name) ([]Version, error) {
	snapshots, err := a.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	readVersion := func(ctx context.Context, snapshot Snapshot) (Version, error) {
		var entry Entry
		index, err := a.ReadIndex(ctx, snapshot)
		if err == nil {
			entry, err = a.NewLocator(index).ReadEntry(ctx, name)
		}
		switch err = a.ExplainLoss(ctx, snapshot.Number, err); {
		case errors.Is(err, ErrNoSnapshot):
			return Version{}, nil
		case transfer.IsLost(err):
			return Version{snapshot.Number, snapshot.StartedAt, "unknown", 0, err.Error()}, nil
		case entry.IsImporting:
			return Version{snapshot.Number, snapshot.StartedAt, "importing", entry.Slot, entry.Problem}, err
		default:
			return Version{snapshot.Number, snapshot.StartedAt, entry.Status.String(), entry.Slot, entry.Problem}, err
		}
	}
	versions, err := parallel.Map(ctx, parallel.NewPool(MaxConcurrentShards), snapshots, readVersion)
	return slices.DeleteFunc(versions, func(version Version) bool { return version.SnapshotNumber == 0 }), err
}
