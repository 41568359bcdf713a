package history

import (
	"cmp"
	"slices"
)

// version is one value of one ref.
type version struct {
	ref   string
	value Value
}

// versionHistory holds the operations that mention a version.
type versionHistory struct {
	// writers set the ref to the value, and successors expected it as the old
	// value. Both were acknowledged or have an unknown outcome.
	writers, successors []*Operation
	refusedWriters      []*Operation
	// These count the writers and successors with OutcomeOK.
	acknowledgedWriterCount, acknowledgedSuccessorCount int
	// firstListing has the earliest Return and lastListing the latest Call. They
	// are not tracked for Absent.
	firstListing, lastListing *Operation
}

func newRecord(repository string, operations []*Operation) *record {
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	r := &record{
		repository: repository, operations: operations,
		pushesByGroup: make(map[string][]*Operation), versions: make(map[version]*versionHistory),
		protectionsByGroup: make(map[string][]*Operation), listingsByPrefix: make(map[string][]*Operation),
	}
	for _, operation := range operations {
		switch {
		case operation.isListing():
			r.indexListing(operation)
		case operation.Kind == KindPush:
			r.indexPush(operation)
		case operation.Kind == KindProtect:
			r.protectionsByGroup[operation.Prefix] = append(r.protectionsByGroup[operation.Prefix], operation)
		}
	}
	return r
}

func (r *record) addVersion(key version) *versionHistory {
	if r.versions[key] == nil {
		r.versions[key] = &versionHistory{}
	}
	return r.versions[key]
}

func (r *record) indexListing(listing *Operation) {
	r.listings = append(r.listings, listing)
	r.listingsByPrefix[listing.Prefix] = append(r.listingsByPrefix[listing.Prefix], listing)
	for ref, value := range listing.Refs {
		history := r.addVersion(version{ref, value})
		if history.firstListing == nil || listing.Return < history.firstListing.Return {
			history.firstListing = listing
		}
		history.lastListing = listing
	}
}

func (r *record) indexPush(push *Operation) {
	group := getGroup(push.Updates[0].Ref)
	r.pushesByGroup[group] = append(r.pushesByGroup[group], push)
	for _, update := range push.Updates {
		before, after := r.addVersion(version{update.Ref, update.Old}), r.addVersion(version{update.Ref, update.New})
		if push.Outcome == OutcomeRejected || push.Outcome == OutcomeExcused {
			after.refusedWriters = append(after.refusedWriters, push)
		} else {
			before.successors, after.writers = append(before.successors, push), append(after.writers, push)
		}
		if push.Outcome == OutcomeOK {
			before.acknowledgedSuccessorCount++
			after.acknowledgedWriterCount++
		}
	}
}

// getFinalListing returns the listing with the latest Call.
func (r *record) getFinalListing() *Operation { return r.listings[len(r.listings)-1] }

// findUnique returns the history of a version that only one push can have written, or nil.
func (r *record) findUnique(key version) *versionHistory {
	if history := r.versions[key]; key.value != Absent && len(history.writers) == 1 {
		return history
	}
	return nil
}

// isCurrentSince reports whether key was current before operation began, and nothing can have replaced it.
func (r *record) isCurrentSince(key version, operation *Operation) bool {
	history := r.versions[key]
	wasListed := history.firstListing != nil && history.firstListing.Return < operation.Call
	return (wasListed || key.value == Absent) &&
		!slices.ContainsFunc(history.successors, func(successor *Operation) bool { return successor.Call <= operation.Return })
}
