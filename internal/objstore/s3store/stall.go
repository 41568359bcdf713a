package s3store

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// defaultStallTimeout ends an attempt that transfers no byte for this long. There is
	// no minimum rate: on a congested link, a retry only repeats the bytes already
	// transferred. See journal/congested-store.md.
	defaultStallTimeout = 5 * time.Second
	// A response that still makes progress after minCongestedLatency shows that
	// the link is congested, which is then assumed for congestionLifetime.
	minCongestedLatency = time.Second
	congestionLifetime  = 30 * time.Second
	// maxUnsentBytes bounds what the socket's buffer may hold when a body has been
	// written. minDrainBytesPerSecond is the rate assumed for it, since its progress is invisible.
	maxUnsentBytes         = 4 << 20
	minDrainBytesPerSecond = 64 << 10
)

var errStalled = errors.New("request timed out")

// congestionDetector tells a link that loses packets from an unreachable store.
type congestionDetector struct {
	detectedAt atomic.Pointer[time.Time]
}

func (d *congestionDetector) recordProgress(sentAt time.Time) {
	if time.Since(sentAt) >= minCongestedLatency {
		d.detectedAt.Store(new(time.Now()))
	}
}

func (d *congestionDetector) isCongested() bool {
	detectedAt := d.detectedAt.Load()
	return detectedAt != nil && time.Since(*detectedAt) < congestionLifetime
}

// progressReader calls onProgress whenever its source yields bytes.
type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	length, err := r.ReadCloser.Read(buffer)
	if length > 0 {
		r.onProgress()
	}
	return length, err
}

func getDrainTime(bodySize int64) time.Duration {
	return time.Duration(min(bodySize, maxUnsentBytes)/minDrainBytesPerSecond) * time.Second
}
