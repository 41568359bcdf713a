package revwalk

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// ChangeFinder finds the commits that changed one path. Its calls share their reads.
type ChangeFinder struct {
	walker     *Walker
	simplifier *historySimplifier
}

// NewChangeFinder returns the ChangeFinder of filter.Path.
func (w *Walker) NewChangeFinder(filter PathFilter) *ChangeFinder {
	return &ChangeFinder{w, w.newHistorySimplifier(filter)}
}

// FindLastChange returns the first commit of "git log ID -- PATH", or a merge before it in which the path differs from
// its first parent: that may be only in the mode, which "git blame" ignores. The path must exist in id.
func (f *ChangeFinder) FindLastChange(ctx context.Context, id object.ID) (*Commit, error) {
	for commit := f.walker.graph.getOrAddNode(id); ; {
		err := f.walker.graph.readNode(ctx, commit)
		if err == nil {
			commit, err = f.simplifier.skipHiddenCommits(ctx, commit)
		}
		if err != nil {
			return nil, err
		}
		parents, isHidden, err := f.simplifier.selectParents(ctx, f.walker, commit)
		if !isHidden || len(parents) == 0 || parents[0] != commit.parents[0] {
			return commit, err
		}
		commit = parents[0]
	}
}
