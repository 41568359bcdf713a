package history

import (
	"cmp"
	"slices"
)

// chain is the sequence of pushes that applied to a ref which never had a value twice.
type chain struct {
	ref    string
	pushes []*Operation
	// positions maps each value to the number of pushes that precede it.
	positions map[Value]int
}

// snapshot is a listing of all refs, as a position in every chain.
type snapshot struct {
	listing   *Operation
	positions []int
	total     int
}

// checkSingleOrder covers what the search inside each group cannot see: that a
// listing shows one instant of all groups, in an order that all listings share.
func (r *record) checkSingleOrder() {
	chains := r.buildChains()
	var snapshots []snapshot
	for _, listing := range r.listings {
		if current, known := takeSnapshot(listing, chains); known && listing.Prefix == "" {
			r.checkRealTimeOrder(current, chains)
			snapshots = append(snapshots, current)
		}
	}
	slices.SortStableFunc(snapshots, func(a, b snapshot) int { return cmp.Compare(a.total, b.total) })
	for index := 1; index < len(snapshots); index++ {
		earlier, later := snapshots[index-1], snapshots[index]
		for chainIndex, chain := range chains {
			if earlier.positions[chainIndex] > later.positions[chainIndex] {
				r.report(RuleSingleOrder, "%s is ahead of %s in %s but behind it in another ref", earlier.listing, later.listing, chain.ref)
				break
			}
		}
	}
}

// checkRealTimeOrder requires that a listing which includes a push also
// includes every push that was acknowledged before that one began.
func (r *record) checkRealTimeOrder(current snapshot, chains []chain) {
	var lastIncluded, firstExcluded *Operation
	for index, chain := range chains {
		included, excluded := chain.pushes[:current.positions[index]], chain.pushes[current.positions[index]:]
		if count := len(included); count > 0 && (lastIncluded == nil || included[count-1].Call > lastIncluded.Call) {
			lastIncluded = included[count-1]
		}
		if len(excluded) > 0 && excluded[0].Outcome == OutcomeOK && (firstExcluded == nil || excluded[0].Return < firstExcluded.Return) {
			firstExcluded = excluded[0]
		}
	}
	if lastIncluded != nil && firstExcluded != nil && firstExcluded.Return < lastIncluded.Call {
		r.report(RuleSingleOrder, "%s includes %s but not the earlier %s", current.listing.describe(""), lastIncluded, firstExcluded)
	}
}

func takeSnapshot(listing *Operation, chains []chain) (current snapshot, known bool) {
	current = snapshot{listing: listing, positions: make([]int, len(chains))}
	for index, chain := range chains {
		if current.positions[index], known = chain.positions[listing.Refs[chain.ref]]; !known {
			return current, false // Another rule reports the value.
		}
		current.total += current.positions[index]
	}
	return current, true
}

func (r *record) buildChains() []chain {
	var chains []chain
	for key, history := range r.versions {
		if key.value == Absent && len(history.writers) == 0 {
			if refChain, complete := r.buildChain(key.ref); complete {
				chains = append(chains, refChain)
			}
		}
	}
	return chains
}

// buildChain follows ref back from its final value. It fails at a value with several writers.
func (r *record) buildChain(ref string) (refChain chain, complete bool) {
	var values []Value
	refChain = chain{ref: ref, positions: map[Value]int{Absent: 0}}
	for value := r.listings[len(r.listings)-1].Refs[ref]; value != Absent; {
		history := r.findUnique(version{ref, value})
		if history == nil || len(values) > len(r.operations) {
			return refChain, false
		}
		push := history.writers[0]
		values, refChain.pushes = append(values, value), append(refChain.pushes, push)
		value = push.Updates[slices.IndexFunc(push.Updates, func(update Update) bool { return update.Ref == ref })].Old
	}
	slices.Reverse(refChain.pushes)
	for index, value := range values {
		refChain.positions[value] = len(values) - index
	}
	return refChain, true
}
