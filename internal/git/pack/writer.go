package pack

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash"
	"io"
	"slices"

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
	if header.Size > lfsObjectSize {
		return cmp.Or(w.WriteEntry(header, nil), DeflateStream(context.Background(), w, bytes.NewReader(payload)))
	}
	w.scratch = Deflate(AppendEntryHeader(w.scratch[:0], header), payload)
	return w.startEntry(w.scratch)
}

// WriteEntry writes an entry whose zlib stream is compressed. The rest of a
// long stream may follow through Write.
func (w *Writer) WriteEntry(header EntryHeader, compressed []byte) error {
	w.scratch = AppendEntryHeader(w.scratch[:0], header)
	if err := w.startEntry(w.scratch); err != nil {
		return err
	}
	_, err := w.Write(compressed)
	return err
}

// CopyEntries copies source, which holds entryCount consecutive entries of
// another pack and the bases of the offset deltas among them.
func (w *Writer) CopyEntries(source io.Reader, entryCount int) error {
	w.writtenCount += int64(entryCount)
	_, err := io.Copy(w, source)
	return err
}

// startEntry counts an entry and writes its first bytes.
func (w *Writer) startEntry(encoded []byte) error {
	w.writtenCount++
	_, err := w.Write(encoded)
	return err
}

// CopyEntry writes entry, which it reads from source, without inflating it. A
// delta is written against the entry at baseOffset of the new pack.
func (w *Writer) CopyEntry(source io.ReaderAt, entry *Entry, baseOffset int64) error {
	const chunkSize = 256 << 10
	prefix := Entry{Offset: entry.Offset, Length: min(entry.Length, chunkSize)}
	w.copyBuffer = slices.Grow(w.copyBuffer, int(prefix.Length))
	header, compressed, err := ReadEntry(w.format, source, &prefix, w.copyBuffer)
	if err != nil {
		return err
	}
	if header.IsDelta() != (baseOffset != 0) {
		return newCorruptError("entry at offset %d disagrees with the index about being a delta", entry.Offset)
	}
	if header.IsDelta() {
		header.Type, header.BaseDistance = TypeOffsetDelta, w.offset-baseOffset
	}
	if err := w.WriteEntry(header, compressed); err != nil || prefix.Length == entry.Length {
		return err
	}
	rest := io.NewSectionReader(source, entry.Offset+chunkSize, entry.Length-chunkSize)
	count, err := io.CopyBuffer(w, rest, w.copyBuffer[:chunkSize])
	if err == nil && count < rest.Size() {
		return ErrTruncated
	}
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
