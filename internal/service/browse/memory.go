package browse

import (
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// memoryPerCommitByte covers a commit, the copy of its message, and the growing buffer of its encoding.
	memoryPerCommitByte = 6
	// memoryPerPath covers a path of an archive as a change, as an entry and in a lookup.
	memoryPerPath = 512
	// memoryPerObjectByte covers two versions of a tree, and the delta base of one.
	memoryPerObjectByte = 3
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

// reserveForObjects calls read, and repeats it with a larger reservation while it meets a tree or tag that
// needs one. Their size cannot be told from that of the packs. It is safe for concurrent use; read must not call it.
func (r *Reader) reserveForObjects(ctx context.Context, read func(context.Context) error) error {
	err := read(packreader.WithContentLimit(ctx, packreader.MinContentLimit))
	exceeded, isExceeded := errors.AsType[*packreader.ContentLimitError](err)
	if !isExceeded {
		return err
	}
	r.largeReadMutex.Lock()
	defer r.largeReadMutex.Unlock()
	for ; isExceeded; exceeded, isExceeded = errors.AsType[*packreader.ContentLimitError](err) {
		maxSize := exceeded.Size + exceeded.Size/4 // Other versions of a directory have about its size.
		if err = r.reserveIfLarge(exceeded.Size); err == nil {
			err = r.reserveUpperBound(ctx, memoryPerObjectByte*maxSize)
		}
		if err == nil {
			err = read(packreader.WithContentLimit(ctx, maxSize))
		}
	}
	return err
}

// changeLister is Walker.DiffTrees or Walker.ListDeletions.
type changeLister func(walker *revwalk.Walker, ctx context.Context, oldTree, newTree object.ID, maxCount int) ([]revwalk.Change, error)

// errListExceedsMemory reports changes that are within maxPathCount so far, but need more memory than a request can get.
var errListExceedsMemory = errors.New("the list of changes exceeds the memory of a request")

// listChangesWithinMemory returns every change between two trees, with prefix before its path, or errListExceedsMemory. Only the
// walk reveals their number, so it starts again with a larger reservation, and holds no list while it waits for that.
func (r *Reader) listChangesWithinMemory(ctx context.Context, list changeLister, oldTree, newTree object.ID, prefix string) (changes []revwalk.Change, err error) {
	bytesPerPath := int64(memoryPerPath + len(prefix))
	maxCount := int(max(admission.ClampMemory(ctx, r.retainedBytes+maxPathCount*bytesPerPath)-r.retainedBytes, bytesPerPath) / bytesPerPath)
	for limit := min(initialPathLimit, maxCount); ; limit = min(4*limit, maxCount) {
		if err := r.reserveIfLarge(int64(limit) * bytesPerPath); err != nil {
			return nil, err
		}
		err = r.reserveForObjects(ctx, func(ctx context.Context) (err error) {
			changes, err = list(revwalk.NewWalker(r.objects), ctx, oldTree, newTree, limit)
			return err
		})
		if limit == maxPathCount || !errors.Is(err, revwalk.ErrTooManyChanges) || errors.Is(err, revwalk.ErrPathTooLong) {
			return prefixPaths(changes, prefix), err
		} else if limit == maxCount {
			return nil, errListExceedsMemory
		}
	}
}

// listChangesAfter is Walker.DiffTreesAfter with prefix before each path, and before after unless that is empty.
func (r *Reader) listChangesAfter(ctx context.Context, oldTree, newTree object.ID, prefix, after string, count int) (changes []revwalk.Change, err error) {
	err = r.reserveForObjects(ctx, func(ctx context.Context) (err error) {
		changes, err = revwalk.NewWalker(r.objects).DiffTreesAfter(ctx, oldTree, newTree, after[min(len(prefix), len(after)):], count)
		return err
	})
	if err != nil {
		return nil, err
	}
	byteCount := int64(len(changes) * len(prefix))
	for _, change := range changes {
		byteCount += int64(len(change.Path))
	}
	if err := r.reserveIfLarge(2 * byteCount); err != nil {
		return nil, err
	}
	return prefixPaths(changes, prefix), nil
}

func prefixPaths(changes []revwalk.Change, prefix string) []revwalk.Change {
	for index := range changes {
		changes[index].Path = prefix + changes[index].Path
	}
	return changes
}

// estimateListMemory returns the heap bytes of changes.
func estimateListMemory(changes []Change) int64 {
	byteCount := cap(changes) * int(unsafe.Sizeof(Change{}))
	for _, change := range changes {
		byteCount += len(change.Path) + len(change.OldPath)
	}
	return int64(byteCount)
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
