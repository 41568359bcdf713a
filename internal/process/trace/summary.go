package trace

import (
	"log/slog"
	"slices"
	"time"
)

// Summary is a finished Trace.
type Summary struct {
	startedAt  time.Time
	phases     []PhaseTime
	attributes []slog.Attr
}

// GetStartTime returns the start of the request.
func (s Summary) GetStartTime() time.Time { return s.startedAt }

// ListPhases returns the phases in the order of their first start. The caller must not modify the result.
func (s Summary) ListPhases() []PhaseTime { return s.phases }

// GetDuration returns the duration of the request.
func (s Summary) GetDuration() (total time.Duration) {
	for _, phase := range s.phases {
		total += phase.Duration
	}
	return total
}

// GetAttributes returns the fields of the log line.
func (s Summary) GetAttributes() []slog.Attr {
	phases := make([]slog.Attr, len(s.phases))
	for index, phase := range s.phases {
		phases[index] = FormatMilliseconds(string(phase.Phase), phase.Duration)
	}
	return append([]slog.Attr{FormatMilliseconds("duration_ms", s.GetDuration()), slog.GroupAttrs("phases_ms", phases...)}, s.attributes...)
}

// FormatMilliseconds returns duration as a log field.
func FormatMilliseconds(key string, duration time.Duration) slog.Attr {
	return slog.Float64(key, float64(duration.Microseconds())/1000)
}

// storeUsage counts the store requests of one Trace.
type storeUsage struct {
	// requestCounts holds one integer for each kind.
	requestCounts []slog.Attr
	byteCount     int64
	retryCount    int64
}

func (u *storeUsage) addRequest(kind string, byteCount int64) {
	u.byteCount += byteCount
	index := slices.IndexFunc(u.requestCounts, func(count slog.Attr) bool { return count.Key == kind })
	if index < 0 {
		u.requestCounts = append(u.requestCounts, slog.Int64(kind, 1))
	} else {
		u.requestCounts[index] = slog.Int64(kind, u.requestCounts[index].Value.Int64()+1)
	}
}

func (u *storeUsage) getAttributes() []slog.Attr {
	if len(u.requestCounts) == 0 {
		return nil
	}
	attributes := []slog.Attr{slog.GroupAttrs("store_requests", slices.Clone(u.requestCounts)...), slog.Int64("store_bytes", u.byteCount)}
	if u.retryCount > 0 {
		attributes = append(attributes, slog.Int64("store_retries", u.retryCount))
	}
	return attributes
}
