// Package pack reads, writes and indexes git pack files, as gitformat-pack(5)
// defines them. It knows nothing of where packs are stored.
package pack

import (
	"encoding/binary"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// HeaderSize is the length of a pack's header, and so the offset of its first entry.
	HeaderSize = 12
	// MaxEntryHeaderSize bounds the length of an encoded EntryHeader.
	MaxEntryHeaderSize = maxSizeLength + 32

	signature     = "PACK"
	version       = 2
	maxSizeLength = 9 // The longest size field that is accepted: 60 bits.
)

// The entry types that are not object types.
const (
	// TypeOffsetDelta is a delta against an earlier entry of the same pack.
	TypeOffsetDelta object.Type = 6
	// TypeRefDelta is a delta against an object that is named by its ID.
	TypeRefDelta object.Type = 7
)

// AppendHeader appends the header of a pack with objectCount entries.
func AppendHeader(buffer []byte, objectCount uint32) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, signature...), version)
	return binary.BigEndian.AppendUint32(buffer, objectCount)
}

// ParseHeader returns the object count in the header at the start of data.
func ParseHeader(data []byte) (objectCount uint32, err error) {
	if len(data) < HeaderSize {
		return 0, ErrTruncated
	}
	if string(data[:4]) != signature {
		return 0, newCorruptError("signature is %q, expected %q", data[:4], signature)
	}
	// Version 3 has the same layout, and git accepts it.
	if actual := binary.BigEndian.Uint32(data[4:]); actual != version && actual != 3 {
		return 0, newCorruptError("version is %d, expected %d", actual, version)
	}
	return binary.BigEndian.Uint32(data[8:]), nil
}

// EntryHeader precedes the zlib stream of a pack entry.
type EntryHeader struct {
	// Size is the inflated length of the stream: for a delta, of the delta itself.
	Size int64
	// BaseDistance is the offset of a TypeOffsetDelta entry minus that of its base.
	BaseDistance int64
	// BaseID is the base of a TypeRefDelta entry.
	BaseID object.ID
	// Type is an object type, TypeOffsetDelta or TypeRefDelta.
	Type object.Type
}

// IsDelta reports whether the entry holds a delta.
func (h *EntryHeader) IsDelta() bool { return h.Type >= TypeOffsetDelta }

// AppendEntryHeader appends the encoding of header.
func AppendEntryHeader(buffer []byte, header EntryHeader) []byte {
	first := byte(header.Type)<<4 | byte(header.Size&0x0f)
	if high := uint64(header.Size) >> 4; high == 0 {
		buffer = append(buffer, first)
	} else {
		buffer = binary.AppendUvarint(append(buffer, first|0x80), high)
	}
	switch header.Type {
	case TypeOffsetDelta:
		return appendBaseDistance(buffer, header.BaseDistance)
	case TypeRefDelta:
		return append(buffer, header.BaseID.Bytes()...)
	default:
		return buffer
	}
}

// ParseEntryHeader parses the header at the start of data and returns its
// encoded length. It returns ErrTruncated if data ends inside the header.
func ParseEntryHeader(format object.Format, data []byte) (header EntryHeader, length int, err error) {
	if header.Size, length, err = parseEntrySize(data); err != nil {
		return EntryHeader{}, 0, err
	}
	header.Type = object.Type(data[0] >> 4 & 7)
	switch header.Type {
	case object.TypeCommit, object.TypeTree, object.TypeBlob, object.TypeTag:
		return header, length, nil
	case TypeOffsetDelta:
		distance, distanceLength, err := parseBaseDistance(data[length:])
		header.BaseDistance = distance
		return header, length + distanceLength, err
	case TypeRefDelta:
		end := length + format.Size()
		if end > len(data) {
			return EntryHeader{}, 0, ErrTruncated
		}
		header.BaseID = object.NewID(data[length:end])
		return header, end, nil
	default:
		return EntryHeader{}, 0, newCorruptError("entry has unknown %s", header.Type)
	}
}

func parseEntrySize(data []byte) (size int64, length int, err error) {
	for i, value := range data {
		switch i {
		case 0:
			size = int64(value & 0x0f)
		case maxSizeLength:
			return 0, 0, newCorruptError("entry size is longer than %d bytes", maxSizeLength)
		default:
			size |= int64(value&0x7f) << (7*i - 3)
		}
		if value < 0x80 {
			return size, i + 1, nil
		}
	}
	return 0, 0, ErrTruncated
}

// appendBaseDistance writes 7 bits a byte, most significant first. Each
// continuation adds 1, so that a distance has only one encoding.
func appendBaseDistance(buffer []byte, distance int64) []byte {
	var encoded [binary.MaxVarintLen64]byte
	start := len(encoded) - 1
	encoded[start] = byte(distance & 0x7f)
	for distance >>= 7; distance > 0; distance >>= 7 {
		distance--
		start--
		encoded[start] = 0x80 | byte(distance&0x7f)
	}
	return append(buffer, encoded[start:]...)
}

func parseBaseDistance(data []byte) (distance int64, length int, err error) {
	distance = -1
	for i, value := range data {
		if distance >= math.MaxInt64>>7 {
			return 0, 0, newCorruptError("delta base distance overflows")
		}
		distance = (distance+1)<<7 | int64(value&0x7f)
		if value >= 0x80 {
			continue
		}
		if distance == 0 {
			return 0, 0, newCorruptError("delta is its own base")
		}
		return distance, i + 1, nil
	}
	return 0, 0, ErrTruncated
}
