// Package tiphint encodes the tip hint: a copy, under a fixed key, of the blocks of an optimized pack
// that a push on top of the default branch reads. A cold instance requests it before it knows the pack's
// key. The log's checksums verify each block, so the hint proves nothing. See journal/tip-hint.md.
package tiphint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// HeaderSize is the length of the padded header, which the blocks follow.
const HeaderSize = 2 << 10

// signature is the magic number and the version.
const signature = "PLTH\x01"

// ErrMalformed reports bytes that Encode did not write.
var ErrMalformed = errors.New("tip hint is malformed")

// Header describes the blocks of a hint.
type Header struct {
	Repository reponame.Name `cbor:"1,keyasint"`
	// Slot is a slot after which the pack was live and not condemned.
	Slot    uint64 `cbor:"2,keyasint"`
	PackKey string `cbor:"3,keyasint"`
	// Ranges holds the offset in the pack and the length of each extent, in stored order.
	Ranges [][2]int64 `cbor:"4,keyasint"`
}

// Encode returns the hint of extents, and sets the Ranges of its header.
func Encode(header Header, extents []blockcache.Extent) ([]byte, error) {
	parts := [][]byte{make([]byte, HeaderSize)}
	for _, extent := range extents {
		header.Ranges, parts = append(header.Ranges, [2]int64{extent.Offset, int64(len(extent.Data))}), append(parts, extent.Data)
	}
	item, err := cbor.Marshal(header)
	if err != nil {
		return nil, err
	}
	encoded := append(binary.BigEndian.AppendUint32([]byte(signature), blockcache.ComputeChecksum(item)), item...)
	if len(encoded) > HeaderSize {
		return nil, errors.New("the header of the tip hint exceeds HeaderSize")
	}
	copy(parts[0], encoded)
	return slices.Concat(parts...), nil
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

// ListExtents returns the parts of the pack that data holds, which is the hint's bytes from offset on.
func (h *Header) ListExtents(data []byte, offset int64) (extents []blockcache.Extent) {
	start := HeaderSize - offset // The start of the next extent in data.
	for _, packRange := range h.Ranges {
		if first, end := max(start, 0), min(start+packRange[1], int64(len(data))); first < end {
			extents = append(extents, blockcache.Extent{Offset: packRange[0] + first - start, Data: data[first:end]})
		}
		start += packRange[1]
	}
	return extents
}
