package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxScheduledMerges bounds the backlog. A dropped merge passes to the winner
// of a later slot, or to a sweep.
const maxScheduledMerges = 1024

// ObserveResult takes the result of an operation that this instance submitted,
// and starts the merges that fall to it in the background. It does no I/O.
func (m *Maintainer) ObserveResult(name reponame.Name, result repolog.Result) {
	m.observeCreation(name, result)
	m.observeHeadUpdate(name, result)
	packs := result.State.Packs
	if result.Pack != nil && result.Verdict.IsAccepted() && len(packs) > 0 && packs[len(packs)-1].Key == result.Pack.Key {
		m.scheduleOwnedMerges(name, result.State, lastSubmitter)
	}
}

// ObserveWonSlot is ObserveResult for the state after a slot that this instance wrote.
func (m *Maintainer) ObserveWonSlot(name reponame.Name, state *repostate.State) {
	m.scheduleOwnedMerges(name, state, slotWinner)
}

func (m *Maintainer) scheduleOwnedMerges(name reponame.Name, state *repostate.State, role owner) {
	groups := m.planMerges(state)
	if group, isDue := findRepack(groups); isDue {
		m.watchRepack(name, state, group)
	}
	for _, group := range selectOwnedMerges(groups, state.Slot, role) {
		m.scheduleMerge(name, group)
	}
}

func (m *Maintainer) scheduleMerge(name reponame.Name, group mergeGroup) {
	m.startBackgroundJob(group.packs[0].Key, "compaction failed", name, len(group.packs), func(ctx context.Context) error {
		return m.runMerge(ctx, m.options.OpenRepository(name), group)
	})
}

// startBackgroundJob calls run, which replaces packCount packs, unless a job with the same key is scheduled.
func (m *Maintainer) startBackgroundJob(key, failureMessage string, name reponame.Name, packCount int, run func(context.Context) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.backgroundContext.Err() != nil || m.scheduledKeys[key] || len(m.scheduledKeys) >= maxScheduledMerges {
		return
	}
	m.scheduledKeys[key] = true
	m.stats.pendingMergeCount.Add(1)
	m.stats.pendingPackCount.Add(int64(packCount))
	m.background.Go(func() {
		err := panicguard.Wrap(func() error { return run(m.backgroundContext) })()
		m.logFailure(m.backgroundContext, failureMessage, name, ignoreSuperseded(err))
		m.stats.pendingMergeCount.Add(-1)
		m.stats.pendingPackCount.Add(-int64(packCount))
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.scheduledKeys, key)
	})
}

func (m *Maintainer) runMerge(ctx context.Context, repo *repository.Repository, group mergeGroup) error {
	run := &collection{Maintainer: m, repository: repo}
	if err := run.replaceGroup(ctx, group); err != nil || !group.optimize {
		return err
	}
	return m.updateTipHint(ctx, repo)
}

// Compact runs the merges of every complete group in the repository, whoever owns it.
func (m *Maintainer) Compact(ctx context.Context, name reponame.Name) error {
	repo := m.options.OpenRepository(name)
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	for _, group := range m.planMerges(state) {
		if err := ignoreSuperseded(m.runMerge(ctx, repo, group)); err != nil {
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
