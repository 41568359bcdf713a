package protocol

import (
	"io"
	"sync"

	"github.com/veltrane/packlog/internal/git/pktline"
)

// The largest packet, header included, of each sideband capability.
const (
	SidebandPacketSize    = 1000
	Sideband64kPacketSize = pktline.HeaderSize + pktline.MaxPayloadSize
)

const (
	bandData     = 1
	bandProgress = 2
	bandError    = 3

	bandHeaderSize = pktline.HeaderSize + 1
)

// SidebandWriter multiplexes data, progress and errors. It is safe for
// concurrent use, does not buffer, and fails every call after a write error.
type SidebandWriter struct {
	output      io.Writer
	maxDataSize int

	mutex  sync.Mutex
	header [bandHeaderSize]byte
	err    error
}

// NewSidebandWriter returns a writer of packets of at most packetSize bytes.
func NewSidebandWriter(output io.Writer, packetSize int) *SidebandWriter {
	return &SidebandWriter{output: output, maxDataSize: packetSize - bandHeaderSize}
}

// Write sends data on the data band.
func (w *SidebandWriter) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := w.writeBand(bandData, data, false); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteProgress sends message, which ends in "\n" or "\r", and flushes the output.
func (w *SidebandWriter) WriteProgress(message string) error {
	return w.writeBand(bandProgress, []byte(message), true)
}

// WriteError sends message as a fatal error and flushes the output.
func (w *SidebandWriter) WriteError(message string) error {
	return w.writeBand(bandError, []byte(message+"\n"), true)
}

// WriteKeepalive sends an empty data packet and flushes the output.
func (w *SidebandWriter) WriteKeepalive() error { return w.writeBand(bandData, nil, true) }

// Close ends the stream with a flush packet. It leaves the output open and unflushed.
func (w *SidebandWriter) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeBytes([]byte(pktline.FlushPacket))
	return w.err
}

func (w *SidebandWriter) writeBand(band byte, data []byte, flush bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for {
		size := min(len(data), w.maxDataSize)
		w.writeBytes(append(pktline.AppendHeader(w.header[:0], size+1), band))
		w.writeBytes(data[:size])
		if data = data[size:]; len(data) == 0 {
			break
		}
	}
	if flush && w.err == nil {
		w.err = FlushOutput(w.output)
	}
	return w.err
}

func (w *SidebandWriter) writeBytes(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.output.Write(data)
	}
}
