package repository

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// OpenRecentTrees returns OpenHeadObjects, with its read-ahead started, for a request that reads history from OpenObjects
// and then recent trees. It returns nil unless there is a snapshot, and each tree would otherwise be searched in several segments.
func (r *Repository) OpenRecentTrees(ctx context.Context, state *repostate.State) *odb.Snapshot {
	segmentCount := 0
	for _, listed := range state.Packs {
		if odb.IsOptimized(listed) {
			segmentCount++
		}
	}
	if segmentCount < 2 || !HasSnapshot(state) {
		return nil
	}
	objects := r.OpenHeadObjects(state)
	objects.ReadAheadCommit(ctx, state.GetHeadID())
	return objects
}
