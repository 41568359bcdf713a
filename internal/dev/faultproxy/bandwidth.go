package faultproxy

import (
	"io"
	"time"
)

// getTransferTime returns 0 if bytesPerSecond is 0, which means no limit.
func getTransferTime(byteCount, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second))
}

// pacedWriter delays each write until its last byte is due at Faults.ConnectionBandwidth.
type pacedWriter struct {
	output    io.Writer
	faults    *Faults
	startedAt time.Time
	byteCount int64
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	// A shorter sleep would take a whole timer tick, and add to the latency of small responses.
	const minDelay = time.Millisecond
	w.byteCount += int64(len(data))
	if delay := getTransferTime(w.byteCount, w.faults.ConnectionBandwidth) - time.Since(w.startedAt); delay >= minDelay {
		time.Sleep(delay)
	}
	return w.output.Write(data)
}

// limitBandwidth returns a writer for one response to output.
func (f *Faults) limitBandwidth(output io.Writer) io.Writer {
	if f.ConnectionBandwidth == 0 {
		return output
	}
	return &pacedWriter{output: output, faults: f, startedAt: time.Now()}
}
