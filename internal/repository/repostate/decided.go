package repostate

import (
	"bytes"
	"slices"
)

// DecidedUpload is an upload that has a verdict and whose window is still open.
type DecidedUpload struct {
	_      struct{} `cbor:",toarray"`
	ID     UploadID
	Expiry uint64
}

func compareUploads(left, right DecidedUpload) int { return bytes.Compare(left.ID[:], right.ID[:]) }

// decidedSet prevents a second decision on an upload. It has one immutable
// group per slot or checkpoint, so that consecutive states share nearly all of it.
type decidedSet []decidedGroup

type decidedGroup struct {
	// uploads is sorted by ID.
	uploads    []DecidedUpload
	lastExpiry uint64
}

func (d decidedSet) contains(id UploadID) bool {
	return slices.ContainsFunc(d, func(group decidedGroup) bool {
		_, found := slices.BinarySearchFunc(group.uploads, DecidedUpload{ID: id}, compareUploads)
		return found
	})
}

// add returns the set after slot, which holds decisions.
func (d decidedSet) add(slot uint64, decisions []Decision) decidedSet {
	uploads := make([]DecidedUpload, len(decisions))
	for index, decision := range decisions {
		uploads[index] = DecidedUpload{ID: decision.ID, Expiry: decision.Expiry}
	}
	unexpired := copyWithout(d, func(group decidedGroup) bool { return group.lastExpiry <= slot })
	return append(unexpired, newDecidedGroup(uploads))
}

func newDecidedGroup(uploads []DecidedUpload) decidedGroup {
	slices.SortFunc(uploads, compareUploads)
	group := decidedGroup{uploads: uploads}
	for _, upload := range uploads {
		group.lastExpiry = max(group.lastExpiry, upload.Expiry)
	}
	return group
}

// listUnexpired returns the uploads that a slot after slot could hold, sorted by ID.
func (d decidedSet) listUnexpired(slot uint64) []DecidedUpload {
	var uploads []DecidedUpload
	for _, group := range d {
		for _, upload := range group.uploads {
			if upload.Expiry > slot {
				uploads = append(uploads, upload)
			}
		}
	}
	slices.SortFunc(uploads, compareUploads)
	return uploads
}

// CountDecidedUploads returns an upper bound on the decided uploads whose window is open.
func (s *State) CountDecidedUploads() (count int) {
	for _, group := range s.decided {
		count += len(group.uploads)
	}
	return count
}
