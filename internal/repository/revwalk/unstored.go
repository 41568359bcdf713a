package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// AddUnstoredCommit lets IsAncestor and the methods of this file walk through the commit id, which the
// view may lack. Each of its parents must be stored, or be added before the next walk.
func (w *Walker) AddUnstoredCommit(id object.ID, commit object.Commit) {
	w.graph.setCommit(w.graph.getOrAddNode(id), odb.Commit{Tree: commit.Tree, Parents: commit.Parents, Time: commit.GetCommitTime()})
}

// HasReadCommit reports whether the commit id was read or added.
func (w *Walker) HasReadCommit(id object.ID) bool {
	node := w.graph.nodes[id]
	return node != nil && node.isRead
}

// CountVisits returns how often the walks so far have visited a commit.
func (w *Walker) CountVisits() int { return w.graph.usedCount }

// FindMergeBasesOfSets returns the merge bases of a merge of all of ours with a merge of all of theirs, oldest first.
func (w *Walker) FindMergeBasesOfSets(ctx context.Context, ours, theirs []object.ID) ([]object.ID, error) {
	search := w.newMergeBaseSearch()
	if err := search.markCommits(ctx, w.getNodes(ours...), w.getNodes(theirs...)); err != nil {
		return nil, err
	}
	bases, err := w.removeAncestors(ctx, search.listCommits(fromOurs|fromTheirs))
	slices.SortStableFunc(bases, func(a, b object.ID) int { return compareByTime(w.graph.nodes[a], w.graph.nodes[b]) })
	return bases, err
}

// ListCommitsExcluding returns the commits that tips reach and excluded do not. With wrong commit times it may return more.
func (w *Walker) ListCommitsExcluding(ctx context.Context, tips, excluded []object.ID) ([]*Commit, error) {
	search := w.newMergeBaseSearch()
	err := search.markCommits(ctx, w.getNodes(excluded...), w.getNodes(tips...))
	return w.getNodes(search.listCommits(fromTheirs)...), err
}
