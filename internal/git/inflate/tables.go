package inflate

import "sync"

const (
	endOfBlock = 256
	// The fixed codes have two more symbols than these, which must not occur.
	maxLiteralCount  = 286
	maxDistanceCount = 30
	// repeatPrevious is the first code length symbol that stands for a run.
	repeatPrevious = 16
)

// The alphabets of RFC 1951, sections 3.2.5 and 3.2.7.
var (
	literalAlphabet    = newLiteralAlphabet()
	distanceAlphabet   = append(appendMatchSymbols(nil, maxDistanceCount, 1, 2), unassigned, unassigned)
	codeLengthAlphabet = append(appendLiteralSymbols(nil, repeatPrevious),
		newSymbol(flagMatch, 3, 2), newSymbol(flagEnd, 3, 3), newSymbol(flagEnd, 11, 7))
	codeLengthOrder = [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
)

func newLiteralAlphabet() []symbol {
	alphabet := append(appendLiteralSymbols(nil, endOfBlock), flagEnd)
	return append(appendMatchSymbols(alphabet, 28, 3, 4), newSymbol(flagMatch, 258, 0), unassigned, unassigned)
}

func appendLiteralSymbols(alphabet []symbol, count int) []symbol {
	for value := range count {
		alphabet = append(alphabet, newSymbol(flagLiteral, value, 0))
	}
	return alphabet
}

// appendMatchSymbols appends count symbols for the values from base. The first
// two groups of groupSize symbols have no extra bit, and each later one has one more.
func appendMatchSymbols(alphabet []symbol, count, base, groupSize int) []symbol {
	for i := range count {
		extraBitCount := max(i/groupSize-1, 0)
		alphabet = append(alphabet, newSymbol(flagMatch, base, extraBitCount))
		base += 1 << extraBitCount
	}
	return alphabet
}

type fixedTables struct{ literals, distances huffmanTable }

var getFixedTables = sync.OnceValue(func() *fixedTables {
	var codeLengths []uint8
	for _, run := range []struct{ count, length uint8 }{{144, 8}, {112, 9}, {24, 7}, {8, 8}, {32, 5}} {
		for range run.count {
			codeLengths = append(codeLengths, run.length)
		}
	}
	tables := new(fixedTables)
	tables.literals.buildTable(codeLengths[:maxSymbolCount], literalAlphabet, false)
	tables.distances.buildTable(codeLengths[maxSymbolCount:], distanceAlphabet, false)
	return tables
})

// readDynamicTables reads the codes at the start of a block.
func (d *Decoder) readDynamicTables() error {
	header, err := d.Input.readBits(14)
	if err != nil {
		return err
	}
	literalCount, distanceCount := 257+header&31, 1+header>>5&31
	if literalCount > maxLiteralCount || distanceCount > maxDistanceCount {
		return errBlock
	}
	if err := d.readCodeLengthTable(&d.distances, 4+header>>10); err != nil {
		return err
	}
	var codeLengths [maxLiteralCount + maxDistanceCount]uint8
	if err := d.readCodeLengths(&d.distances, codeLengths[:literalCount+distanceCount]); err != nil {
		return err
	}
	if codeLengths[endOfBlock] == 0 ||
		!d.literals.buildTable(codeLengths[:literalCount], literalAlphabet, true) ||
		!d.distances.buildTable(codeLengths[literalCount:][:distanceCount], distanceAlphabet, true) {
		return errBlock
	}
	return nil
}

func (d *Decoder) readCodeLengthTable(table *huffmanTable, count uint) error {
	if err := d.Input.Require(Lookahead); err != nil {
		return err
	}
	var codeLengths [len(codeLengthOrder)]uint8
	input := d.Input.peekBits() // 19 lengths of 3 bits are exactly the 57 that it guarantees.
	for _, index := range codeLengthOrder[:count] {
		codeLengths[index], input = uint8(input&7), input>>3
	}
	d.Input.bitOffset += 3 * count
	if !table.buildTable(codeLengths[:], codeLengthAlphabet, false) {
		return errBlock
	}
	return nil
}

// readCodeLengths fills codeLengths, which must be zeroed. In its alphabet,
// flagMatch marks a run of the previous length and flagEnd a run of zeros.
func (d *Decoder) readCodeLengths(table *huffmanTable, codeLengths []uint8) error {
	for i := 0; i < len(codeLengths); {
		if err := d.Input.Require(Lookahead); err != nil {
			return err
		}
		input := d.Input.peekBits()
		current := table.lookUpSymbol(input)
		d.Input.bitOffset += current.getBitCount()
		if current&flagLiteral != 0 {
			codeLengths[i] = uint8(current >> 16)
			i++
			continue
		}
		end := i + current.getValue(input)
		if current == 0 || end > len(codeLengths) || current&flagMatch != 0 && i == 0 {
			return errBlock
		}
		for ; current&flagMatch != 0 && i < end; i++ {
			codeLengths[i] = codeLengths[i-1]
		}
		i = end
	}
	return nil
}
