// Package routing encodes and reads the routing index, which maps object IDs to the entries of packs that no merge will
// rewrite. The format is in docs/pack-format.md, and the design in journal/routing-index.md.
package routing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
)

const (
	version = 1
	// A stored entry is a prefix and a position.
	prefixSize, entrySize = 6, 10
	prefixBits            = 8 * prefixSize
	// noPosition marks a free slot, which repeats the prefix of the preceding entry.
	noPosition = math.MaxUint32
	// entriesPerFreeSlot keeps an entry within a few dozen slots of its home slot.
	entriesPerFreeSlot = 8
	// maxSlotCount keeps every offset in a table far from an overflow.
	maxSlotCount = 1 << 36
)

// Prefix is the first prefixBits of an ID.
type Prefix uint64

// GetPrefix returns 0 for the zero ID.
func GetPrefix(id *object.ID) Prefix {
	if id.IsZero() {
		return 0
	}
	return Prefix(binary.BigEndian.Uint64(id.Bytes()) >> (64 - prefixBits))
}

// GetKey returns the first 4 bytes, by which a pack's own table is sorted.
func (p Prefix) GetKey() uint32 { return uint32(p >> (prefixBits - 32)) }

// GetAbbreviationRange returns the prefixes of the IDs that start with the hexadecimal digits of abbreviation.
func GetAbbreviationRange(abbreviation string) (first, last Prefix) {
	const digitCount = 2 * prefixSize
	parsePadded := func(digit string) Prefix {
		value, _ := strconv.ParseUint((abbreviation + strings.Repeat(digit, digitCount))[:digitCount], 16, prefixBits)
		return Prefix(value)
	}
	return parsePadded("0"), parsePadded("f")
}

// findPartIndex returns which of partCount equal ranges holds p.
func (p Prefix) findPartIndex(partCount int) int {
	index, _ := p.splitRange(partCount)
	return int(index)
}

// splitRange also returns the distance of p from the start of its range, as a share of 2^64.
func (p Prefix) splitRange(partCount int) (partIndex, fraction uint64) {
	return bits.Mul64(uint64(p)<<(64-prefixBits), uint64(partCount))
}

// getFirstPrefix returns the lowest prefix of a part or, for partCount, the end of the last one.
func getFirstPrefix(partIndex, partCount int) Prefix {
	high, low := bits.Mul64(uint64(partIndex), 1<<prefixBits)
	quotient, remainder := bits.Div64(high, low, uint64(partCount))
	return Prefix(quotient + min(remainder, 1))
}

// Entry states that the object at Position of a run has an ID with Prefix.
type Entry struct {
	Prefix   Prefix
	Position uint32
}

// Compare is the order of a table.
func (e Entry) Compare(other Entry) int {
	return cmp.Or(cmp.Compare(e.Prefix, other.Prefix), cmp.Compare(e.Position, other.Position))
}

func (e Entry) appendEncoding(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, uint64(e.Prefix)<<16|uint64(e.Position>>16)), uint16(e.Position))
}

func decodeEntry(encoded []byte) Entry {
	return Entry{Prefix(binary.BigEndian.Uint64(encoded) >> 16), binary.BigEndian.Uint32(encoded[prefixSize:])}
}

// Table selects one of the two tables of a part.
type Table int

const (
	// AllObjects has an entry for each object.
	AllObjects Table = iota
	// Commits repeats the entries of commits and tags. It is about a thirtieth as large, so it stays cached.
	Commits
	// TableCount is the number of tables.
	TableCount
)

// tableSummary describes a sorted array of slots. Each entry is in the first free slot from its home slot on.
type tableSummary struct {
	// homeCount is the number of slots over which the prefixes of the part are spread. The array ends with the last entry.
	homeCount, slotCount, entryCount int64
}

func (s tableSummary) getHomeSlot(prefix Prefix, partCount int) int64 {
	_, fraction := prefix.splitRange(partCount)
	slot, _ := bits.Mul64(fraction, uint64(s.homeCount))
	return int64(slot)
}

// partSummary is what the repostate.Pack.Summary of a part encodes.
type partSummary struct {
	tables    [TableCount]tableSummary
	checksums blockcache.Checksums
}

var errMalformedSummary = errors.New("malformed summary of a routing index")

func (s *partSummary) listFields() (fields []*int64) {
	for index := range s.tables {
		table := &s.tables[index]
		fields = append(fields, &table.homeCount, &table.slotCount, &table.entryCount)
	}
	return fields
}

func (s *partSummary) encodeSummary() []byte {
	encoded := []byte{version}
	for _, field := range s.listFields() {
		encoded = binary.AppendUvarint(encoded, uint64(*field))
	}
	return append(encoded, s.checksums.Tail...)
}

func parseSummary(encoded []byte) (summary partSummary, _ error) {
	if len(encoded) == 0 || encoded[0] != version {
		return summary, errMalformedSummary
	}
	encoded = encoded[1:]
	for _, field := range summary.listFields() {
		value, length := binary.Uvarint(encoded)
		if length <= 0 || value > maxSlotCount {
			return summary, errMalformedSummary
		}
		*field, encoded = int64(value), encoded[length:]
	}
	summary.checksums = blockcache.Checksums{TableOffset: (summary.tables[AllObjects].slotCount + summary.tables[Commits].slotCount) * entrySize, Tail: encoded}
	if summary.checksums.GetTailSize() != int64(len(encoded)) {
		return summary, errMalformedSummary
	}
	return summary, nil
}
