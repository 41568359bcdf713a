package pack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// lfsObjectSize is the size above which a blob or a delta is never held in memory.
	lfsObjectSize = 4 << 20
	// maxNamedBlobSize bounds the time that hashing a refused blob takes to a few seconds.
	maxNamedBlobSize = 2 << 30
	// maxDeltaHeaderSize bounds the two sizes at the start of a delta.
	maxDeltaHeaderSize = 2 * binary.MaxVarintLen64
)

// scanner is the first pass, which is sequential because only inflating an
// entry reveals where the next one starts. It leaves all other work to the resolver.
type scanner struct {
	*indexer
	stream *packStream
	// retentionBudget is the memory left for payloads, which spare the resolver
	// a second inflation.
	retentionBudget int64
}

// scanPack copies the pack, without its checksum, to the spool, and returns that checksum.
func (ix *indexer) scanPack(ctx context.Context, source io.Reader) ([]byte, error) {
	stream := openStream(ctx, source, ix.spool, ix.Limits.MaxPackSize)
	defer stream.releaseStream()
	s := scanner{indexer: ix, stream: stream, retentionBudget: ix.MemoryLimit / 2}
	objectCount, err := s.readPackHeader()
	if err != nil {
		return nil, err
	}
	for range objectCount {
		s.growTables(objectCount)
		offset := stream.Input.GetOffset()
		if err := wrapInflateError(s.scanEntry(offset)); errors.Is(err, ErrCorrupt) {
			return nil, fmt.Errorf("%w (entry at offset %d)", err, offset)
		} else if err != nil {
			return nil, err
		}
	}
	return stream.readTrailer(ix.Format.Size())
}

func (s *scanner) readPackHeader() (objectCount int, err error) {
	header, err := s.stream.peekBytes(HeaderSize)
	if err != nil {
		return 0, err
	}
	count, err := ParseHeader(header)
	if err != nil {
		return 0, err
	}
	s.stream.Input.Skip(HeaderSize)
	// Entry indexes have 31 bits, and a thin pack can double in length.
	return int(count), checkLimit(LimitObjectCount, int64(count), min(s.Limits.MaxObjectCount, math.MaxInt32/2))
}

// growTables makes room for one more entry. The declared objectCount is
// trusted only as far as the entries that have arrived support it.
func (s *scanner) growTables(objectCount int) {
	if count := len(s.entries); count == cap(s.entries) {
		extraCount := min(objectCount-count, max(7*count, 1024))
		s.entries = slices.Grow(s.entries, extraCount)
		s.records = slices.Grow(s.records, extraCount)
	}
}

func (s *scanner) scanEntry(offset int64) error {
	header, err := s.readEntryHeader()
	if err != nil {
		return err
	}
	if err := s.addEntrySize(&header); err != nil {
		return err
	}
	entry := Entry{Type: header.Type, Size: header.Size, Offset: offset}
	switch {
	case header.IsDelta():
		return s.scanDelta(entry, &header)
	case header.Type == object.TypeBlob && header.Size > lfsObjectSize:
		return s.scanLargeBlob(entry)
	}
	if err := s.checkParsedObjectSize(entry.Type, entry.Size); err != nil {
		return err
	}
	payload, err := s.inflatePayload(header.Size, 0)
	if err == nil {
		s.finishEntry(entry, payload, &header)
	}
	return err
}

// addEntrySize is addInflatedSize for the entry whose payload follows. It reads an oversized blob, so that the error can name it.
func (s *scanner) addEntrySize(header *EntryHeader) error {
	limitErr := checkLimit(LimitObjectSize, header.Size, s.Limits.MaxObjectSize)
	if limitErr != nil && header.Type == object.TypeBlob && header.Size <= min(maxNamedBlobSize, s.Limits.MaxInflatedSize) {
		if s.DefersBlobSizeCheck {
			return checkLimit(LimitInflatedSize, s.inflatedSize.Add(header.Size), s.Limits.MaxInflatedSize)
		}
		hasher := object.NewHasher(s.Format)
		hasher.BeginObject(header.Type, header.Size)
		if s.stream.decodeChunks(header.Size, func(chunk []byte) { _, _ = hasher.Write(chunk) }) == nil {
			id, _ := hasher.ComputeID() // Only collision detection fails.
			return fmt.Errorf("%w: blob %s has %d bytes", limitErr, id, header.Size)
		}
	}
	return s.addInflatedSize(header.Size)
}

func (s *scanner) readEntryHeader() (EntryHeader, error) {
	for count := 1; ; {
		data, err := s.stream.peekBytes(count)
		if err != nil {
			return EntryHeader{}, err
		}
		header, length, err := ParseEntryHeader(s.Format, data)
		if err == nil && s.Limits != NoLimits && hasPaddedSize(data) {
			err = newCorruptError("size field of a %s of %d bytes is padded, which git with a 32-bit long refuses", header.Type, header.Size)
		}
		if !errors.Is(err, ErrTruncated) {
			s.stream.Input.Skip(length)
			return header, err
		}
		count = len(data) + 1
	}
}

// hasPaddedSize reports whether leading zeros extend the size field of a valid entry header past 32 bits.
func hasPaddedSize(header []byte) bool {
	const lengthOf32Bits = 5
	_, length, _ := parseEntrySize(header)
	return length > lengthOf32Bits && header[length-1] == 0
}

func (s *scanner) scanLargeBlob(entry Entry) error {
	hasher := s.newHasher()
	hasher.BeginObject(entry.Type, entry.Size)
	err := s.stream.decodeChunks(entry.Size, func(chunk []byte) { _, _ = hasher.Write(chunk) })
	if err != nil {
		return err
	}
	entry.ID, err = hasher.ComputeID()
	s.finishEntry(entry, nil, &EntryHeader{})
	return err
}

// scanDelta counts the declared result against the limits, so that a delta
// bomb is refused before any delta is applied.
func (s *scanner) scanDelta(entry Entry, header *EntryHeader) error {
	payload, err := s.inflatePayload(header.Size, maxDeltaHeaderSize)
	if err != nil {
		return err
	}
	if _, entry.Size, _, err = ParseDeltaSizes(payload); err != nil {
		return err
	}
	if err := s.addInflatedSize(entry.Size); err != nil {
		return err
	}
	index := s.finishEntry(entry, payload, header)
	if header.Type == TypeRefDelta {
		s.refDeltas.addDelta(header.BaseID, index)
		return nil
	}
	baseIndex, found := findRecentEntry(s.entries, entry.Offset-header.BaseDistance)
	if !found {
		return newCorruptError("no entry starts at delta base offset %d", entry.Offset-header.BaseDistance)
	}
	base := &s.records[baseIndex]
	s.records[index].nextSibling, base.firstChild = base.firstChild, index
	return nil
}

// inflatePayload returns the whole payload if it fits the retention budget,
// and otherwise its first prefixSize bytes.
func (s *scanner) inflatePayload(size, prefixSize int64) ([]byte, error) {
	if size <= min(lfsObjectSize, s.retentionBudget) {
		s.retentionBudget -= size
		payload := make([]byte, size)
		return payload, s.stream.Decode(payload)
	}
	payload := make([]byte, 0, min(size, prefixSize))
	err := s.stream.decodeChunks(size, func(chunk []byte) {
		payload = append(payload, chunk[:min(len(chunk), cap(payload)-len(payload))]...)
	})
	return payload, err
}

func (s *scanner) finishEntry(entry Entry, payload []byte, header *EntryHeader) int32 {
	if int64(len(payload)) < header.Size {
		payload = nil
	}
	entry.Length = s.stream.Input.GetOffset() - entry.Offset
	return s.appendEntry(entry, payload, header)
}

// findRecentEntry is FindEntry for a delta base, which is usually among the
// last entries, where a search causes no cache miss.
func findRecentEntry(entries []Entry, offset int64) (index int, found bool) {
	start := len(entries)
	for step := 1; start > 0 && (start == len(entries) || entries[start].Offset > offset); step *= 4 {
		start = max(start-step, 0)
	}
	index, found = FindEntry(entries[start:], offset)
	return start + index, found
}
