package storedpack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

// Magic ends every stored pack.
const Magic = "PLPK"

// Builder writes the trailer of one git pack.
type Builder struct {
	summary   Summary
	source    *io.SectionReader
	entries   []pack.Entry
	rows      []byte
	lookup    []byte
	checksums blockcache.ChecksumWriter
}

// NewBuilder reads source, a self-contained git pack with the given entries, once.
func NewBuilder(format object.Format, source *io.SectionReader, entries []pack.Entry) (*Builder, error) {
	compareOffsets := func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) }
	if !slices.IsSortedFunc(entries, compareOffsets) {
		entries = slices.SortedFunc(slices.Values(entries), compareOffsets)
	}
	if source.Size() >= maxFileSize/2 {
		return nil, fmt.Errorf("pack size %d exceeds the format's limit of %d", source.Size(), maxFileSize/2)
	}
	builder := &Builder{source: source, entries: entries}
	builder.summary = Summary{Format: format, ObjectCount: uint32(len(entries)), PackSize: source.Size()}
	isRefDelta, err := builder.scanPack()
	if err != nil {
		return nil, err
	}
	builder.encodeLookup()
	return builder, builder.encodeRows(isRefDelta)
}

// scanPack adds the pack to the checksums, and finds the entries that are REF deltas.
func (b *Builder) scanPack() (isRefDelta []bool, err error) {
	isRefDelta = make([]bool, 0, len(b.entries))
	buffer := make([]byte, min(b.source.Size(), 8*blockcache.BlockSize))
	for offset := int64(0); offset < b.source.Size(); offset += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), b.source.Size()-offset)]
		if length, err := b.source.ReadAt(buffer, offset); length < len(buffer) {
			return nil, fmt.Errorf("read pack at offset %d: %w", offset, err)
		}
		_, _ = b.checksums.Write(buffer)
		for _, entry := range b.entries[len(isRefDelta):] {
			if entry.Offset >= offset+int64(len(buffer)) {
				break
			}
			isRefDelta = append(isRefDelta, object.Type(buffer[entry.Offset-offset]>>4&typeMask) == pack.TypeRefDelta)
		}
	}
	if len(isRefDelta) < len(b.entries) {
		return nil, fmt.Errorf("an entry lies outside the pack of %d bytes", b.source.Size())
	}
	return isRefDelta, nil
}

func (b *Builder) encodeRows(isRefDelta []bool) error {
	b.rows = make([]byte, 0, b.summary.getLayout().rows.length)
	for position := range b.entries {
		entry := &b.entries[position]
		row := Row{RawID: entry.ID.Bytes(), Offset: entry.Offset, Size: entry.Size, Base: NoBase, Type: entry.Type, IsRefDelta: entry.IsPointer}
		if len(row.RawID) != b.summary.Format.Size() || entry.Size > maxObjectSize {
			return fmt.Errorf("cannot index the %s object %q of %d bytes", b.summary.Format, entry.ID, entry.Size)
		}
		if entry.BaseOffset != 0 {
			base, isFound := pack.FindEntry(b.entries, entry.BaseOffset)
			if !isFound {
				return fmt.Errorf("object %s has no delta base at offset %d", entry.ID, entry.BaseOffset)
			}
			row.Base, row.IsRefDelta = uint32(base), isRefDelta[position]
		}
		b.rows = appendRow(b.rows, &row)
	}
	b.rows = appendUint40(b.rows, b.getEntryOffset(b.summary.ObjectCount))
	return nil
}

// getEntryOffset returns the end of the last entry for the position after it.
func (b *Builder) getEntryOffset(position uint32) int64 {
	if position == b.summary.ObjectCount {
		return b.summary.PackSize - int64(b.summary.Format.Size())
	}
	return b.entries[position].Offset
}

func (b *Builder) encodeLookup() {
	pairs := make([]uint64, len(b.entries))
	for position := range b.entries {
		pairs[position] = uint64(GetKey(&b.entries[position].ID))<<32 | uint64(position)
	}
	slices.Sort(pairs)
	b.lookup = make([]byte, 0, len(pairs)*pairSize)
	if len(pairs) <= MaxFilteredObjects {
		b.summary.Filter = make([]byte, 0, len(pairs)*KeySize)
	}
	for _, pair := range pairs {
		b.lookup = appendPair(b.lookup, uint32(pair>>32), uint32(pair))
		if b.summary.Filter != nil {
			b.summary.Filter = binary.BigEndian.AppendUint32(b.summary.Filter, uint32(pair>>32))
		}
	}
}

// GetEntries returns the entries in position order.
func (b *Builder) GetEntries() []pack.Entry { return b.entries }

// OpenPack returns the pack with its index, for computing its Graph.
func (b *Builder) OpenPack() *Pack {
	summary := b.summary
	summary.Checksums.TableOffset = summary.getLayout().lookup.getEnd()
	return Open(&summary, blockcache.NewLocalFile(b.source, slices.Concat(b.rows, b.lookup)))
}

// WriteTrailer writes the trailer, with graph unless that is nil. It returns
// the encoded summary and the size of the stored pack, and may be called once.
func (b *Builder) WriteTrailer(output io.Writer, graph *Graph) (summary []byte, size int64, err error) {
	sections := [][]byte{b.rows}
	if graph != nil {
		graphSections, err := b.encodeGraph(graph)
		if err != nil {
			return nil, 0, err
		}
		b.summary.Attachments = graph.Attachments.Summary
		sections = slices.Concat([][]byte{graph.Attachments.List, graph.PathIndex, graph.ForwardEntries, encodeForwardTable(graph.ForwardDeltas)}, sections, graphSections)
	}
	sections = append(sections, b.lookup)
	for _, encoded := range sections {
		_, _ = b.checksums.Write(encoded)
	}
	var checksumTable []byte
	checksumTable, b.summary.Checksums = b.checksums.FinishTable()
	summary = b.summary.Encode()
	size = b.summary.PackSize
	for _, encoded := range append(sections, checksumTable, EncodeFooter(summary)) {
		if _, err := output.Write(encoded); err != nil {
			return nil, 0, fmt.Errorf("write pack trailer: %w", err)
		}
		size += int64(len(encoded))
	}
	return summary, size, nil
}

// EncodeFooter returns the end of a stored pack, which makes it readable without the log.
func EncodeFooter(summary []byte) []byte {
	return append(appendPair(slices.Clone(summary), uint32(len(summary)), blockcache.ComputeChecksum(summary)), Magic...)
}

// ReadFooter returns the summary at the end of a stored pack of size bytes, or nil if there is no intact one.
func ReadFooter(size int64, readRange func(offset, length int64) ([]byte, error)) (summary []byte, _ error) {
	fixedSize := int64(len(EncodeFooter(nil)))
	if size < fixedSize {
		return nil, nil
	}
	fixed, err := readRange(size-fixedSize, fixedSize)
	if err != nil || !bytes.HasSuffix(fixed, []byte(Magic)) {
		return nil, err
	}
	footerSize := min(fixedSize+int64(binary.BigEndian.Uint32(fixed)), size)
	footer, err := readRange(size-footerSize, footerSize)
	if err != nil || !bytes.Equal(footer, EncodeFooter(footer[:footerSize-fixedSize])) {
		return nil, err
	}
	return footer[:footerSize-fixedSize], nil
}

func (b *Builder) encodeGraph(graph *Graph) (sections [][]byte, err error) {
	commitRecords, bitmapRecords := make(map[uint32][]byte, len(graph.Commits)), map[uint32][]byte{}
	for position, commit := range graph.Commits {
		commitRecords[position] = commit.encode()
	}
	for position, bitmap := range graph.Bitmaps {
		// Run containers would be smaller, but validating and changing them is quadratic.
		if bitmapRecords[position], err = bitmap.ToBytes(); err != nil {
			return nil, fmt.Errorf("encode bitmap: %w", err)
		}
	}
	var externals []byte
	for _, id := range graph.Externals {
		externals = append(externals, id.Bytes()...)
	}
	commitTable, commits := encodeRecordSet(commitRecords)
	bitmapTable, bitmaps := encodeRecordSet(bitmapRecords)
	if max(len(commits), len(bitmaps)) > math.MaxUint32 {
		return nil, errors.New("the commit graph or the bitmaps exceed the format's limit of 4 GiB")
	}
	b.summary.Graph = &GraphSummary{
		PrefixCount: int64(graph.PrefixCount), PrefixSize: b.getEntryOffset(graph.PrefixCount),
		CommitCount: int64(len(commitRecords)), CommitBytes: int64(len(commits)),
		ExternalCount: int64(len(graph.Externals)),
		BitmapCount:   int64(len(bitmapRecords)), BitmapBytes: int64(len(bitmaps)),
		ForwardCount: int64(len(graph.ForwardDeltas)), ForwardBytes: int64(len(graph.ForwardEntries)),
		PathIndexBytes: int64(len(graph.PathIndex)),
		IsMerge:        graph.IsMerge, IsSegment: graph.IsSegment, Role: graph.Role,
	}
	return [][]byte{commitTable, commits, externals, bitmapTable, bitmaps, b.encodePrefixLookup(graph)}, nil
}

// encodePrefixLookup returns nothing unless the table would spare a reader most of the main one.
func (b *Builder) encodePrefixLookup(graph *Graph) (encoded []byte) {
	if graph.Head.IsZero() || len(b.lookup) <= blockcache.BlockSize || graph.PrefixCount > b.summary.ObjectCount/2 {
		return nil
	}
	b.summary.Graph.HasPrefixLookup, b.summary.Graph.HeadKey = true, GetKey(&graph.Head)
	for pair := range slices.Chunk(b.lookup, pairSize) {
		if binary.BigEndian.Uint32(pair[KeySize:]) < graph.PrefixCount {
			encoded = append(encoded, pair...)
		}
	}
	return encoded
}
