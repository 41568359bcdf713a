// Package tiphint encodes the tip hint: a copy, under a fixed key, of the blocks of stored packs
// that a push on top of the default branch reads. A cold instance requests it before it knows the packs'
// keys. The log's checksums verify each block, so the hint proves nothing. See journal/tip-hint.md.
package tiphint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// HeaderSize is the length of the padded header, which the blocks follow.
const HeaderSize = 4 << 10

// signature is the magic number and the version.
const signature = "PLTH\x02"

// ErrMalformed reports bytes that Encode did not write.
var ErrMalformed = errors.New("tip hint is malformed")

// Header describes the blocks of a hint.
type Header struct {
	Repository reponame.Name `cbor:"1,keyasint"`
	// Slot is a slot after which the state listed the packs.
	Slot uint64 `cbor:"2,keyasint"`
	// Ranges describes each extent, in stored order.
	Ranges []Range `cbor:"3,keyasint"`
	// EntriesOffset is the end of the indexes, which precede all entries. It is 0 in the hints of 0.5.0, which interleave them.
	EntriesOffset int64 `cbor:"150,keyasint,omitempty"`
}

// Range is a part of one pack.
type Range struct {
	_ struct{} `cbor:",toarray"`
	// KeyChecksum is the CRC-32C of the pack's key.
	KeyChecksum    uint32
	Offset, Length int64
}

// AddRanges appends the ranges of extents of the pack with packKey, and appends their bytes to content.
func (h *Header) AddRanges(content []byte, packKey string, extents []blockcache.Extent) []byte {
	for _, extent := range extents {
		h.Ranges = append(h.Ranges, Range{KeyChecksum: blockcache.ComputeChecksum([]byte(packKey)), Offset: extent.Offset, Length: int64(len(extent.Data))})
		content = append(content, extent.Data...)
	}
	return content
}

func (r Range) isInPack(packKey string) bool {
	return r.KeyChecksum == blockcache.ComputeChecksum([]byte(packKey))
}

// HoldsExactly reports whether the hint holds parts of the packs with packKeys, in that order, and of no other.
func (h *Header) HoldsExactly(packKeys []string) bool {
	var firstRanges []Range
	for _, packRange := range h.Ranges {
		if !slices.ContainsFunc(firstRanges, func(first Range) bool { return first.KeyChecksum == packRange.KeyChecksum }) {
			firstRanges = append(firstRanges, packRange)
		}
	}
	return slices.EqualFunc(firstRanges, packKeys, Range.isInPack)
}

// Encode returns the hint with header and the content of its ranges.
func Encode(header Header, content []byte) ([]byte, error) {
	item, err := cbor.Marshal(header)
	if err != nil {
		return nil, err
	}
	encoded := append(binary.BigEndian.AppendUint32([]byte(signature), blockcache.ComputeChecksum(item)), item...)
	if len(encoded) > HeaderSize {
		return nil, errors.New("the header of the tip hint exceeds HeaderSize")
	}
	return slices.Concat(encoded, make([]byte, HeaderSize-len(encoded)), content), nil
}

// DecodeHeader parses the start of a hint.
func DecodeHeader(data []byte) (header Header, err error) {
	if len(data) < HeaderSize || !bytes.HasPrefix(data, []byte(signature)) {
		return header, ErrMalformed
	}
	checksum, item := binary.BigEndian.Uint32(data[len(signature):]), data[len(signature)+4:HeaderSize]
	padding, err := cbor.UnmarshalFirst(item, &header)
	if err != nil || blockcache.ComputeChecksum(item[:len(item)-len(padding)]) != checksum {
		return Header{}, ErrMalformed
	}
	return header, nil
}

// ListExtents returns the parts of the pack with packKey that hint holds, in ascending order. It omits a range that hint ends in.
func (h *Header) ListExtents(packKey string, hint []byte) (extents []blockcache.Extent) {
	content := hint[HeaderSize:]
	for _, packRange := range h.Ranges {
		length := packRange.Length
		if length <= 0 || length > int64(len(content)) {
			break
		}
		if packRange.isInPack(packKey) {
			extents = append(extents, blockcache.Extent{Offset: packRange.Offset, Data: content[:length]})
		}
		content = content[length:]
	}
	slices.SortFunc(extents, func(a, b blockcache.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	return extents
}
