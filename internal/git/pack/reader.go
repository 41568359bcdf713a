package pack

import (
	"fmt"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// ReadEntry returns the header and the zlib stream of entry. The stream points
// into buffer if that has room for entry.Length bytes.
func ReadEntry(format object.Format, source io.ReaderAt, entry *Entry, buffer []byte) (header EntryHeader, compressed []byte, err error) {
	buffer = slices.Grow(buffer[:0], int(entry.Length))[:entry.Length]
	if count, err := source.ReadAt(buffer, entry.Offset); count < len(buffer) {
		return EntryHeader{}, nil, fmt.Errorf("read pack entry at offset %d: %w", entry.Offset, err)
	}
	header, headerLength, err := ParseEntryHeader(format, buffer)
	return header, buffer[headerLength:], err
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
