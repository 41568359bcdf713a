package revwalk

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// InfiniteDepth is the depth that git fetch --unshallow requests.
const InfiniteDepth = math.MaxInt32

// ErrEmptyHistory reports that a HistoryLimit excludes every commit.
var ErrEmptyHistory = errors.New("no commits selected for shallow requests")

// HistoryLimit is a request for shallow history. Depth cannot be combined with
// Since or Excluded. The zero value sets no limit.
type HistoryLimit struct {
	Depth int
	// IsRelative counts Depth from the client's shallow commits.
	IsRelative bool
	// Since excludes commits that are older than this Unix time.
	Since int64
	// Excluded holds commits that are excluded together with their ancestors. If it is empty but not nil, the limit is the whole history.
	Excluded []object.ID
}

// ShallowUpdate is a change to the client's list of shallow commits.
type ShallowUpdate struct {
	// Shallow holds the commits to add: the client does not get their parents.
	Shallow []object.ID
	// Unshallow holds the commits to remove: the client gets their parents.
	Unshallow []object.ID
}

// FindShallowUpdate applies limit to the history of the commits tips, for a
// client whose shallow commits are clientShallow.
func (w *Walker) FindShallowUpdate(ctx context.Context, tips, clientShallow []object.ID, limit HistoryLimit) (ShallowUpdate, error) {
	var boundary historyBoundary
	var err error
	switch {
	case limit.Depth >= InfiniteDepth:
		return ShallowUpdate{Unshallow: clientShallow}, nil
	case limit.Depth > 0 && limit.IsRelative:
		boundary, err = w.findRelativeBoundary(ctx, tips, clientShallow, limit.Depth)
	case limit.Depth > 0:
		boundary, err = w.findDepthBoundary(ctx, tips, limit.Depth)
	case limit.Since > 0 || limit.Excluded != nil:
		boundary, err = w.findRangeBoundary(ctx, commitRange{included: tips, excluded: limit.Excluded, minTime: limit.Since, isExact: true})
	}
	isClientShallow := newIDSet(clientShallow)
	return ShallowUpdate{
		Shallow:   slices.DeleteFunc(boundary.shallow, func(id object.ID) bool { return isClientShallow[id] }),
		Unshallow: slices.DeleteFunc(slices.Clone(clientShallow), func(id object.ID) bool { return !boundary.interior[id] }),
	}, err
}

// historyBoundary partitions the commits of a limited history.
type historyBoundary struct {
	shallow []object.ID
	// interior holds the commits whose parents are within the limit.
	interior idSet
}

func (w *Walker) findDepthBoundary(ctx context.Context, tips []object.ID, maxDepth int) (historyBoundary, error) {
	boundary := historyBoundary{interior: idSet{}}
	err := w.walkBreadthFirst(ctx, tips, func(commit *Commit, depth int) walkAction {
		if depth == maxDepth {
			boundary.shallow = append(boundary.shallow, commit.ID)
			return skipParents
		}
		boundary.interior[commit.ID] = true
		return visitParents
	})
	return boundary, err
}

// findRelativeBoundary adds extraDepth to the depth of the client's nearest
// shallow commit. If tips reach none, the history is not limited.
func (w *Walker) findRelativeBoundary(ctx context.Context, tips, clientShallow []object.ID, extraDepth int) (historyBoundary, error) {
	if len(clientShallow) == 0 {
		return historyBoundary{}, nil
	}
	isClientShallow, currentDepth := newIDSet(clientShallow), 0
	err := w.walkBreadthFirst(ctx, tips, func(commit *Commit, depth int) walkAction {
		if !isClientShallow[commit.ID] {
			return visitParents
		}
		currentDepth = depth
		return stopWalk
	})
	if err != nil || currentDepth == 0 {
		return historyBoundary{}, err
	}
	return w.findDepthBoundary(ctx, tips, currentDepth+extraDepth)
}

func (w *Walker) findRangeBoundary(ctx context.Context, bounds commitRange) (historyBoundary, error) {
	commits, err := w.listRange(ctx, bounds)
	if err != nil {
		return historyBoundary{}, err
	}
	if len(commits) == 0 {
		return historyBoundary{}, ErrEmptyHistory
	}
	isSelected := newIDSet(getCommitIDs(commits))
	boundary := historyBoundary{interior: idSet{}}
	for _, commit := range commits {
		if slices.ContainsFunc(commit.Parents, func(parent object.ID) bool { return !isSelected[parent] }) {
			boundary.shallow = append(boundary.shallow, commit.ID)
		} else {
			boundary.interior[commit.ID] = true
		}
	}
	return boundary, nil
}
