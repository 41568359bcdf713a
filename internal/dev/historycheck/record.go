package historycheck

import (
	"cmp"
	"slices"
	"sync"
)

// record is the history of one repository, with its indexes. Each slice of operations is sorted by Call.
type record struct {
	repository string
	operations []*Operation
	// fullListings have all refs. They hold most of a record's data, so listedValues has it
	// in columns: listedValues[ref][index] is fullListings[index].Refs[ref].
	fullListings []*Operation
	listedValues map[string][]Value
	// finalListing is the listing with the latest Call, or nil.
	finalListing            *Operation
	partialListingsByPrefix map[string][]*Operation
	pushesByGroup           map[string][]*Operation
	protectionsByGroup      map[string][]*Operation
	versions                map[version]*versionHistory

	mutex      sync.Mutex
	violations []Violation
}

func newRecord(repository string, operations []*Operation) *record {
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	r := &record{
		repository: repository, operations: operations,
		listedValues: make(map[string][]Value), partialListingsByPrefix: make(map[string][]*Operation),
		pushesByGroup: make(map[string][]*Operation), protectionsByGroup: make(map[string][]*Operation),
		versions: make(map[version]*versionHistory),
	}
	r.resolvePossibleResends()
	for _, operation := range r.operations {
		switch {
		case operation.isListing():
			r.indexListing(operation)
		case operation.Kind == KindPush:
			r.indexPush(operation)
		case operation.Kind == KindProtect && operation.Outcome != OutcomeExcused:
			r.protectionsByGroup[operation.Prefix] = append(r.protectionsByGroup[operation.Prefix], operation)
		}
	}
	r.indexFullListings()
	return r
}

func (r *record) indexListing(listing *Operation) {
	if r.finalListing = listing; listing.Prefix == "" {
		r.fullListings = append(r.fullListings, listing)
		return
	}
	r.partialListingsByPrefix[listing.Prefix] = append(r.partialListingsByPrefix[listing.Prefix], listing)
	for ref, value := range listing.Refs {
		r.addVersion(version{ref, value}).addListing(listing)
	}
}

func (r *record) indexFullListings() {
	for index, listing := range r.fullListings {
		for ref, value := range listing.Refs {
			column := r.listedValues[ref]
			if column == nil {
				column = make([]Value, len(r.fullListings))
				r.listedValues[ref] = column
			}
			column[index] = value
		}
	}
	for ref, column := range r.listedValues {
		var history *versionHistory
		for index, value := range column {
			if value == Absent {
				continue
			}
			if index == 0 || value != column[index-1] {
				history = r.addVersion(version{ref, value})
			}
			history.addListing(r.fullListings[index])
		}
	}
}

// getListedValues returns the value of ref in each of r.fullListings.
func (r *record) getListedValues(ref string) []Value {
	if column, found := r.listedValues[ref]; found {
		return column
	}
	return make([]Value, len(r.fullListings))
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
