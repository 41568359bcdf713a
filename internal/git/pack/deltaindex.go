package pack

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/veltrane/packlog/internal/git/bytematch"
)

const (
	// deltaBlockSize is the length of the base's blocks, and so of the shortest copy.
	deltaBlockSize = 16
	// maxCandidateCount bounds the blocks compared at one position, for repetitive bases.
	maxCandidateCount = 32
	// goodMatchLength ends the comparison of candidates.
	goodMatchLength = 4096
	maxInsertLength = 0x7f
	maxCopyLength   = 0xffffff
)

// DeltaIndex is a hash table of the blocks of a base, which serves any number of targets.
type DeltaIndex struct {
	base []byte
	// heads and next hold hash chains of block numbers, which count from 1.
	heads, next []uint32
	hashShift   uint
}

// CreateDelta is DeltaIndex.CreateDelta for a base that is used once.
func CreateDelta(buffer, base, target []byte, maxSize int) []byte {
	var index DeltaIndex
	index.Reset(base)
	return index.CreateDelta(buffer, target, maxSize)
}

// Reset indexes base, which must not change while the index is in use. The
// index takes at most 1.25 times the memory of base.
func (d *DeltaIndex) Reset(base []byte) {
	blockCount := int(min(int64(len(base)), math.MaxUint32) / deltaBlockSize) // Copy offsets have 32 bits.
	hashBits := bits.Len(uint(blockCount)) + 1
	d.base, d.hashShift = base, uint(64-hashBits)
	d.heads = slices.Grow(d.heads[:0], 1<<hashBits)[:1<<hashBits]
	d.next = slices.Grow(d.next[:0], blockCount+1)[:blockCount+1]
	clear(d.heads)
	// Chains start at the earliest block, which has the longest match in a run of equal blocks.
	for block := blockCount; block > 0; block-- {
		head := &d.heads[hashBlock(base[(block-1)*deltaBlockSize:])>>d.hashShift]
		d.next[block], *head = *head, uint32(block)
	}
}

// CreateDelta appends to buffer a delta that derives target from the base. It
// returns nil, as early as it can, if the delta would exceed maxSize bytes.
func (d *DeltaIndex) CreateDelta(buffer, target []byte, maxSize int) []byte {
	if len(target) == 0 {
		return nil // Git refuses a delta without instructions.
	}
	start := len(buffer)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(d.base))), uint64(len(target)))
	for len(target) > 0 {
		room := maxSize - (len(buffer) - start)
		literalLength, baseOffset, matchLength := d.findNextMatch(target, min(room, len(target)))
		if literalLength > room {
			return nil
		}
		buffer = appendCopies(appendInserts(buffer, target[:literalLength]), baseOffset, matchLength)
		target = target[literalLength+matchLength:]
	}
	if len(buffer)-start > maxSize {
		return nil
	}
	return buffer
}

// HasSampledMatch reports whether the base has one of 32 short, evenly spaced parts of target.
// If not, a delta is very unlikely to copy half of target in long runs.
func (d *DeltaIndex) HasSampledMatch(target []byte) bool {
	const sampleCount, sampleSize = 32, 2 * deltaBlockSize
	for part := range slices.Chunk(target, max(len(target)/sampleCount, sampleSize)) {
		if _, _, matchLength := d.findNextMatch(part[:min(len(part), sampleSize)], sampleSize); matchLength > 0 {
			return true
		}
	}
	return false
}

// findNextMatch returns the first part of target that the base has, and the
// number of bytes before it. If there is none within about maxLiteralLength
// bytes, literalLength is len(target).
func (d *DeltaIndex) findNextMatch(target []byte, maxLiteralLength int) (literalLength, baseOffset, matchLength int) {
	lastPosition := min(len(target)-deltaBlockSize, maxLiteralLength+deltaBlockSize)
	heads, hashShift := d.heads, d.hashShift&63
	for position := 0; position <= lastPosition; position++ {
		block := heads[hashBlock(target[position:])>>hashShift]
		if block == 0 {
			continue
		}
		if baseOffset, matchLength = d.findLongestMatch(block, target[position:]); matchLength < deltaBlockSize {
			continue
		}
		for position > 0 && baseOffset > 0 && target[position-1] == d.base[baseOffset-1] {
			position, baseOffset, matchLength = position-1, baseOffset-1, matchLength+1
		}
		return position, baseOffset, matchLength
	}
	return len(target), 0, 0
}

func (d *DeltaIndex) findLongestMatch(block uint32, target []byte) (bestOffset, bestLength int) {
	prefix := binary.LittleEndian.Uint64(target)
	for count := 0; block != 0 && count < maxCandidateCount && bestLength < goodMatchLength; block, count = d.next[block], count+1 {
		offset := int(block-1) * deltaBlockSize
		if binary.LittleEndian.Uint64(d.base[offset:]) != prefix {
			continue
		}
		if length := bytematch.CountCommonPrefix(d.base[offset:], target); length > bestLength {
			bestOffset, bestLength = offset, length
		}
	}
	return bestOffset, int(min(int64(bestLength), math.MaxUint32-int64(bestOffset)))
}

func hashBlock(data []byte) uint64 {
	const firstMultiplier, secondMultiplier = 0x9e3779b185ebca87, 0xc2b2ae3d27d4eb4f // Primes of xxHash64.
	block := (*[deltaBlockSize]byte)(data)
	return binary.LittleEndian.Uint64(block[:8])*firstMultiplier + binary.LittleEndian.Uint64(block[8:])*secondMultiplier
}

func appendInserts(delta, literal []byte) []byte {
	for chunk := range slices.Chunk(literal, maxInsertLength) {
		delta = append(append(delta, byte(len(chunk))), chunk...)
	}
	return delta
}

func appendCopies(delta []byte, offset, length int) []byte {
	for length > 0 {
		chunkLength := min(length, maxCopyLength)
		opcodeIndex := len(delta)
		delta = append(delta, deltaCopyFlag)
		operands := uint64(offset) | uint64(chunkLength)<<32
		for bit := range 7 {
			if operand := byte(operands >> (8 * bit)); operand != 0 {
				delta[opcodeIndex] |= 1 << bit
				delta = append(delta, operand)
			}
		}
		offset, length = offset+chunkLength, length-chunkLength
	}
	return delta
}
