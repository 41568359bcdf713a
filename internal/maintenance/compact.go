package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/reponame"
	"github.com/veltrane/packlog/internal/repostate"
)

// maxScheduledMerges bounds the backlog. A dropped merge passes to the winner
// of a later slot, or to a sweep.
const maxScheduledMerges = 1024

// ObserveWonSlot starts, in the background, the merges that fall to this
// instance because it won the last slot of state. It does no I/O.
func (m *Maintainer) ObserveWonSlot(name reponame.Name, state *repostate.State) {
	for _, group := range planOwnedMerges(state, m.getMaxObjectCount()) {
		m.scheduleMerge(name, group)
	}
}

func (m *Maintainer) scheduleMerge(name reponame.Name, group mergeGroup) {
	key := group.packs[0].Key
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.backgroundContext.Err() != nil || m.scheduledKeys[key] || len(m.scheduledKeys) >= maxScheduledMerges {
		return
	}
	m.scheduledKeys[key] = true
	m.stats.pendingMergeCount.Add(1)
	m.stats.pendingPackCount.Add(int64(len(group.packs)))
	m.background.Go(func() {
		err := m.mergePacks(m.backgroundContext, m.options.OpenRepository(name), group)
		m.logFailure(m.backgroundContext, "compaction failed", name, ignoreSuperseded(err))
		m.stats.pendingMergeCount.Add(-1)
		m.stats.pendingPackCount.Add(-int64(len(group.packs)))
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.scheduledKeys, key)
	})
}

// Compact runs the merges that the winners of the repository's slots have not completed.
func (m *Maintainer) Compact(ctx context.Context, name reponame.Name) error {
	repository := m.options.OpenRepository(name)
	state, err := repository.Log.Sync(ctx)
	if err != nil {
		return err
	}
	for _, group := range partitionPacks(listMergeablePacks(state), m.getMaxObjectCount()) {
		if err := ignoreSuperseded(m.mergePacks(ctx, repository, group)); err != nil {
			return err
		}
	}
	return nil
}

// logFailure reports an error of background work, unless ctx was canceled.
func (m *Maintainer) logFailure(ctx context.Context, message string, name reponame.Name, err error) {
	if err != nil && ctx.Err() == nil {
		m.stats.failureCount.Add(1)
		m.options.Logger.ErrorContext(ctx, message, "repository", name, "error", err)
	}
}
