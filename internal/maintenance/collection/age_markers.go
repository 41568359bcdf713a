package collection

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// ageMarkers delays the deletion of a keys.FirstMergeRequest that has expired only by the store's clock, which may have stepped forward before this process started.
// The store's clock then measures its hour again, from a marker. See journal/bugs/clock-step-repeats-keyed-merge.md.
type ageMarkers struct {
	clock *objstore.Clock
	// Each holds, by repository, the latest time that a listed marker covers, that an expired one covers, and that a new one must cover.
	listedTimes, expiredTimes, missingTimes map[reponame.Name]time.Time
}

func newAgeMarkers(clock *objstore.Clock) ageMarkers {
	return ageMarkers{clock, map[reponame.Name]time.Time{}, map[reponame.Name]time.Time{}, map[reponame.Name]time.Time{}}
}

// confirmExpiry takes each key of a listing in order, with isExpired by now, the store's time. It reports whether to delete the key.
func (m ageMarkers) confirmExpiry(info objstore.ObjectInfo, latestWriteTime, now time.Time, isExpired bool) bool {
	if kind, _, isDerived := keys.ParseDerivedKey(info.Key); !isDerived || kind != keys.FirstMergeRequest {
		return isExpired
	}
	name, _ := keys.ParseRepository(info.Key)
	if coveredTime, isMarker := keys.ParseAgeMarkerKey(info.Key); isMarker {
		if info.ModifiedAt.Sub(now) > maxMarkerLead { // The store's clock has been corrected.
			return true
		}
		if raiseTime(m.listedTimes, name, coveredTime); isExpired {
			raiseTime(m.expiredTimes, name, coveredTime)
		}
		return isExpired
	}
	hasSampledEveryStep := job.HasElapsed(job.DefaultGrace, m.clock.GetStartTime(), now)
	if !isExpired || hasSampledEveryStep || job.HasElapsed(job.DefaultGrace, latestWriteTime, time.Now()) || !latestWriteTime.After(m.expiredTimes[name]) {
		return isExpired
	}
	if latestWriteTime.After(m.listedTimes[name]) {
		raiseTime(m.missingTimes, name, latestWriteTime)
	}
	return false
}

// listMissingKeys returns the markers to store for the keys that confirmExpiry has kept.
func (m ageMarkers) listMissingKeys() (markerKeys []string) {
	for name, coveredTime := range m.missingTimes {
		markerKeys = append(markerKeys, keys.GetAgeMarkerKey(name, coveredTime))
	}
	slices.Sort(markerKeys)
	return markerKeys
}

func raiseTime(times map[reponame.Name]time.Time, name reponame.Name, instant time.Time) {
	if instant.After(times[name]) {
		times[name] = instant
	}
}
