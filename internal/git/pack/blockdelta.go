package pack

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"math/bits"
)

const (
	// A BlockIndex takes 24 bytes per block.
	maxIndexedBlockCount = 1<<20 - 1
	minIndexedBlockSize  = 64
	blockDeltaBufferSize = 256 << 10
	// After n bytes without a match, the search skips n/skipDivisor bytes for every two blocks that it examines.
	skipDivisor       = 16
	rollingMultiplier = 0x9e3779b185ebca87
)

// ErrDeltaTooLarge reports that a target has too little in common with its base.
var ErrDeltaTooLarge = errors.New("the delta exceeds half the size of its target")

// BlockIndex is a DeltaIndex for objects that do not fit in memory. As rsync does, it
// keeps only two hashes of each block of the base, and so copies only whole blocks.
type BlockIndex struct {
	baseSize  int64
	blockSize int
	seed      maphash.Seed
	blocks    []blockHashes
	// heads maps the high bits of a rolling hash to the first such block, counted from 1.
	heads     []uint32
	hashShift int
	// firstByteWeight is the factor of a block's first byte in its rolling hash.
	firstByteWeight uint64
}

type blockHashes struct{ rolling, seeded uint64 }

// NewBlockIndex reads baseSize bytes, which must be below 4 GiB, from base.
func NewBlockIndex(base io.Reader, baseSize int64) (*BlockIndex, error) {
	blockSize := max(minIndexedBlockSize, baseSize/maxIndexedBlockCount+1)
	hashBits := bits.Len64(uint64(baseSize/blockSize)) + 1
	block := make([]byte, blockSize)
	block[0] = 1
	x := &BlockIndex{
		baseSize: baseSize, blockSize: int(blockSize), seed: maphash.MakeSeed(), blocks: make([]blockHashes, baseSize/blockSize),
		heads: make([]uint32, 1<<hashBits), hashShift: 64 - hashBits, firstByteWeight: computeRollingHash(block),
	}
	input := bufio.NewReaderSize(base, blockDeltaBufferSize)
	for index := range x.blocks {
		if _, err := io.ReadFull(input, block); err != nil {
			return nil, err
		}
		x.blocks[index] = blockHashes{computeRollingHash(block), maphash.Bytes(x.seed, block)}
		if head := &x.heads[x.blocks[index].rolling>>x.hashShift]; *head == 0 {
			*head = uint32(index + 1)
		}
	}
	return x, nil
}

func computeRollingHash(block []byte) (hash uint64) {
	for _, value := range block {
		hash = (hash + uint64(value)) * rollingMultiplier
	}
	return hash
}

// WriteDelta writes a delta that derives the targetSize bytes of target from the base, or fails with ErrDeltaTooLarge.
func (x *BlockIndex) WriteDelta(output io.Writer, target io.Reader, targetSize int64) error {
	input := bufio.NewReaderSize(target, blockDeltaBufferSize)
	instructions := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(x.baseSize)), uint64(targetSize))
	copyStart, copyEnd, deltaSize := 0, 0, int64(0) // The blocks from copyStart to copyEnd are not yet in instructions.
	unmatchedLength := 0
	for remaining := targetSize; remaining > 0; instructions = instructions[:0] {
		data, err := input.Peek(int(min(remaining, int64(max(input.Buffered(), 2*x.blockSize)))))
		if err != nil {
			return err
		}
		literalLength, blockIndex, isFound := x.findNextBlock(data[:min(len(data), 3*x.blockSize)], copyEnd)
		if isFound {
			unmatchedLength = 0
		} else {
			literalLength = min(literalLength+unmatchedLength/skipDivisor, len(data))
			unmatchedLength += literalLength
		}
		if literalLength > 0 || blockIndex != copyEnd {
			instructions = appendInserts(appendCopies(instructions, copyStart*x.blockSize, (copyEnd-copyStart)*x.blockSize), data[:literalLength])
			copyStart, copyEnd = blockIndex, blockIndex
		}
		byteCount := literalLength
		if isFound {
			copyEnd, byteCount = copyEnd+1, byteCount+x.blockSize
		}
		_, _ = input.Discard(byteCount) // These bytes are buffered.
		if remaining -= int64(byteCount); remaining == 0 {
			instructions = appendCopies(instructions, copyStart*x.blockSize, (copyEnd-copyStart)*x.blockSize)
		}
		if deltaSize += int64(len(instructions)); deltaSize > targetSize/2 {
			return ErrDeltaTooLarge
		}
		if _, err := output.Write(instructions); err != nil {
			return err
		}
	}
	if deltaSize == 0 { // Git refuses a delta without instructions.
		return ErrDeltaTooLarge
	}
	return nil
}

// findNextBlock returns the first block of the base in data, and its offset there. Of equal blocks it selects
// preferredIndex. Without a match, offset is the first one that needs more data, or the end of data that is shorter than a block.
func (x *BlockIndex) findNextBlock(data []byte, preferredIndex int) (offset, blockIndex int, isFound bool) {
	if len(data) < x.blockSize {
		return len(data), 0, false
	}
	hash := computeRollingHash(data[:x.blockSize])
	if preferredIndex < len(x.blocks) && x.isBlock(preferredIndex, hash, data) {
		return 0, preferredIndex, true
	}
	for ; ; offset++ {
		if head := int(x.heads[hash>>x.hashShift]); head > 0 && x.isBlock(head-1, hash, data[offset:]) {
			return offset, head - 1, true
		}
		if offset+x.blockSize == len(data) {
			return offset + 1, 0, false
		}
		hash = (hash - uint64(data[offset])*x.firstByteWeight + uint64(data[offset+x.blockSize])) * rollingMultiplier
	}
}

func (x *BlockIndex) isBlock(index int, rollingHash uint64, data []byte) bool {
	return x.blocks[index].rolling == rollingHash && x.blocks[index].seeded == maphash.Bytes(x.seed, data[:x.blockSize])
}
