package s3store

import (
	"errors"
	"io"
	"time"
)

const (
	// defaultStallTimeout ends an attempt that transfers no byte for this long. There is
	// no minimum rate: on a congested link, a retry only repeats the bytes already
	// transferred. See journal/separate-machines.md.
	defaultStallTimeout = 5 * time.Second
	// maxUnsentBytes bounds what the socket's buffer may hold when a body has been
	// written. minDrainBytesPerSecond is the rate assumed for it, since its progress is invisible.
	maxUnsentBytes         = 4 << 20
	minDrainBytesPerSecond = 64 << 10
)

var errStalled = errors.New("request timed out")

// progressReader restarts timer whenever its source yields bytes.
type progressReader struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (r progressReader) Read(buffer []byte) (int, error) {
	length, err := r.ReadCloser.Read(buffer)
	if length > 0 {
		r.timer.Reset(r.timeout)
	}
	return length, err
}

func getDrainTime(bodySize int64) time.Duration {
	return time.Duration(min(bodySize, maxUnsentBytes)/minDrainBytesPerSecond) * time.Second
}
