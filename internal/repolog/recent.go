package repolog

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repostate"
)

const (
	// maxRecentPushCount bounds the pushes that a Log remembers, at about 400 bytes each.
	maxRecentPushCount = 16 << 10
	// maxRecentPushAge is well below the default grace period, so the packs are still stored.
	maxRecentPushAge = 10 * time.Minute
	// maxRecentPackCount bounds the result of ListRecentPacks.
	maxRecentPackCount = 32
)

var refNameSeed = maphash.MakeSeed()

// recentPush is an accepted push that carried a pack.
type recentPush struct {
	// refHash is the hash of the name of the first updated ref.
	refHash uint64
	slot    uint64
	time    repostate.Timestamp
	pack    *repostate.Pack
}

// addRecentPushesLocked only appends and reslices, so readers may scan an earlier slice without the mutex.
func (l *Log) addRecentPushesLocked(record *repostate.Record) {
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if decision.Verdict.IsAccepted() && operation.Pack != nil && operation.Push != nil && len(operation.Push.Updates) > 0 {
			refHash := maphash.String(refNameSeed, operation.Push.Updates[0].Name)
			l.recentPushes = append(l.recentPushes, recentPush{refHash, record.Slot, record.Time, operation.Pack})
		}
	}
	for len(l.recentPushes) > maxRecentPushCount ||
		len(l.recentPushes) > 0 && record.Time.ToTime().Sub(l.recentPushes[0].time.ToTime()) > maxRecentPushAge {
		l.recentPushes = l.recentPushes[1:]
	}
}

// ListRecentPacks returns, newest first, the packs of the last pushes to
// refName that this Log has applied. They may have been replaced or deleted,
// but all their objects are in uncondemned live packs of state: a replacement
// keeps every object, and whatever drops objects raises the validation floor.
func (l *Log) ListRecentPacks(state *repostate.State, refName string) []*repostate.Pack {
	refHash := maphash.String(refNameSeed, refName)
	var packs []*repostate.Pack
	for _, push := range slices.Backward(l.getRecentPushes()) {
		if push.slot <= state.ValidationFloor || len(packs) == maxRecentPackCount {
			break
		}
		if push.refHash == refHash && push.slot <= state.Slot {
			packs = append(packs, push.pack)
		}
	}
	return packs
}

// CountRecentPushes returns the number of pushes that ListRecentPacks searches.
func (l *Log) CountRecentPushes() int { return len(l.getRecentPushes()) }

func (l *Log) getRecentPushes() []recentPush {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recentPushes
}
