package collection

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository"
)

// deleteDamagedClonePacks reads whole packs, so only an exhaustive collection runs it.
func (c *Collector) deleteDamagedClonePacks(ctx context.Context, repo *repository.Repository, policy job.Policy) error {
	if policy.DryRun || !policy.Exhaustive || policy.IsPurge() { // A purge deletes every clone pack.
		return nil
	}
	damagedKeys, err := verify.ListDamagedClonePacks(ctx, c.Store, repo.Name, repo.Log)
	if err != nil {
		return err
	}
	return c.Store.Delete(ctx, damagedKeys...)
}
