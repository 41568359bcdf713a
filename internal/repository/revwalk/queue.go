package revwalk

import (
	"cmp"
	"container/heap"
	"math"
)

// commitQueue is a priority queue that returns the greatest commit first.
type commitQueue struct {
	commits []*Commit
	compare func(a, b *Commit) int
}

func compareByTime(a, b *Commit) int { return cmp.Compare(a.Time, b.Time) }

// compareByGeneration orders parents before children. Commits without a
// generation number come last, and are ordered by time, which is only a guess.
func compareByGeneration(a, b *Commit) int {
	getRank := func(commit *Commit) uint32 { return cmp.Or(commit.Generation, math.MaxUint32) }
	return cmp.Or(cmp.Compare(getRank(a), getRank(b)), compareByTime(a, b))
}

func (q *commitQueue) pushCommit(commit *Commit) { heap.Push(q, commit) }
func (q *commitQueue) peekCommit() *Commit       { return q.commits[0] }

func (q *commitQueue) popCommit() *Commit {
	commit := q.peekCommit()
	heap.Pop(q)
	return commit
}

// The remaining methods implement heap.Interface.

func (q *commitQueue) Len() int           { return len(q.commits) }
func (q *commitQueue) Less(i, j int) bool { return q.compare(q.commits[i], q.commits[j]) > 0 }
func (q *commitQueue) Swap(i, j int)      { q.commits[i], q.commits[j] = q.commits[j], q.commits[i] }

func (q *commitQueue) Push(value any) {
	if commit, ok := value.(*Commit); ok {
		q.commits = append(q.commits, commit)
	}
}

func (q *commitQueue) Pop() any {
	last := len(q.commits) - 1
	commit := q.commits[last]
	q.commits = q.commits[:last]
	return commit
}
