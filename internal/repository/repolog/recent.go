package repolog

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// A Reader remembers recentPushesPerRef for each ref, within these bounds, at about 900 bytes
	// each. An older base costs a search of the merged packs. See journal/high-rates.md.
	recentPushesPerRef                     = 20
	minRecentPushCount, maxRecentPushCount = 16 << 10, 112 << 10
	// maxRecentPushAge is well below the default grace period, so the packs are still stored.
	maxRecentPushAge = 10 * time.Minute
	// maxRecentPackCount is the number of packs at which ListPacks stops searching.
	maxRecentPackCount = 32
)

var refNameSeed = maphash.MakeSeed()

// recentSlot describes the accepted pushes of one slot that carried a pack.
type recentSlot struct {
	time repostate.Timestamp
	// refHashes holds, for each push, the hash of the name of the first updated ref.
	refHashes []uint32
}

type recentPush struct {
	slot uint64
	pack *repostate.Pack
}

// RecentPushes holds the packs of the last applied pushes. It is safe for concurrent use.
type RecentPushes struct {
	mutex sync.Mutex
	// slots and each value of pushesByRefHash are ordered oldest first.
	slots           []recentSlot
	pushesByRefHash map[uint32][]recentPush
	pushCount       int
}

func hashRefName(name string) uint32 { return uint32(maphash.String(refNameSeed, name)) }

func (r *RecentPushes) addRecord(record *repostate.Record, refCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added := recentSlot{time: record.Time}
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if decision.Verdict.IsAccepted() && operation.Pack != nil && operation.Push != nil && len(operation.Push.Updates) > 0 {
			if r.pushesByRefHash == nil {
				r.pushesByRefHash = map[uint32][]recentPush{}
			}
			refHash := hashRefName(operation.Push.Updates[0].Name)
			added.refHashes = append(added.refHashes, refHash)
			r.pushesByRefHash[refHash] = append(r.pushesByRefHash[refHash], recentPush{record.Slot, operation.Pack})
		}
	}
	if len(added.refHashes) > 0 {
		r.slots, r.pushCount = append(r.slots, added), r.pushCount+len(added.refHashes)
	}
	limit := min(max(recentPushesPerRef*refCount, minRecentPushCount), maxRecentPushCount)
	for r.pushCount > limit || len(r.slots) > 0 && record.Time.ToTime().Sub(r.slots[0].time.ToTime()) > maxRecentPushAge {
		r.removeOldestSlotLocked()
	}
}

func (r *RecentPushes) removeOldestSlotLocked() {
	for _, refHash := range r.slots[0].refHashes {
		if pushes := r.pushesByRefHash[refHash]; len(pushes) == 1 {
			delete(r.pushesByRefHash, refHash)
		} else {
			pushes[0], r.pushesByRefHash[refHash] = recentPush{}, pushes[1:]
		}
	}
	r.slots, r.pushCount = r.slots[1:], r.pushCount-len(r.slots[0].refHashes)
}

// ListPacks returns, newest first, the packs of the last pushes to
// refName that this Log has applied, and rarely another ref's. They may have been replaced or
// deleted, but all their objects are in uncondemned live packs of state: a replacement
// keeps every object, and whatever drops objects raises the validation floor.
func (r *RecentPushes) ListPacks(state *repostate.State, refName string) []*repostate.Pack {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var packs []*repostate.Pack
	for _, push := range slices.Backward(r.pushesByRefHash[hashRefName(refName)]) {
		if push.slot <= state.ValidationFloor || len(packs) == maxRecentPackCount {
			break
		}
		if push.slot <= state.Slot {
			packs = append(packs, push.pack)
		}
	}
	return packs
}

// CountPushes returns the number of pushes that ListPacks searches.
func (r *RecentPushes) CountPushes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pushCount
}
