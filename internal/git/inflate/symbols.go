package inflate

import "encoding/binary"

// copyWidth is the number of bytes that a short match copies at once.
const copyWidth = 16

// decodeSymbols is the inner loop. It returns at the end of the block, or when
// it needs prepareStep. It is one function so that its state stays in registers.
//
//nolint:gocognit // See above.
func (d *Decoder) decodeSymbols(literals, distances *huffmanTable) (isComplete bool, err error) {
	buffer, bitOffset := d.Input.buffer, d.Input.bitOffset
	output, written := d.output, d.written
	for int(bitOffset/8)+Lookahead <= len(buffer) && written <= d.flushLimit {
		// The 57 bits hold a length and a distance (48), or five literals of the table (50).
		input := binary.LittleEndian.Uint64(buffer[bitOffset/8:]) >> (bitOffset % 8)
		current := literals.lookUpSymbol(input)
		if current&flagLiteral != 0 && written+5 <= len(output) {
			for end := written + 5; ; {
				output[written] = byte(current >> 16)
				written++
				bitOffset += current.getBitCount()
				input >>= current.getBitCount()
				if current = literals.lookUpSymbol(input); current&flagLiteral == 0 || written == end {
					break
				}
			}
			continue
		}
		if current&flagMatch == 0 {
			if current == 0 {
				current = literals.searchSymbol(input)
			}
			if current&flagMatch == 0 {
				d.Input.bitOffset, d.written = bitOffset+current.getBitCount(), written
				return d.handleRareSymbol(current)
			}
		}
		length := current.getValue(input)
		bitOffset += current.getBitCount()
		input >>= current.getBitCount()
		if current = distances.lookUpSymbol(input); current&flagMatch == 0 {
			if current = distances.searchSymbol(input); current&flagMatch == 0 {
				return false, errCode
			}
		}
		bitOffset += current.getBitCount()
		distance := current.getValue(input)
		if distance > written {
			return false, errDistance
		}
		switch {
		case length <= copyWidth && length <= distance && written+copyWidth <= len(output):
			*(*[copyWidth]byte)(output[written:]) = *(*[copyWidth]byte)(output[written-distance:])
		case written+length <= len(output):
			copyMatch(output[written-distance:written+length], distance)
		default:
			return false, errSize
		}
		written += length
	}
	d.Input.bitOffset, d.written = bitOffset, written
	return false, nil
}

// handleRareSymbol handles the end of the block, and a literal that has a long
// code or is near the end of the output.
func (d *Decoder) handleRareSymbol(current symbol) (isComplete bool, err error) {
	switch {
	case current&flagEnd != 0:
		return true, nil
	case current&flagLiteral == 0:
		return false, errCode
	case d.written == len(d.output):
		return false, errSize
	}
	d.output[d.written] = byte(current >> 16)
	d.written++
	return false, nil
}

// copyMatch fills region with repetitions of its first distance bytes.
func copyMatch(region []byte, distance int) {
	for filled := distance; filled < len(region); {
		filled += copy(region[filled:], region[:filled])
	}
}
