package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository"
)

// deleteDamagedClonePacks reads whole packs, so only an exhaustive collection runs it.
func (m *Maintainer) deleteDamagedClonePacks(ctx context.Context, repo *repository.Repository, policy Policy) error {
	if policy.DryRun || !policy.Exhaustive || policy.IsPurge() { // A purge deletes every clone pack.
		return nil
	}
	damagedKeys, err := verify.ListDamagedClonePacks(ctx, m.options.Store, repo.Name, repo.Log)
	if err != nil {
		return err
	}
	return m.options.Store.Delete(ctx, damagedKeys...)
}
