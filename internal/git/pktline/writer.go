package pktline

import "io"

// Writer writes each packet with one call to its destination. After the first
// error it discards packets, so a caller checks Err once.
type Writer struct {
	destination io.Writer
	buffer      []byte
	err         error
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// WriteLine writes the concatenation of parts and a line feed as one packet.
func (w *Writer) WriteLine(parts ...string) { w.write(AppendLine(w.buffer[:0], parts...)) }

// WriteFlush writes a flush packet. It does not flush the destination.
func (w *Writer) WriteFlush() { w.write(append(w.buffer[:0], FlushPacket...)) }

// WriteDelimiter writes a delimiter packet.
func (w *Writer) WriteDelimiter() { w.write(append(w.buffer[:0], DelimiterPacket...)) }

// Err returns the first write error.
func (w *Writer) Err() error { return w.err }

func (w *Writer) write(packet []byte) {
	w.buffer = packet
	if w.err == nil {
		_, w.err = w.destination.Write(packet)
	}
}
