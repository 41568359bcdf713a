package revwalk

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// CommitChain is the stored commit Base, and the commits on top of it that are not stored, oldest first.
type CommitChain struct {
	Base     object.ID
	Unstored []UnstoredCommit
}

// UnstoredCommit is a commit whose first parent is its predecessor in a CommitChain.
type UnstoredCommit struct {
	// Time is the commit time, in Unix seconds.
	Time int64
	// SecondParent is a stored commit, or zero.
	SecondParent object.ID
}

// ListStoredIDs returns Base and the second parents.
func (c CommitChain) ListStoredIDs() []object.ID {
	ids := []object.ID{c.Base}
	for _, commit := range c.Unstored {
		if !commit.SecondParent.IsZero() {
			ids = append(ids, commit.SecondParent)
		}
	}
	return ids
}

// buildChainTip returns the last commit of chain. The graph does not keep the nodes of unstored commits.
func (w *Walker) buildChainTip(chain CommitChain) *Commit {
	tip := w.graph.getOrAddNode(chain.Base)
	for _, commit := range chain.Unstored {
		tip = &Commit{isRead: true, parents: []*Commit{tip}}
		tip.Time = commit.Time
		if !commit.SecondParent.IsZero() {
			tip.parents = append(tip.parents, w.graph.getOrAddNode(commit.SecondParent))
		}
	}
	return tip
}

// sortMergeBases puts the newest first. Git, without a commit-graph file, breaks a tie by the order of its own
// search, which visits the newest commit first, and among equal times the one that it reached first.
func (w *Walker) sortMergeBases(ctx context.Context, bases []object.ID, ours CommitChain, theirs object.ID) error {
	search := w.newMergeBaseSearch()
	search.queue.compare = func(a, b *Commit) int {
		return cmp.Or(compareByTime(a, b), search.arrivalNumbers[b]-search.arrivalNumbers[a])
	}
	if err := search.markCommits(ctx, []*Commit{w.buildChainTip(ours)}, w.getNodes(theirs)); err != nil {
		return err
	}
	visitIndexes := make(map[object.ID]int, len(search.candidates))
	for index, commit := range search.candidates {
		visitIndexes[commit.ID] = index
	}
	slices.SortFunc(bases, func(a, b object.ID) int {
		return cmp.Or(compareByTime(w.graph.nodes[b], w.graph.nodes[a]), visitIndexes[a]-visitIndexes[b])
	})
	return nil
}
