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
	_, resultSize, _, err := ParseDeltaSizes(delta)
	if err != nil {
		return nil, err
	}
	// A declared size that the input does not make plausible is not allocated in advance.
	buffer = slices.Grow(buffer, int(min(resultSize, int64(2*len(base)+len(delta)))))
	if err := visitDeltaFragments(base, delta, func(fragment []byte) { buffer = append(buffer, fragment...) }); err != nil {
		return nil, err
	}
	return buffer, nil
}

// visitDeltaFragments calls visit with consecutive parts of the delta's result.
func visitDeltaFragments(base, delta []byte, visit func(fragment []byte)) error {
	baseSize, resultSize, instructions, err := ParseDeltaSizes(delta)
	if err != nil {
		return err
	}
	if baseSize != int64(len(base)) {
		return newCorruptError("delta expects a base of %d bytes, but the base has %d", baseSize, len(base))
	}
	if len(delta) < minDeltaSize {
		return newCorruptError("delta is shorter than %d bytes", minDeltaSize)
	}
	remaining := resultSize
	for len(instructions) > 0 {
		var fragment []byte
		if fragment, instructions, err = cutDeltaInstruction(base, instructions); err != nil {
			return err
		}
		if remaining -= int64(len(fragment)); remaining < 0 {
			break
		}
		visit(fragment)
	}
	if remaining != 0 {
		return newCorruptError("delta does not produce the %d bytes that it declares", resultSize)
	}
	return nil
}

// cutDeltaInstruction returns the bytes that the first instruction produces.
func cutDeltaInstruction(base, instructions []byte) (fragment, rest []byte, err error) {
	opcode, rest := instructions[0], instructions[1:]
	if opcode&deltaCopyFlag == 0 {
		if opcode == 0 || int(opcode) > len(rest) {
			return nil, nil, newCorruptError("delta has a malformed insert instruction")
		}
		return rest[:opcode], rest[opcode:], nil
	}
	// Bits 0-3 of opcode select the bytes of the offset, and bits 4-6 those of the length.
	var operands uint64
	for bit := range 7 {
		if opcode>>bit&1 == 0 {
			continue
		}
		if len(rest) == 0 {
			return nil, nil, newCorruptError("delta has a truncated copy instruction")
		}
		operands |= uint64(rest[0]) << (8 * bit)
		rest = rest[1:]
	}
	offset, length := operands&math.MaxUint32, operands>>32
	if length == 0 {
		length = defaultCopyLength
	}
	if offset+length > uint64(len(base)) {
		return nil, nil, newCorruptError("delta copies up to byte %d of a base of %d bytes", offset+length, len(base))
	}
	return base[offset : offset+length], rest, nil
}
