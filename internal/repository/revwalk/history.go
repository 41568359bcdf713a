package revwalk

import (
	"cmp"
	"context"
	"iter"

	"github.com/veltrane/packlog/internal/git/object"
)

// WalkHistory yields the commits that are reachable from tips in the default
// order of git log: always the newest of those whose child has been yielded,
// and among equal times the one that was reached first.
// The order is a function of tips. It ends after the first error.
func (w *Walker) WalkHistory(ctx context.Context, tips ...object.ID) iter.Seq2[*Commit, error] {
	return func(yield func(*Commit, error) bool) {
		arrivalIndexes := map[*Commit]int{}
		queue := &commitQueue{compare: func(a, b *Commit) int {
			return cmp.Or(compareByTime(a, b), arrivalIndexes[b]-arrivalIndexes[a])
		}}
		for ids := tips; ; {
			for _, id := range ids {
				commit, err := w.readCommit(ctx, id)
				if err != nil {
					yield(nil, err)
					return
				}
				if _, isQueued := arrivalIndexes[commit]; !isQueued {
					arrivalIndexes[commit] = len(arrivalIndexes)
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
