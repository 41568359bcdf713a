package revwalk

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// pathScanCount is the number of commits that one page of ListPathHistory visits.
	pathScanCount = 1000
	// maxComparedChainLength is the number of commits whose trees are read in one batch.
	maxComparedChainLength = 512
)

// PathFilter selects the commits that change a path.
type PathFilter struct {
	Path string
	// FindEqualParents receives, for each of several commits, its root tree and then those of its parents.
	// For each commit it returns the index of the first parent in which Path is the same, or -1.
	// A root commit has one parent with the zero ID, which stands for the empty tree.
	FindEqualParents func(ctx context.Context, rootTrees [][]object.ID) ([]int, error)
}

// ListPathHistory is ListHistory with the simplification of "git log -- PATH": a commit in which the path equals
// that of a parent is not listed, and the walk follows only that parent. A short page need not be the last.
func (w *Walker) ListPathHistory(ctx context.Context, start HistoryPosition, filter PathFilter, count int) ([]object.ID, HistoryPosition, error) {
	return w.listPage(ctx, start, w.newHistorySimplifier(filter), count, pathScanCount)
}

func (w *Walker) newHistorySimplifier(filter PathFilter) *historySimplifier {
	return &historySimplifier{PathFilter: filter, equalParents: map[*Commit]int{}, index: indexedHistory{graph: &w.graph, path: filter.Path}}
}

// historySimplifier applies a PathFilter. The zero value keeps every commit and parent.
type historySimplifier struct {
	PathFilter
	// members, if not nil, holds the only commits that are compared before a walk visits them.
	members      map[*Commit]bool
	equalParents map[*Commit]int
	index        indexedHistory
}

// skipHiddenCommits returns commit or, if that is hidden, a first-parent ancestor that the walk would reach without listing any commit.
func (s *historySimplifier) skipHiddenCommits(ctx context.Context, commit *Commit) (*Commit, error) {
	if s.Path == "" {
		return commit, nil
	}
	entry, err := s.index.lookUpCommit(ctx, commit)
	return entry.stop, err
}

func (s *historySimplifier) selectParents(ctx context.Context, w *Walker, commit *Commit) (parents []*Commit, isHidden bool, err error) {
	if s.Path == "" {
		return commit.parents, false, nil
	}
	if err := s.compareChain(ctx, w, commit); err != nil {
		return nil, false, err
	}
	index := s.equalParents[commit]
	if index < 0 || len(commit.parents) == 0 {
		return commit.parents, index >= 0, nil
	}
	return commit.parents[index : index+1], true, nil
}

// compareChain fills equalParents for commit and for its first-parent ancestors, which the walk most likely visits next.
func (s *historySimplifier) compareChain(ctx context.Context, w *Walker, commit *Commit) error {
	var chain []*Commit
	var rootTrees [][]object.ID
	for step := range maxComparedChainLength {
		if _, isCompared := s.equalParents[commit]; isCompared || step > 0 && s.members != nil && !s.members[commit] {
			break
		}
		entry, err := s.index.lookUpCommit(ctx, commit)
		if err != nil {
			return err
		}
		if entry.isIndexed {
			if s.equalParents[commit] = entry.equalParent; entry.stop == commit {
				entry.stop = commit.parents[0]
			}
			commit = entry.stop
			continue
		}
		trees := make([]object.ID, 1+max(len(commit.parents), 1))
		trees[0] = commit.Tree
		for index, parent := range commit.parents {
			if err := w.graph.readNode(ctx, parent); err != nil {
				return err
			}
			trees[1+index] = parent.Tree
		}
		if chain, rootTrees = append(chain, commit), append(rootTrees, trees); len(commit.parents) == 0 {
			break
		}
		commit = commit.parents[0]
	}
	if len(chain) == 0 {
		return nil
	}
	parentIndexes, err := s.FindEqualParents(ctx, rootTrees)
	for index, parentIndex := range parentIndexes {
		s.equalParents[chain[index]] = parentIndex
	}
	return err
}
