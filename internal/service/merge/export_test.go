package merge

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// MergeCommits returns the merged tree, or the zero ID and the conflict.
func MergeCommits(ctx context.Context, objects *odb.Snapshot, ours, theirs object.ID) (object.ID, Conflict, error) {
	merged, err := newCommitMerger(objects, &memoryAccount{}).mergeIntoCommit(ctx, ours, theirs)
	return merged.tree, merged.Conflict, err
}
