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

// recentSlot holds the accepted pushes of one slot that carried a pack. It is immutable.
type recentSlot struct {
	slot uint64
	time repostate.Timestamp
	// refHashes holds, for each of packs, the hash of the name of the first updated ref.
	refHashes []uint32
	packs     []*repostate.Pack
}

// RecentPushes holds the packs of the last applied pushes. It is safe for concurrent use.
type RecentPushes struct {
	mutex sync.Mutex
	// slots is ordered oldest first. It is only appended to and resliced, so a copy may be scanned without the mutex.
	slots     []recentSlot
	pushCount int
}

func hashRefName(name string) uint32 { return uint32(maphash.String(refNameSeed, name)) }

func newRecentSlot(record *repostate.Record) recentSlot {
	recent := recentSlot{
		slot: record.Slot, time: record.Time,
		refHashes: make([]uint32, 0, len(record.Decisions)), packs: make([]*repostate.Pack, 0, len(record.Decisions)),
	}
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if decision.Verdict.IsAccepted() && operation.Pack != nil && operation.Push != nil && len(operation.Push.Updates) > 0 {
			recent.refHashes = append(recent.refHashes, hashRefName(operation.Push.Updates[0].Name))
			recent.packs = append(recent.packs, operation.Pack)
		}
	}
	return recent
}

func (r *RecentPushes) addRecord(record *repostate.Record, refCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if added := newRecentSlot(record); len(added.packs) > 0 {
		r.slots, r.pushCount = append(r.slots, added), r.pushCount+len(added.packs)
	}
	limit := min(max(recentPushesPerRef*refCount, minRecentPushCount), maxRecentPushCount)
	for r.pushCount > limit || len(r.slots) > 0 && record.Time.ToTime().Sub(r.slots[0].time.ToTime()) > maxRecentPushAge {
		r.slots, r.pushCount = r.slots[1:], r.pushCount-len(r.slots[0].packs)
	}
}

// ListPacks returns, newest first, the packs of the last pushes to
// refName that this Log has applied, and rarely another ref's. They may have been replaced or
// deleted, but all their objects are in uncondemned live packs of state: a replacement
// keeps every object, and whatever drops objects raises the validation floor.
func (r *RecentPushes) ListPacks(state *repostate.State, refName string) []*repostate.Pack {
	r.mutex.Lock()
	slots := r.slots
	r.mutex.Unlock()
	refHash := hashRefName(refName)
	var packs []*repostate.Pack
	for _, recent := range slices.Backward(slots) {
		if recent.slot <= state.ValidationFloor || len(packs) >= maxRecentPackCount {
			break
		}
		if recent.slot > state.Slot || !slices.Contains(recent.refHashes, refHash) {
			continue
		}
		for index, hash := range slices.Backward(recent.refHashes) {
			if hash == refHash {
				packs = append(packs, recent.packs[index])
			}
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
