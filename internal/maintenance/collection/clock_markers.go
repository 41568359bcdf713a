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

// clockMarker states that the store's clock may have been behind by lag when it showed storeTime.
type clockMarker struct {
	storeTime time.Time
	lag       time.Duration
}

// clockMarkers holds the markers of the keys under prefix. See journal/bugs/clock-step-repeats-keyed-merge.md.
type clockMarkers struct {
	prefix  string
	markers []clockMarker
}

// getLatestWriteTime takes each key of a listing in order. It returns info.ModifiedAt, plus the largest lag of a marker from about
// that time. It ignores a marker whose time is after now: either the writer's clock was ahead, or the store's is still behind.
func (m *clockMarkers) getLatestWriteTime(info objstore.ObjectInfo, now time.Time) time.Time {
	if latestTime, isMarker := keys.ParseClockMarkerKey(info.Key); isMarker && latestTime.Sub(now) <= maxMarkerLead {
		if prefix := info.Key[:strings.LastIndex(info.Key, "/")+1]; prefix != m.prefix {
			*m = clockMarkers{prefix: prefix}
		}
		m.markers = append(m.markers, clockMarker{info.ModifiedAt, latestTime.Sub(info.ModifiedAt)})
	}
	var lag time.Duration
	if strings.HasPrefix(info.Key, m.prefix) {
		for _, marker := range m.markers {
			if info.ModifiedAt.Sub(marker.storeTime).Abs() < job.DefaultGrace {
				lag = max(lag, marker.lag)
			}
		}
	}
	return info.ModifiedAt.Add(lag)
}
