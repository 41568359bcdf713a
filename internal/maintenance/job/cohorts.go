package job

import (
	"context"
	"sync"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CohortPolicy says which packs of a busy repository are sealed. The defaults are derived in journal/cohorts.md.
type CohortPolicy struct {
	// UnsealedPackCount is the number of the newest sealable packs that stay in the checkpoint, and PackCount the largest size of a cohort.
	UnsealedPackCount, PackCount int
	// ResealDelay is the number of slots after an Unseal in which its packs are not sealed, so that the operation that needs it can follow.
	ResealDelay uint64
}

var defaultCohortPolicy = CohortPolicy{UnsealedPackCount: 768, PackCount: 512, ResealDelay: 1024}

// UnsealPacks dissolves the cohorts that may have one of packKeys. It sends no request if the cached state has none.
func UnsealPacks(ctx context.Context, repo *repository.Repository, packKeys []string) error {
	state := repo.Log.NewCursor().State
	return UnsealCohorts(ctx, repo, state.Slot, state.ListCohortsOfKeys(packKeys))
}

// UnsealCohorts dissolves the cohorts of placeholders, which are in the state of stateSlot. Each takes one slot.
func UnsealCohorts(ctx context.Context, repo *repository.Repository, stateSlot uint64, placeholders []*repostate.Pack) error {
	members, err := repo.LoadCohorts(ctx, placeholders)
	for index := 0; err == nil && index < len(placeholders); index++ {
		unseal := repostate.NewUnseal(members[placeholders[index]])
		_, err = SubmitUpload(ctx, repo, repostate.Operation{ValidatedAt: stateSlot, Unseal: unseal}, nil)
	}
	return err
}

// stateExpander keeps the members of the cohorts of one run, which may exceed the cache of the process.
type stateExpander struct {
	mutex               sync.Mutex
	collapsed, expanded *repostate.State
	members             repostate.CohortMembers
}

// expandState returns state with the cohorts expanded.
func (e *stateExpander) expandState(ctx context.Context, repo *repository.Repository, state *repostate.State) (*repostate.State, error) {
	e.mutex.Lock()
	collapsed, expanded, known := e.collapsed, e.expanded, e.members
	e.mutex.Unlock()
	if state == collapsed || state == expanded {
		return expanded, nil
	}
	placeholders := state.ListCollapsedCohorts()
	_, unknown := SplitPacks(placeholders, func(placeholder *repostate.Pack) bool { return known[placeholder] != nil })
	loaded, err := repo.LoadCohorts(ctx, unknown)
	if err != nil {
		return nil, err
	}
	members := repostate.CohortMembers{}
	for _, placeholder := range placeholders {
		if members[placeholder] = known[placeholder]; members[placeholder] == nil {
			members[placeholder] = loaded[placeholder]
		}
	}
	expanded = state.ExpandCohorts(members)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.collapsed, e.expanded, e.members = state, expanded, members
	return expanded, nil
}

// LoadState is GetCollapsedState with every live and pinned pack. It reads only the cohorts that the run has not seen.
func (r *Run) LoadState(ctx context.Context) (*repostate.State, error) {
	return r.ExpandState(ctx, r.GetCollapsedState())
}

// ExpandState returns state, a state of r.Repository, with every live and pinned pack.
func (r *Run) ExpandState(ctx context.Context, state *repostate.State) (*repostate.State, error) {
	return r.expander.expandState(ctx, r.Repository, state)
}

// ReadState returns a fresh state with every live and pinned pack.
func (r *Run) ReadState(ctx context.Context) (*repostate.State, error) {
	state, err := r.Repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return r.ExpandState(ctx, state)
}
