package inflate

import "math/bits"

const (
	maxCodeLength = 15
	// maxTableBits is the length of the longest code that one lookup decodes.
	maxTableBits = 10
	// maxSymbolCount is the size of the largest alphabet: literals and lengths.
	maxSymbolCount = 288
)

// symbol is the meaning of a code, and the number of bits that it occupies:
//
//	bits 0-7    length of the code and its extra bits
//	bits 8-11   length of the code
//	bits 12-15  flags
//	bits 16-31  literal, or base of a length or distance
type symbol uint32

const (
	// flagLiteral marks a literal byte or, in a block header, a code length.
	flagLiteral symbol = 1 << 12
	flagMatch   symbol = 1 << 13
	flagEnd     symbol = 1 << 14
	// A symbol without a flag is unassigned or, if it is 0, longer than the table.
	unassigned symbol = 1 << 15
)

func newSymbol(flag symbol, value, extraBitCount int) symbol {
	return flag | symbol(value)<<16 | symbol(extraBitCount)
}

func (s symbol) getBitCount() uint { return uint(s & 63) }

// getValue adds the extra bits to the base. input starts with the symbol's code.
func (s symbol) getValue(input uint64) int {
	return int(s>>16) + int(input&(1<<s.getBitCount()-1)>>(s>>8&15))
}

// huffmanTable decodes one canonical Huffman code.
type huffmanTable struct {
	// lookup is indexed by the next input bits, under mask.
	lookup [1 << maxTableBits]symbol
	mask   uint64
	// sorted holds the symbols in code order, and counts their number for each length.
	sorted [maxSymbolCount]symbol
	counts [maxCodeLength + 1]uint16
}

// buildTable reports whether codeLengths, one for each symbol of alphabet, is a
// complete code. Like zlib, it also accepts no code at all and, if
// allowSingleCode is set, a single code of one bit.
func (t *huffmanTable) buildTable(codeLengths []uint8, alphabet []symbol, allowSingleCode bool) bool {
	t.counts = [maxCodeLength + 1]uint16{}
	for _, length := range codeLengths {
		if length != 0 {
			t.counts[length&maxCodeLength]++
		}
	}
	var offsets [maxCodeLength + 1]uint16
	unusedCodeCount, longest, symbolCount := 1, 0, uint16(0)
	for length := 1; length <= maxCodeLength; length++ {
		count := t.counts[length]
		offsets[length], symbolCount = symbolCount, symbolCount+count
		unusedCodeCount = 2*unusedCodeCount - int(count)
		if count > 0 {
			longest = length
		}
	}
	if unusedCodeCount < 0 || unusedCodeCount > 0 && (longest > 1 || longest == 1 && !allowSingleCode) {
		return false
	}
	for i, length := range codeLengths {
		if length != 0 {
			t.sorted[offsets[length&maxCodeLength]] = alphabet[i] + symbol(length)<<8 + symbol(length)
			offsets[length&maxCodeLength]++
		}
	}
	t.fillLookup(min(longest, maxTableBits))
	return true
}

// fillLookup doubles the table for each code length, so it writes each code once.
func (t *huffmanTable) fillLookup(tableBits int) {
	t.lookup[0], t.mask = 0, 1<<tableBits-1
	symbols := t.sorted[:]
	code := uint16(0) // The next code, in the most significant bits.
	for length := 1; length <= tableBits; length++ {
		size := 1 << (length - 1)
		copy(t.lookup[size:], t.lookup[:size])
		step := uint16(1) << (16 - length)
		for _, current := range symbols[:t.counts[length]] {
			t.lookup[bits.Reverse16(code)%(1<<maxTableBits)] = current
			code += step
		}
		symbols = symbols[t.counts[length]:]
	}
}

// lookUpSymbol returns the symbol that input starts with, or 0 if its code is long.
func (t *huffmanTable) lookUpSymbol(input uint64) symbol {
	return t.lookup[input&t.mask%(1<<maxTableBits)]
}

// findSymbol also decodes the rare codes that are longer than the table, one length at a time.
func (t *huffmanTable) findSymbol(input uint64) symbol {
	if short := t.lookUpSymbol(input); short != 0 {
		return short
	}
	reversed := int(bits.Reverse16(uint16(input)))
	firstCode, firstIndex := 0, 0
	for length := 1; length <= maxCodeLength; length++ {
		count := int(t.counts[length])
		if index := reversed>>(16-length) - firstCode; index < count {
			return t.sorted[firstIndex+index]
		}
		firstCode, firstIndex = (firstCode+count)<<1, firstIndex+count
	}
	return unassigned
}
