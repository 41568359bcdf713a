package odb

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	maxConcurrentCohortReads = 16
	// bytesPerMember is the memory of a Pack, without its key and its summary.
	bytesPerMember = 200
)

// cohortVariant has the fields of a placeholder on which the result of UpdateMembers depends.
type cohortVariant struct {
	cohort           repostate.Cohort
	route            repostate.Route
	slot, restoredAt uint64
}

// ExpandCohorts returns state with every cohort expanded. It reads one slot for each that is not cached.
func (c *Cache) ExpandCohorts(ctx context.Context, state *repostate.State) (*repostate.State, error) {
	members, err := c.LoadCohorts(ctx, state.ListCollapsedCohorts())
	if err != nil {
		return nil, err
	}
	return state.ExpandCohorts(members), nil
}

// LoadCohorts returns the members of placeholders. It fails with repostate.ErrDamaged if both the slot of one and the copy of its list are lost.
func (c *Cache) LoadCohorts(ctx context.Context, placeholders []*repostate.Pack) (repostate.CohortMembers, error) {
	if len(placeholders) == 0 {
		return nil, nil
	}
	lists, err := parallel.Map(ctx, parallel.NewPool(maxConcurrentCohortReads), placeholders, c.loadCohort)
	members := repostate.CohortMembers{}
	for index := 0; err == nil && index < len(lists); index++ {
		members[placeholders[index]] = lists[index]
	}
	return members, err
}

func (c *Cache) loadCohort(ctx context.Context, placeholder *repostate.Pack) ([]*repostate.Pack, error) {
	cohort := placeholder.Cohort
	cacheKey := packreader.NewVariantKey(cohortVariant{*cohort, placeholder.Route, placeholder.Slot, placeholder.RestoredAt})
	if members, isCached := packreader.GetDerived[[]*repostate.Pack](c.derived, cacheKey); isCached {
		return members, nil
	}
	stored, err := cohortlist.ReadMembers(ctx, c.store, cohort)
	if err != nil {
		return nil, err
	}
	members, byteCount := placeholder.UpdateMembers(stored), 0
	for _, member := range members {
		byteCount += bytesPerMember + len(member.Key) + len(member.Summary)
	}
	c.derived.Set(cacheKey, members, byteCount)
	return members, nil
}

// locateDetachedPacks expands the cohorts among the packs of cause. If there are none, it locates those packs.
func (s *View) locateDetachedPacks(ctx context.Context, used *packlist.List, cause *packlist.DetachedError) (*packlist.List, error) {
	isNeeded := repostate.NewKeySet(cause.Packs)
	placeholders := slices.DeleteFunc(slices.Clone(used.Live), func(pack *repostate.Pack) bool { return !pack.IsCohort() || !isNeeded[pack.Key] })
	if len(placeholders) == 0 {
		return used.LocatePacks(cause)
	}
	members, err := s.cache.LoadCohorts(ctx, placeholders)
	if err != nil {
		return nil, err
	}
	return used.Reopen(used.Format, members.ExpandPacks(used.Live), used.GetRuns(), used.UnreadableKeys), nil
}

// isLive reports whether state has the pack with key, sealed or not.
func (s *View) isLive(ctx context.Context, state *repostate.State, key string) (bool, error) {
	members, err := s.cache.LoadCohorts(ctx, state.ListCohortsOfKeys([]string{key}))
	return containsPack(slices.Concat(append(slices.Collect(maps.Values(members)), state.Packs)...), key), err
}
