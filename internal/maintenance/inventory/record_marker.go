package inventory

import (
	"context"
	"crypto/rand"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// MarkRecordsChanged makes incremental backups capture name again, with a head marker that has a random hash.
// It must follow each change of the name's purge records that no slot follows.
func MarkRecordsChanged(ctx context.Context, env *job.Environment, name reponame.Name) error {
	repo, err := lineage.SyncRepository(ctx, env, name)
	if err != nil || repo.State.Slot == 0 {
		return err
	}
	head := repo.State.GetPosition()
	_, _ = rand.Read(head.Hash[:]) // It never fails.
	return job.PutHeadMarker(ctx, env.Store, name, head)
}
