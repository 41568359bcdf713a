package readahead

import "slices"

// The limits keep the commits that a walk reads ahead in proportion to those that it uses: see journal/merge-histories.md.
const (
	// ancestorRatio is the number of ancestors that are read ahead for each commit that a walk has used.
	ancestorRatio = 4
	// minAncestorBudget and maxAncestorBudget bound the limit on the ancestors of all commits of one batch.
	minAncestorBudget = 1 << 10
	maxAncestorBudget = 1 << 16
)

// WalkProgress counts the commits of a walk.
type WalkProgress struct {
	// UsedCount is the number of commits that the walk has asked for, and KnownCount the number of IDs that it has seen.
	UsedCount, KnownCount int
}

// GetAncestorLimit returns the number of ancestors to read ahead for each of batchSize commits.
func (p WalkProgress) GetAncestorLimit(batchSize int) int {
	budget := min(max(ancestorRatio*p.UsedCount-p.KnownCount, minAncestorBudget), maxAncestorBudget)
	return min(ancestorRatio*max(p.UsedCount-1, 0), budget/batchSize)
}

// ListCommitMisses returns the commits that are not in memory, among frontier and among the parents
// of up to maxExpandedCount commits that are. So the sources of consecutive merges, each in a pack of
// its own, load together. findParents returns the parents to follow of a commit that is in memory.
func ListCommitMisses[Commit any](frontier []Commit, maxExpandedCount int, findParents func(Commit) (parents []Commit, isInMemory bool)) (misses []Commit) {
	for queue := slices.Clip(frontier); len(queue) > 0; queue = queue[1:] {
		switch parents, isInMemory := findParents(queue[0]); {
		case !isInMemory:
			misses = append(misses, queue[0])
		case len(parents) > 0 && maxExpandedCount > 0:
			queue, maxExpandedCount = append(queue, parents...), maxExpandedCount-1
		}
	}
	return misses
}
