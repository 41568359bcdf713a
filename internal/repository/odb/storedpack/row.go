package storedpack

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// NoBase is the Row.Base of a whole object.
	NoBase = math.MaxUint32

	offsetSize    = 5
	attributeSize = 5
	rowHeaderSize = offsetSize + attributeSize + 4
	maxObjectSize = 1<<36 - 1

	typeMask     = 0b0111
	refDeltaFlag = 0b1000
	sizeShift    = 4
)

// Row describes one pack entry. Its position is its index in offset order.
type Row struct {
	// RawID is the object's ID, in memory that the caller must not modify.
	RawID []byte
	// Offset and Length locate the entry, with its header.
	Offset, Length int64
	// Size and Type are those of the object, also if the entry is a delta.
	Size int64
	// Base is the position of the delta base, or NoBase.
	Base uint32
	Type object.Type
	// IsRefDelta reports that the entry's header names the base by ID, not by offset. Without a base, it marks a pointer.
	IsRefDelta bool
}

// IsPointer reports whether the entry holds the location of the blob in an attachment. Offset and Length are those of the pointer.
func (r *Row) IsPointer() bool { return r.IsRefDelta && r.Base == NoBase }

// EstimateLength returns the length of the entry that holds the object. That of a blob in an attachment is about Size at most.
func (r *Row) EstimateLength() int64 {
	if r.IsPointer() {
		return r.Size
	}
	return r.Length
}

// GetID returns the object's ID.
func (r *Row) GetID() object.ID { return object.NewID(r.RawID) }

// HasID reports whether id is the object's ID.
func (r *Row) HasID(id *object.ID) bool { return bytes.Equal(r.RawID, id.Bytes()) }

// GetRowSize returns the length of a stored row, which ends with the ID.
func GetRowSize(format object.Format) int64 { return rowHeaderSize + int64(format.Size()) }

func appendRow(buffer []byte, row *Row) []byte {
	attributes := row.Size<<sizeShift | int64(row.Type)
	if row.IsRefDelta {
		attributes |= refDeltaFlag
	}
	buffer = appendUint40(appendUint40(buffer, row.Offset), attributes)
	return append(binary.BigEndian.AppendUint32(buffer, row.Base), row.RawID...)
}

// decode sets r from a stored row and the offset field that follows it.
func (r *Row) decode(encoded []byte) {
	end, attributes := len(encoded)-offsetSize, decodeUint40(encoded[offsetSize:])
	r.RawID = encoded[rowHeaderSize:end]
	r.Offset = decodeUint40(encoded)
	r.Length = decodeUint40(encoded[end:]) - r.Offset
	r.Size = attributes >> sizeShift
	r.Base = binary.BigEndian.Uint32(encoded[offsetSize+attributeSize:])
	r.Type = object.Type(attributes & typeMask)
	r.IsRefDelta = attributes&refDeltaFlag != 0
}

func appendUint40(buffer []byte, value int64) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(value>>32)), uint32(value))
}

func decodeUint40(encoded []byte) int64 {
	return int64(encoded[0])<<32 | int64(binary.BigEndian.Uint32(encoded[1:]))
}
