package revwalk

import (
	"context"
	"iter"

	"github.com/veltrane/packlog/internal/git/object"
)

// WalkHistory yields the commits that are reachable from tips in the default
// order of git log: always the newest of those whose child has been yielded.
// The order is a function of tips. It ends after the first error.
func (w *Walker) WalkHistory(ctx context.Context, tips ...object.ID) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		queue := &commitQueue{compare: compareByTime}
		queued := map[*Commit]bool{}
		for ids := tips; ; {
			for _, id := range ids {
				commit, err := w.readCommit(ctx, id)
				if err != nil {
					yield(nil, err)
					return
				}
				if !queued[commit] {
					queued[commit] = true
					queue.pushCommit(commit)
				}
			}
			if queue.Len() == 0 {
				return
			}
			commit := queue.popCommit()
			if !yield(commit, nil) {
				return
			}
			ids = commit.Parents
		}
	}
}
