package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// OpenRecentTrees returns OpenHeadObjects, with its read-ahead started, for a request that reads history from OpenObjects
// and then recent trees. It returns nil unless there is a tree cache, and each tree would otherwise be searched in several segments, or in the merged packs of a busy repository.
func (r *Repository) OpenRecentTrees(ctx context.Context, state *repostate.State) *odb.View {
	segmentCount := 0
	for _, listed := range state.Packs {
		if odb.IsOptimized(listed) {
			segmentCount++
		}
	}
	if segmentCount < 2 && r.getBusyUploads(state) == nil || !HasTreeCache(state) {
		return nil
	}
	objects := r.OpenHeadObjects(state)
	objects.ReadAheadFormerTrees(ctx, state.GetHeadID())
	return objects
}

// OpenCommitPacks returns the objects of state for a fetch of the commits in packs, which must not be condemned.
func (r *Repository) OpenCommitPacks(ctx context.Context, state *repostate.State, packs []*repostate.Pack) *odb.View {
	if HasTreeCache(state) {
		packs = append(packs, r.listHeadPacks(state)...)
	}
	objects := r.openPreferring(state, packs)
	objects.ReadAheadTree(ctx, state.GetHeadID())
	return objects
}
