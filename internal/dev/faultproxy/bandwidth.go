package faultproxy

import (
	"io"
	"time"
)

// getTransferTime returns the time that byteCount bytes take on one connection.
func (f *Faults) getTransferTime(byteCount int64) time.Duration {
	if f.ConnectionBandwidth == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(f.ConnectionBandwidth) * float64(time.Second))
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
	if delay := w.faults.getTransferTime(w.byteCount) - time.Since(w.startedAt); delay >= minDelay {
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
