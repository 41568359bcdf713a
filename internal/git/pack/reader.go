package pack

import (
	"fmt"
	"io"
	"slices"
	"sort"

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

// FindEntry returns the index of the entry at offset. entries must be in offset order.
func FindEntry(entries []Entry, offset int64) (index int, found bool) {
	index = sort.Search(len(entries), func(i int) bool { return entries[i].Offset >= offset })
	return index, index < len(entries) && entries[index].Offset == offset
}
