package collection

import (
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// maxMarkerLead covers the rounding of a clock marker, and the largest difference between two clocks that are not corrected.
const maxMarkerLead = time.Minute + 2*objstore.MaxClockSkew

// clockMarkers holds the markers of the keys under prefix. See journal/bugs/clock-step-repeats-keyed-merge.md.
type clockMarkers struct {
	prefix string
	// lagByStoreTime holds how far the store's clock may have been behind during the minute in which it showed each time.
	lagByStoreTime map[time.Time]time.Duration
}

// getLatestWriteTime takes each key of a listing in order. It returns info.ModifiedAt, plus the largest lag of a marker from about
// that time. It ignores a marker whose time is after now: either the writer's clock was ahead, or the store's is still behind.
func (m *clockMarkers) getLatestWriteTime(info objstore.ObjectInfo, now time.Time) time.Time {
	if latestTime, isMarker := keys.ParseClockMarkerKey(info.Key); isMarker && latestTime.Sub(now) <= maxMarkerLead {
		if prefix := info.Key[:strings.LastIndex(info.Key, "/")+1]; prefix != m.prefix {
			*m = clockMarkers{prefix: prefix, lagByStoreTime: map[time.Time]time.Duration{}}
		}
		// Each keyed merge has a marker. Those of one minute count once, which bounds the loop below.
		storeTime := info.ModifiedAt.Truncate(time.Minute).UTC()
		m.lagByStoreTime[storeTime] = max(m.lagByStoreTime[storeTime], latestTime.Sub(info.ModifiedAt))
	}
	var lag time.Duration
	if strings.HasPrefix(info.Key, m.prefix) {
		for storeTime, markerLag := range m.lagByStoreTime {
			if info.ModifiedAt.Sub(storeTime).Abs() < job.DefaultGrace {
				lag = max(lag, markerLag)
			}
		}
	}
	return info.ModifiedAt.Add(lag)
}
