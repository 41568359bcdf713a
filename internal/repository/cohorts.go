package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ExpandCohorts returns state with every live and pinned pack. Whoever deletes, copies or checks all packs needs that. A view of the objects does not.
func (r *Repository) ExpandCohorts(ctx context.Context, state *repostate.State) (*repostate.State, error) {
	return r.objects.ExpandCohorts(ctx, state)
}

// ExpandPacks is ExpandCohorts for some of the live packs of a state, in their order.
func (r *Repository) ExpandPacks(ctx context.Context, packs []*repostate.Pack) ([]*repostate.Pack, error) {
	expanded, err := r.ExpandCohorts(ctx, &repostate.State{Metadata: repostate.Metadata{Packs: packs}})
	if err != nil {
		return nil, err
	}
	return expanded.Packs, nil
}

// LoadCohorts returns the members of placeholders.
func (r *Repository) LoadCohorts(ctx context.Context, placeholders []*repostate.Pack) (repostate.CohortMembers, error) {
	return r.objects.LoadCohorts(ctx, placeholders)
}

// ReadExpandedState returns a fresh state with every live and pinned pack.
func (r *Repository) ReadExpandedState(ctx context.Context) (*repostate.State, error) {
	state, err := r.readFreshState(ctx)
	if err != nil {
		return nil, err
	}
	return r.ExpandCohorts(ctx, state)
}
