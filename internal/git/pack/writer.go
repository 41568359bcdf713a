package pack

import (
	"fmt"
	"hash"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
)

// Writer writes a pack to a stream. It does not buffer, and does not remove duplicates.
type Writer struct {
	output        io.Writer
	hash          hash.Hash
	offset        int64
	declaredCount uint32
	writtenCount  int64
	scratch       []byte
	copyBuffer    []byte
	format        object.Format
}

// NewWriter writes the header of a pack with objectCount entries to output.
func NewWriter(output io.Writer, format object.Format, objectCount uint32) (*Writer, error) {
	w := &Writer{output: output, format: format, hash: format.NewHash(), declaredCount: objectCount}
	w.scratch = AppendHeader(make([]byte, 0, MaxEntryHeaderSize), objectCount)
	if _, err := w.Write(w.scratch); err != nil {
		return nil, err
	}
	return w, nil
}

// GetOffset returns the number of bytes written, which is the offset of the next entry.
func (w *Writer) GetOffset() int64 { return w.offset }

// WriteObject compresses content and writes it as a whole object.
func (w *Writer) WriteObject(objectType object.Type, content []byte) error {
	return w.CompressEntry(EntryHeader{Type: objectType}, content)
}

// CompressEntry writes an entry that holds payload, an object or a delta. It sets header.Size.
func (w *Writer) CompressEntry(header EntryHeader, payload []byte) error {
	header.Size = int64(len(payload))
	w.scratch = Deflate(AppendEntryHeader(w.scratch[:0], header), payload)
	return w.WriteEncodedEntries(w.scratch, 1)
}

// WriteEntry writes an entry whose zlib stream is compressed. The rest of a
// long stream may follow through Write.
func (w *Writer) WriteEntry(header EntryHeader, compressed []byte) error {
	w.scratch = AppendEntryHeader(w.scratch[:0], header)
	if err := w.WriteEncodedEntries(w.scratch, 1); err != nil {
		return err
	}
	_, err := w.Write(compressed)
	return err
}

// WriteEncodedEntries copies bytes of another pack in which entryCount entries
// start. The base distances in them must be valid at their new offsets.
func (w *Writer) WriteEncodedEntries(encoded []byte, entryCount int) error {
	w.writtenCount += int64(entryCount)
	_, err := w.Write(encoded)
	return err
}

// Write appends data to the current entry.
func (w *Writer) Write(data []byte) (int, error) {
	w.hash.Write(data)
	count, err := w.output.Write(data)
	w.offset += int64(count)
	return count, err
}

// WriteTrailer ends the pack with its checksum, and returns that checksum.
func (w *Writer) WriteTrailer() ([]byte, error) {
	if w.writtenCount != int64(w.declaredCount) {
		return nil, fmt.Errorf("pack header declares %d entries, but %d were written", w.declaredCount, w.writtenCount)
	}
	checksum := w.hash.Sum(nil)
	count, err := w.output.Write(checksum)
	w.offset += int64(count)
	return checksum, err
}
