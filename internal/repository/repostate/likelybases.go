package repostate

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
)

// likelyBasesPerRanking is the number of branches that each ranking of selectLikelyBases keeps.
const likelyBasesPerRanking = 64

// releasePrefixes start the usual names of release branches. The excerpt of a stored ref table depends on them.
var releasePrefixes = []string{"release", "stable", "maint", "support", "lts"}

// ListLikelyBases returns, in name order, a bounded number of branches on which new work is likely to build. It needs no block.
// The caller must not modify the result.
func (s *State) ListLikelyBases() []Ref {
	m := &s.Refs
	if m.baseMemo == nil {
		return selectLikelyBases(m.yieldBaseCandidates)
	}
	candidates := m.yieldBaseCandidates
	if memo := m.baseMemo.Load(); memo != nil && memo.slot == m.slot {
		return memo.refs
	} else if memo != nil {
		candidates = m.iterateCandidatesSince(memo)
	}
	refs := slices.Clip(selectLikelyBases(candidates))
	m.baseMemo.Store(&baseMemo{slot: m.slot, refs: refs})
	return refs
}

// baseMemo is the result of ListLikelyBases after slot. With it, a later call costs only the changes since.
type baseMemo struct {
	slot uint64
	refs []Ref
}

// inheritBaseMemo gives m, a copy of an earlier state's map, its own pointer to that state's memo.
func (m *RefMap) inheritBaseMemo() {
	inherited := m.baseMemo
	if m.baseMemo = new(atomic.Pointer[baseMemo]); inherited != nil {
		m.baseMemo.Store(inherited.Load())
	}
}

// invalidateBaseMemo drops a memo that has deletedName, since it lacks the branch that ranks next.
func (m *RefMap) invalidateBaseMemo(deletedName string) {
	if memo := m.baseMemo.Load(); memo != nil {
		if _, found := slices.BinarySearchFunc(memo.refs, Ref{Name: deletedName}, compareNames); found {
			m.baseMemo.Store(nil)
		}
	}
}

// iterateCandidatesSince yields the refs that were set after memo, and its unchanged ones.
func (m *RefMap) iterateCandidatesSince(memo *baseMemo) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for _, ref := range memo.refs {
			if current, _ := m.partitions[m.searchPartition(ref.Name)].changes.Get(ref.Name); current.Slot <= memo.slot && !yield(ref) {
				return
			}
		}
		for index := range m.partitions {
			for ref := range m.partitions[index].changes.iterateChunksAfter(memo.slot) {
				if ref.Slot > memo.slot && !ref.ID.IsZero() && !yield(*ref) {
					return
				}
			}
		}
	}
}

// yieldBaseCandidates yields the changed refs, and the unchanged ones of the table's excerpt.
func (m *RefMap) yieldBaseCandidates(yield func(Ref) bool) {
	for _, partition := range m.partitions {
		for ref := range partition.changes.All() {
			if !ref.ID.IsZero() && !yield(ref) {
				return
			}
		}
	}
	if m.table == nil {
		return
	}
	for _, ref := range m.table.getExcerpt() {
		if _, isChanged := m.partitions[m.searchPartition(ref.Name)].changes.Get(ref.Name); !isChanged && !yield(ref) {
			return
		}
	}
}

// selectLikelyBases returns the branches of all branchRankings in name order.
func selectLikelyBases(refs iter.Seq[Ref]) []Ref {
	rankings := rankBranches(refs)
	return sortRefs(slices.Concat(rankings.newest, rankings.simplest, rankings.releases))
}

// branchRankings holds the branches that were updated last, the newest release branches, and those
// with the simplest names: "develop" and "team/web" are long-lived, unlike "agent-7/fix-login-4711".
type branchRankings struct {
	newest, simplest, releases []Ref
}

func rankBranches(refs iter.Seq[Ref]) (rankings branchRankings) {
	for ref := range refs {
		branch, isBranch := strings.CutPrefix(ref.Name, branchPrefix)
		if !isBranch {
			continue
		}
		rankings.newest, rankings.simplest = insertRanked(rankings.newest, ref, compareRecency), insertRanked(rankings.simplest, ref, compareSimplicity)
		if slices.ContainsFunc(releasePrefixes, func(prefix string) bool { return strings.HasPrefix(branch, prefix) }) {
			rankings.releases = insertRanked(rankings.releases, ref, compareReleases)
		}
	}
	return rankings
}

func insertRanked(ranking []Ref, ref Ref, compare func(left, right Ref) int) []Ref {
	if len(ranking) == likelyBasesPerRanking {
		if compare(ref, ranking[len(ranking)-1]) > 0 {
			return ranking
		}
		ranking = ranking[:len(ranking)-1]
	}
	index, _ := slices.BinarySearchFunc(ranking, ref, compare)
	return slices.Insert(ranking, index, ref)
}

func compareRecency(left, right Ref) int {
	return cmp.Or(cmp.Compare(right.Slot, left.Slot), compareNames(left, right))
}

// compareReleases prefers the higher version among the branches of one slot, as after an import.
func compareReleases(left, right Ref) int {
	return cmp.Or(cmp.Compare(right.Slot, left.Slot), compareNames(right, left))
}

func compareSimplicity(left, right Ref) int {
	return cmp.Or(strings.Count(left.Name, "/")-strings.Count(right.Name, "/"), len(left.Name)-len(right.Name), compareNames(left, right))
}

func compareNames(left, right Ref) int { return strings.Compare(left.Name, right.Name) }

// sortRefs sorts refs by name and removes the duplicates.
func sortRefs(refs []Ref) []Ref {
	slices.SortFunc(refs, compareNames)
	return slices.Compact(refs)
}
