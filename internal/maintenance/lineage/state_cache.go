package lineage

import (
	"context"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// StateCache lets one loop over the sources of a state read each ancestor once, however often a name was reused.
// It must be created after that state was read, so that it has the pins of those sources, and cleared after a write to a log.
type StateCache map[reponame.Name]SyncedRepository

// SyncRepositoryOnce is SyncRepository, unless cache has name.
func SyncRepositoryOnce(ctx context.Context, env *job.Environment, cache StateCache, name reponame.Name) (SyncedRepository, error) {
	if synced, isCached := cache[name]; isCached {
		return synced, context.Cause(ctx)
	}
	synced, err := SyncRepository(ctx, env, name)
	if err == nil {
		cache[name] = synced
	}
	return synced, err
}
