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
	// ResealDelay is the number of slots after an Unseal in which nothing is sealed, so that the operation that needs it can follow.
	ResealDelay uint64
}

var defaultCohortPolicy = CohortPolicy{UnsealedPackCount: 768, PackCount: 512, ResealDelay: 1024}

// UnsealPacks dissolves the cohorts that may have one of packKeys. It sends no request if the cached state has none.
func UnsealPacks(ctx context.Context, repo *repository.Repository, packKeys []string) error {
	return UnsealCohorts(ctx, repo, repo.Log.NewCursor().State.ListCohortsOfKeys(packKeys))
}

// UnsealCohorts dissolves the cohorts of placeholders, one in each slot.
func UnsealCohorts(ctx context.Context, repo *repository.Repository, placeholders []*repostate.Pack) error {
	members, err := repo.LoadCohorts(ctx, placeholders)
	for index := 0; err == nil && index < len(placeholders); index++ {
		unseal := repostate.NewUnseal(members[placeholders[index]])
		_, err = SubmitUpload(ctx, repo, repostate.Operation{ValidatedAt: repo.Log.NewCursor().State.Slot, Unseal: unseal}, nil)
	}
	return err
}

// stateExpander keeps the members of the cohorts of one run, which may exceed the cache of the process.
type stateExpander struct {
	mutex               sync.Mutex
	collapsed, expanded *repostate.State
	members             repostate.CohortMembers
}

// expandState returns state with the cohorts expanded. After an error, the result has the placeholders of those that were not loaded.
func (e *stateExpander) expandState(ctx context.Context, repo *repository.Repository, state *repostate.State) (*repostate.State, error) {
	e.mutex.Lock()
	collapsed, expanded, known := e.collapsed, e.expanded, e.members
	e.mutex.Unlock()
	if state == collapsed {
		return expanded, nil
	}
	placeholders := state.ListCollapsedCohorts()
	_, unknown := SplitPacks(placeholders, func(placeholder *repostate.Pack) bool { return known[placeholder] != nil })
	loaded, err := repo.LoadCohorts(ctx, unknown)
	members := repostate.CohortMembers{}
	for _, placeholder := range placeholders {
		if members[placeholder] = known[placeholder]; members[placeholder] == nil {
			members[placeholder] = loaded[placeholder]
		}
	}
	if expanded = state.ExpandCohorts(members); err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.collapsed, e.expanded, e.members = state, expanded, members
	}
	return expanded, err
}

// ReadState returns a fresh state with every live and pinned pack.
func (r *Run) ReadState(ctx context.Context) (*repostate.State, error) {
	state, err := r.Repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return r.expander.expandState(ctx, r.Repository, state)
}
