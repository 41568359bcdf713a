package browse

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// memoryPerCommitByte covers a commit, the copy of its message, and the growing buffer of its encoding.
	memoryPerCommitByte = 6
	// memoryPerPath covers a path of an archive as a change, as an entry and in a lookup.
	memoryPerPath = 512
	// initialPathLimit is the first limit of listAllChanges.
	initialPathLimit = 4096
	// maxUnreservedMemory is covered by the estimate for any read.
	maxUnreservedMemory = 256 << 10
)

// reserveForCommits reserves the memory to hold and encode all of ids at once.
func (r *Reader) reserveForCommits(ctx context.Context, ids []object.ID) error {
	infos, err := r.objects.Lookup(ctx, ids)
	if err != nil {
		return err
	}
	var byteCount int64
	for index, info := range infos {
		if info.IsAbsent() {
			return fmt.Errorf("commit %s %w", ids[index], ErrNotFound)
		}
		byteCount += memoryPerCommitByte * info.Size
	}
	return r.reserveIfLarge(byteCount)
}

// reserveForComparisons reserves the memory to compare any two of blobs.
func (r *Reader) reserveForComparisons(ctx context.Context, blobs []object.ID) error {
	infos, err := r.objects.Lookup(ctx, blobs)
	if err != nil {
		return err
	}
	var byteCount int64
	for _, info := range infos {
		byteCount = max(byteCount, 2*linediff.EstimateMemory(info.Size))
	}
	return r.reserveUpperBound(ctx, byteCount)
}

// listAllChanges returns every change between two trees. Only the walk reveals their number,
// so it starts again with a larger reservation, and holds no list while it waits for that.
func (r *Reader) listAllChanges(ctx context.Context, oldTree, newTree object.ID) ([]revwalk.Change, error) {
	for limit := initialPathLimit; ; limit = min(4*limit, maxPathCount) {
		if err := r.reserveUpperBound(ctx, int64(limit)*memoryPerPath); err != nil {
			return nil, err
		}
		changes, err := revwalk.NewWalker(r.objects).DiffTrees(ctx, oldTree, newTree, limit)
		if limit == maxPathCount || !errors.Is(err, revwalk.ErrTooManyChanges) {
			return changes, err
		}
	}
}

// retainMemory reserves byteCount for the rest of the Reader's life.
func (r *Reader) retainMemory(byteCount int64) error {
	r.retainedBytes += byteCount
	return r.reserveIfLarge(0)
}

// reserveUpperBound is reserveIfLarge for an estimate that is rarely reached, and so causes no refusal.
func (r *Reader) reserveUpperBound(ctx context.Context, byteCount int64) error {
	return r.reserveIfLarge(max(admission.ClampMemory(ctx, r.retainedBytes+byteCount)-r.retainedBytes, 0))
}

func (r *Reader) reserveIfLarge(byteCount int64) error {
	if byteCount += r.retainedBytes; r.ReserveMemory == nil || byteCount <= maxUnreservedMemory {
		return nil
	}
	return r.ReserveMemory(byteCount)
}
