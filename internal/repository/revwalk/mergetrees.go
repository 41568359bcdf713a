package revwalk

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// MergeTrees is the three inputs of a tree merge.
type MergeTrees struct{ Base, Ours, Theirs object.ID }

// EstimateMergeTrees returns the probable inputs of merging into ours each of theirs that changes it.
// It needs one walk for all of them, and assumes that each has one merge base.
func (w *Walker) EstimateMergeTrees(ctx context.Context, ours object.ID, theirs []object.ID) (merges []MergeTrees, err error) {
	commits, err := w.readCommits(ctx, append([]object.ID{ours}, theirs...))
	if err != nil {
		return nil, err
	}
	search := w.newMergeBaseSearch()
	if err := search.markCommits(ctx, commits[:1], commits[1:]); err != nil {
		return nil, err
	}
	for _, source := range commits[1:] {
		if base := search.findNewestCommonAncestor(source); base != nil && base != source {
			merges = append(merges, MergeTrees{Base: base.Tree, Ours: commits[0].Tree, Theirs: source.Tree})
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return merges, nil
}

// findNewestCommonAncestor visits only the commits of source that our side lacks.
func (s *mergeBaseSearch) findNewestCommonAncestor(source *Commit) (newest *Commit) {
	isQueued := map[*Commit]bool{}
	for queue := []*Commit{source}; len(queue) > 0; queue = queue[1:] {
		if commit := queue[0]; s.flags[commit]&fromOurs != 0 {
			if newest == nil || compareByGeneration(commit, newest) > 0 {
				newest = commit
			}
			continue
		}
		for _, parent := range queue[0].parents {
			if !isQueued[parent] {
				isQueued[parent], queue = true, append(queue, parent)
			}
		}
	}
	return newest
}

// CountCommits returns the number of commits in the Walker's memory.
func (w *Walker) CountCommits() int { return len(w.graph.nodes) }
