package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// stateCache lets one loop over the sources of a state read each ancestor once, however often a name was reused.
// It must be created after that state was read, so that it has the pins of those sources, and cleared after a write to a log.
type stateCache map[reponame.Name]syncedRepository

// syncRepositoryOnce is syncRepository, unless cache has name.
func (m *Maintainer) syncRepositoryOnce(ctx context.Context, cache stateCache, name reponame.Name) (syncedRepository, error) {
	if synced, isCached := cache[name]; isCached {
		return synced, context.Cause(ctx)
	}
	synced, err := m.syncRepository(ctx, name)
	if err == nil {
		cache[name] = synced
	}
	return synced, err
}
