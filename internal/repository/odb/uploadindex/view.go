package uploadindex

import (
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// MaxMatchCount bounds the uploads that a lookup reads after key collisions. It then continues in the live packs.
	MaxMatchCount = 4
	// minWarmUploadCount is the number of uploads from which most recent objects are expected among them. A burst has fewer.
	minWarmUploadCount = 512
)

// View is the uploads of an Index at one moment, for requests on one state. It is immutable.
//
// A view returns only uploads whose objects are all in uncondemned live packs of that state: a replacement keeps every
// object, and whatever drops one raises repostate.State.GetUploadFloor. Such an upload may have been deleted after that state.
type View struct {
	index                    Index
	slot, uploadFloor, floor uint64
}

// NewView returns the current uploads of x. state must be of the history whose slots x holds.
func (x *Index) NewView(state *repostate.State) *View {
	return &View{index: *x, slot: state.Slot, uploadFloor: state.GetUploadFloor(), floor: state.Floor}
}

// ListUploads returns what the indexes of matches refer to, which includes uploads that no key matches. starts has the
// number of objects before each upload and then the total, plus a constant, modulo 2^32. Callers must not modify either.
func (v *View) ListUploads() (uploads []*repostate.Pack, starts []uint32) {
	return v.index.uploads, v.index.starts
}

// IsWarm reports whether the repository has a high push rate, and this process has followed its log.
func (v *View) IsWarm() bool { return len(v.index.uploads) >= minWarmUploadCount }

// GetHorizon returns a slot after which the view has nearly every upload with a filter.
func (v *View) GetHorizon() uint64 { return max(v.index.incompleteSlot, v.uploadFloor, v.floor) }

// Matches is the ascending indexes of the first uploads whose filter has a key.
type Matches struct {
	Indexes [MaxMatchCount]int
	Count   int
}

// FindMatches returns the same result for key in every call. It may omit uploads that have key.
func (v *View) FindMatches(key uint32) (matches Matches) {
	for _, table := range v.index.tables {
		table.visitNumbers(key, func(number uint64) {
			// The difference wraps around for a removed upload.
			if index := number - v.index.firstNumber; index < uint64(len(v.index.uploads)) && matches.Count < MaxMatchCount && v.isUsable(int(index)) {
				matches.Indexes[matches.Count] = int(index)
				matches.Count++
			}
		})
	}
	return matches
}

// isUsable is also false for an upload that collection may have deleted. If it is live, the live packs have it.
func (v *View) isUsable(index int) bool {
	slot := v.index.pushes[index].Slot
	return slot > v.uploadFloor && slot <= v.slot && v.index.uploads[index].Base >= v.floor
}

// FindPush returns the first upload whose filter has key, or nil, and the Push.OldKey of its push.
func (v *View) FindPush(key uint32) (upload *repostate.Pack, oldKey uint32) {
	matches := v.FindMatches(key)
	if matches.Count == 0 {
		return nil, 0
	}
	return v.index.uploads[matches.Indexes[0]], v.index.pushes[matches.Indexes[0]].OldKey
}

// FindSequence returns the Push.Sequence of the first upload whose filter has key, or 0.
func (v *View) FindSequence(key uint32) uint64 {
	matches := v.FindMatches(key)
	if matches.Count == 0 {
		return 0
	}
	return v.index.pushes[matches.Indexes[0]].Sequence
}

// ListRefUploads returns, newest first, up to maxCount uploads of consecutive pushes to one ref. The first holds the commit with key.
func (v *View) ListRefUploads(key uint32, maxCount int) (uploads []*repostate.Pack) {
	for key != 0 && len(uploads) < maxCount {
		var upload *repostate.Pack
		if upload, key = v.FindPush(key); upload == nil {
			break
		}
		uploads = append(uploads, upload)
	}
	return uploads
}
