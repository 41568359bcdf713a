package pack

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	deltaCopyFlag = 0x80
	// defaultCopyLength is the length of a copy instruction that encodes 0.
	defaultCopyLength = 0x10000
	// minDeltaSize is the length below which git refuses a delta.
	minDeltaSize = 4
	// maxInstructionSize is the length of the longest insert instruction.
	maxInstructionSize = 128
)

// ParseDeltaSizes returns the sizes of the base and of the result that the
// start of delta declares, and the instructions that follow them.
func ParseDeltaSizes(delta []byte) (baseSize, resultSize int64, instructions []byte, err error) {
	var sizes [2]int64
	for i := range sizes {
		size, length := binary.Uvarint(delta)
		if length <= 0 || size > math.MaxInt64 {
			return 0, 0, nil, newCorruptError("delta has a malformed size")
		}
		sizes[i], delta = int64(size), delta[length:]
	}
	return sizes[0], sizes[1], delta, nil
}

// ApplyDelta appends to buffer the object that delta derives from base. A
// short delta can have a huge result: check ParseDeltaSizes on untrusted input.
func ApplyDelta(buffer, base, delta []byte) ([]byte, error) {
	resultSize, instructions, err := parseDeltaHeader(delta, int64(len(base)))
	if err != nil {
		return nil, err
	}
	// A declared size that the input does not make plausible is not allocated in advance.
	buffer = slices.Grow(buffer, int(min(resultSize, int64(2*len(base)+len(delta)))))
	remaining := resultSize
	for len(instructions) > 0 {
		var instruction deltaInstruction
		if instruction, instructions, err = cutDeltaInstruction(instructions, int64(len(base))); err != nil {
			return nil, err
		}
		remaining -= instruction.length
		switch {
		case remaining < 0:
			return nil, newResultSizeError(resultSize)
		case instruction.literal != nil:
			buffer = append(buffer, instruction.literal...)
		default:
			buffer = append(buffer, base[instruction.offset:instruction.offset+instruction.length]...)
		}
	}
	if remaining != 0 {
		return nil, newResultSizeError(resultSize)
	}
	return buffer, nil
}

// parseDeltaHeader is ParseDeltaSizes for a delta that must apply to a base of baseSize.
func parseDeltaHeader(delta []byte, baseSize int64) (resultSize int64, instructions []byte, err error) {
	expectedSize, resultSize, instructions, err := ParseDeltaSizes(delta)
	switch {
	case err != nil:
	case expectedSize != baseSize:
		err = newCorruptError("delta expects a base of %d bytes, but the base has %d", expectedSize, baseSize)
	case len(delta) < minDeltaSize:
		err = newCorruptError("delta is shorter than %d bytes", minDeltaSize)
	}
	return resultSize, instructions, err
}

func newResultSizeError(resultSize int64) error {
	return newCorruptError("delta does not produce the %d bytes that it declares", resultSize)
}

// deltaInstruction produces length bytes: literal or, if that is nil, those at offset in the base.
type deltaInstruction struct {
	literal        []byte
	offset, length int64
}

// cutDeltaInstruction parses the first of instructions.
func cutDeltaInstruction(instructions []byte, baseSize int64) (instruction deltaInstruction, rest []byte, err error) {
	opcode, rest := instructions[0], instructions[1:]
	if opcode&deltaCopyFlag == 0 {
		if opcode == 0 || int(opcode) > len(rest) {
			return instruction, nil, newCorruptError("delta has a malformed insert instruction")
		}
		return deltaInstruction{literal: rest[:opcode], length: int64(opcode)}, rest[opcode:], nil
	}
	// Bits 0-3 of opcode select the bytes of the offset, and bits 4-6 those of the length.
	var operands uint64
	for bit := range 7 {
		if opcode>>bit&1 == 0 {
			continue
		}
		if len(rest) == 0 {
			return instruction, nil, newCorruptError("delta has a truncated copy instruction")
		}
		operands |= uint64(rest[0]) << (8 * bit)
		rest = rest[1:]
	}
	offset, length := operands&math.MaxUint32, operands>>32
	if length == 0 {
		length = defaultCopyLength
	}
	if offset+length > uint64(baseSize) {
		return instruction, nil, newCorruptError("delta copies up to byte %d of a base of %d bytes", offset+length, baseSize)
	}
	return deltaInstruction{offset: int64(offset), length: int64(length)}, rest, nil
}
