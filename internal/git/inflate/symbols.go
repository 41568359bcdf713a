package inflate

import "encoding/binary"

// copyWidth is the number of bytes that decodeFast copies at once.
const copyWidth = 16

// decodeFast is the inner loop. It decodes while the input and the output have a
// margin, and stops before any symbol that is rare or invalid. It calls
// nothing, so that its state stays in registers.
func (d *Decoder) decodeFast(literals, distances *huffmanTable) {
	buffer, bitOffset := d.Input.buffer, d.Input.bitOffset
	output, written := d.output, d.written
	current := literals.lookUpSymbol(d.Input.peekBits())
	for int(bitOffset/8)+Lookahead <= len(buffer) && written < len(output) {
		// The 57 bits hold a literal (10) or a match (38), and the next code (10),
		// whose lookup therefore does not wait for the next load.
		input := binary.LittleEndian.Uint64(buffer[bitOffset/8:]) >> (bitOffset % 8)
		if current&flagLiteral != 0 {
			output[written] = byte(current >> 16)
			written, bitOffset = written+1, bitOffset+current.getBitCount()
			current = literals.lookUpSymbol(input >> current.getBitCount())
			continue
		}
		afterLength := input >> current.getBitCount()
		distanceSymbol := distances.lookUpSymbol(afterLength)
		length, distance := current.getValue(input), distanceSymbol.getValue(afterLength)
		if current&distanceSymbol&flagMatch == 0 || distance > written || length > distance || written+length+copyWidth > len(output) {
			break
		}
		bitOffset += current.getBitCount() + distanceSymbol.getBitCount()
		current = literals.lookUpSymbol(afterLength >> distanceSymbol.getBitCount())
		for end := written + length; written < end; written = min(written+copyWidth, end) {
			*(*[copyWidth]byte)(output[written:]) = *(*[copyWidth]byte)(output[written-distance:])
		}
	}
	d.Input.bitOffset, d.written = bitOffset, written
}

// decodeSymbol decodes any one symbol, with all checks.
func (d *Decoder) decodeSymbol(literals, distances *huffmanTable) (isEnd bool, err error) {
	input := d.Input.peekBits()
	current := literals.findSymbol(input)
	d.Input.bitOffset += current.getBitCount()
	switch {
	case current&flagEnd != 0:
		return true, nil
	case current&flagLiteral != 0 && d.written < len(d.output):
		d.output[d.written] = byte(current >> 16)
		d.written++
		return false, nil
	case current&flagLiteral != 0:
		return false, errSize
	}
	afterLength := input >> current.getBitCount()
	distanceSymbol := distances.findSymbol(afterLength)
	d.Input.bitOffset += distanceSymbol.getBitCount()
	if current&distanceSymbol&flagMatch == 0 {
		return false, errCode
	}
	return false, d.copyMatch(current.getValue(input), distanceSymbol.getValue(afterLength))
}

// copyMatch doubles the part that it copies if the match overlaps its source.
func (d *Decoder) copyMatch(length, distance int) error {
	if distance > d.written {
		return errDistance
	}
	if d.written+length > len(d.output) {
		return errSize
	}
	region := d.output[d.written-distance : d.written+length]
	for filled := distance; filled < len(region); {
		filled += copy(region[filled:], region[:filled])
	}
	d.written += length
	return nil
}
