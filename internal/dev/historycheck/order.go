package historycheck

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// chain is the sequence of pushes that applied to a ref which never had a value twice.
type chain struct {
	ref    string
	pushes []*Operation
	// listedValues holds the ref's value in each of record.fullListings.
	listedValues []Value
	// positions maps each value to the number of pushes that precede it.
	positions map[Value]int
	// latestStart[i] is the latest of the lower bounds on when pushes[:i+1] applied,
	// and earliestEnd[i] the earliest of the upper bounds of pushes[i:].
	latestStart, earliestEnd []bound
}

// bound is a limit on the time at which push applied.
type bound struct {
	push *Operation
	time time.Duration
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
	for listingIndex := range r.fullListings {
		if current, known := r.takeSnapshot(listingIndex, chains); known {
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
// includes every push that is known to have applied before that one.
func (r *record) checkRealTimeOrder(current snapshot, chains []*chain) {
	lastIncluded, firstExcluded := bound{time: math.MinInt64}, bound{time: math.MaxInt64}
	for index, chain := range chains {
		position := current.positions[index]
		if position > 0 && chain.latestStart[position-1].time > lastIncluded.time {
			lastIncluded = chain.latestStart[position-1]
		}
		if position < len(chain.pushes) && chain.earliestEnd[position].time < firstExcluded.time {
			firstExcluded = chain.earliestEnd[position]
		}
	}
	if firstExcluded.time < lastIncluded.time {
		r.report(RuleSingleOrder, "%s includes %s but not the earlier %s", current.listing.describe(""), lastIncluded.push, firstExcluded.push)
	}
}

func (r *record) takeSnapshot(listingIndex int, chains []*chain) (current snapshot, known bool) {
	current = snapshot{listing: r.fullListings[listingIndex], positions: make([]int, len(chains))}
	for index, chain := range chains {
		if current.positions[index], known = chain.positions[chain.listedValues[listingIndex]]; !known {
			return current, false // Another rule reports the value.
		}
		current.total += current.positions[index]
	}
	return current, true
}

func (r *record) buildChains() []*chain {
	var chains []*chain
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
func (r *record) buildChain(ref string) (refChain *chain, complete bool) {
	var values []Value
	refChain = &chain{ref: ref, listedValues: r.getListedValues(ref), positions: map[Value]int{Absent: 0}}
	for value := r.finalListing.Refs[ref]; value != Absent; {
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
	slices.Reverse(values)
	r.computeBounds(refChain, values)
	return refChain, true
}

// computeBounds takes the value that each push of refChain wrote. A push applied after its call and after
// the last listing of its old value began, and before its acknowledgment and the first listing of its value ended.
func (r *record) computeBounds(refChain *chain, values []Value) {
	refChain.latestStart, refChain.earliestEnd = make([]bound, len(values)), make([]bound, len(values))
	start, oldValue := bound{time: math.MinInt64}, Absent
	for index, push := range refChain.pushes {
		notBefore := push.Call
		if listing := r.versions[version{refChain.ref, oldValue}].lastListing; listing != nil {
			notBefore = max(notBefore, listing.Call)
		}
		if notBefore > start.time {
			start = bound{push, notBefore}
		}
		refChain.latestStart[index], oldValue = start, values[index]
	}
	end := bound{time: math.MaxInt64}
	for index, push := range slices.Backward(refChain.pushes) {
		if push.Outcome == OutcomeOK && push.Return < end.time {
			end = bound{push, push.Return}
		}
		if listing := r.versions[version{refChain.ref, values[index]}].firstListing; listing != nil && listing.Return < end.time {
			end = bound{push, listing.Return}
		}
		refChain.earliestEnd[index] = end
	}
}
