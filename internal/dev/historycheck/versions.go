package historycheck

import (
	"fmt"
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

// addListing records that listing has the version.
func (h *versionHistory) addListing(listing *Operation) {
	if h.firstListing == nil || listing.Return < h.firstListing.Return {
		h.firstListing = listing
	}
	if h.lastListing == nil || listing.Call >= h.lastListing.Call {
		h.lastListing = listing
	}
}

func (r *record) addVersion(key version) *versionHistory {
	if r.versions[key] == nil {
		r.versions[key] = &versionHistory{}
	}
	return r.versions[key]
}

// findUnique returns the history of a version that only one push can have written, or nil.
func (r *record) findUnique(key version) *versionHistory {
	if history := r.versions[key]; key.value != Absent && len(history.writers) == 1 {
		return history
	}
	return nil
}

// canRecur reports whether the ref can have the value of key in two separate periods.
func (r *record) canRecur(key version) bool {
	history := r.versions[key]
	return history != nil && len(history.writers)+countTrue(key.value == Absent) > 1
}

// isCurrentSince reports whether key was current before operation began, and nothing can have replaced it.
func (r *record) isCurrentSince(key version, operation *Operation) bool {
	history := r.versions[key]
	wasListed := history.firstListing != nil && history.firstListing.Return < operation.Call
	return (wasListed || key.value == Absent) &&
		!slices.ContainsFunc(history.successors, func(successor *Operation) bool { return successor.Call <= operation.Return })
}

// findUnbalancedVersion tests a necessary condition of linearizability: up to the final listing, a ref gets each value as often
// as it loses it, apart from its first and last value. A server that acknowledges hundreds of conflicting pushes fails
// here, where the search would try every combination of one winner per ref.
func (r *record) findUnbalancedVersion(group string) (key version, found bool) {
	for _, push := range r.pushesByGroup[group] {
		for _, update := range push.Updates {
			for _, key := range []version{{update.Ref, update.Old}, {update.Ref, update.New}} {
				history := r.versions[key]
				// The number of applied writers minus that of applied successors must be surplus.
				surplus := countTrue(key.value == r.finalListing.Refs[key.ref]) - countTrue(key.value == Absent)
				if surplus > len(history.writers)-history.acknowledgedSuccessorCount || surplus < history.acknowledgedWriterCount-len(history.successors) {
					return key, true
				}
			}
		}
	}
	return version{}, false
}

func (h *versionHistory) describePushes() string {
	const maxPrintedCount = 4
	return fmt.Sprintf("%d acknowledged of %d possible writers, and %d of %d successors\nfirst writers: %v\nfirst successors: %v",
		h.acknowledgedWriterCount, len(h.writers), h.acknowledgedSuccessorCount, len(h.successors),
		h.writers[:min(len(h.writers), maxPrintedCount)], h.successors[:min(len(h.successors), maxPrintedCount)])
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
