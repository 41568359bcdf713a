// Package linediff compares and merges text by line. Where several diffs are
// equally short it chooses the one that git's histogram algorithm chooses,
// because that choice decides the result of a merge. See journal/three-way-merge.md.
package linediff

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

const (
	// MaxTextSize is the size of the largest file that is compared by line.
	MaxTextSize = 16 << 20
	// maxLineCount lets the size of a text bound the memory of its comparison, which is memoryPerLine for each line.
	maxLineCount  = 500_000
	memoryPerLine = 64
	// memoryPerByte covers a text, the copies of its distinct lines, and the output.
	memoryPerByte = 3
	// binaryProbeSize is the length of the prefix in which git looks for a NUL byte.
	binaryProbeSize = 8000
)

// IsText reports whether content can be compared by line.
func IsText(content []byte) bool {
	return !IsBinary(content) && IsWithinLimits(content)
}

// IsWithinLimits reports whether the size and the line count of content allow a comparison by line.
func IsWithinLimits(content []byte) bool {
	return len(content) <= MaxTextSize && bytes.Count(content, []byte{'\n'}) <= maxLineCount
}

// IsBinary reports whether git takes content for binary data.
func IsBinary(content []byte) bool {
	return bytes.IndexByte(content[:min(len(content), binaryProbeSize)], 0) >= 0
}

// EstimateMemory returns the most memory that a file of size bytes adds to a comparison.
func EstimateMemory(size int64) int64 {
	if size > MaxTextSize {
		return 0
	}
	return EstimateTextMemory(size, min(size, maxLineCount))
}

// EstimateTextMemory is EstimateMemory for a text of any size whose line count is known.
func EstimateTextMemory(size, lineCount int64) int64 {
	return memoryPerByte*size + memoryPerLine*lineCount
}

// span is a half-open range of line indexes.
type span struct{ start, end int }

func (s span) getLength() int { return s.end - s.start }
func (s span) isEmpty() bool  { return s.end == s.start }

func (s span) addOffset(offset int) span { return span{s.start + offset, s.end + offset} }

// hunk replaces the lines before of one text with the lines after of another.
type hunk struct{ before, after span }

// text is one side of a comparison.
type text struct {
	content []byte
	// offsets holds the start of each line, and then the length of content.
	offsets []int32
	// symbols holds one number per line. Equal lines have equal numbers on both sides.
	symbols   []rune
	isChanged []bool
}

// symbolTable numbers the distinct lines of a comparison. It holds no pointer per line, and hashes a line once, unlike a map.
type symbolTable struct {
	// slots is an open-addressing table of symbols plus 1. Its length is a power of two above the line count.
	slots []int32
	// firstLines holds the first line of each symbol.
	firstLines []hashedLine
}

type hashedLine struct {
	hash  uint32
	index int32
}

var lineHashSeed = maphash.MakeSeed()

func newSymbolTable(lineCount int) symbolTable {
	return symbolTable{slots: make([]int32, 1<<bits.Len(uint(lineCount+lineCount/4))), firstLines: make([]hashedLine, 0, lineCount/2)}
}

// getOrAddSymbol returns the symbol of line, the next one of t. Those below similarSymbolCount come from similar.
func (s *symbolTable) getOrAddSymbol(line []byte, t, similar *text, similarSymbolCount int) rune {
	hash, mask := uint32(maphash.Bytes(lineHashSeed, line)), uint32(len(s.slots)-1)
	slot := hash & mask
	for ; s.slots[slot] != 0; slot = (slot + 1) & mask {
		symbol, owner := s.slots[slot]-1, t
		if int(symbol) < similarSymbolCount {
			owner = similar
		}
		if first := s.firstLines[symbol]; first.hash == hash && bytes.Equal(line, owner.getContent(span{int(first.index), int(first.index) + 1})) {
			return symbol
		}
	}
	s.firstLines = append(s.firstLines, hashedLine{hash, int32(t.getLineCount())})
	s.slots[slot] = int32(len(s.firstLines))
	return s.slots[slot] - 1
}

// splitText first compares each line with its likely counterpart in similar, which is faster than the map.
func (s *symbolTable) splitText(content []byte, lineCount int, similar *text) *text {
	likelyIndex, similarSymbolCount := 0, len(s.firstLines)
	t := &text{content: content, offsets: make([]int32, 1, lineCount+1), symbols: make([]rune, 0, lineCount)}
	for line := range bytes.Lines(content) {
		var symbol rune
		if likelyIndex < similar.getLineCount() && bytes.Equal(line, similar.getContent(span{likelyIndex, likelyIndex + 1})) {
			symbol, likelyIndex = similar.symbols[likelyIndex], likelyIndex+1
		} else if symbol = s.getOrAddSymbol(line, t, similar, similarSymbolCount); int(symbol) < similarSymbolCount {
			likelyIndex = int(s.firstLines[symbol].index) + 1
		}
		t.offsets = append(t.offsets, t.offsets[len(t.symbols)]+int32(len(line)))
		t.symbols = append(t.symbols, symbol)
	}
	t.isChanged = make([]bool, len(t.symbols))
	return t
}

func (t *text) getLineCount() int { return len(t.symbols) }
func (t *text) getContent(lines span) []byte {
	return t.content[t.offsets[lines.start]:t.offsets[lines.end]]
}
func (t *text) getSymbols(lines span) []rune { return t.symbols[lines.start:lines.end] }

func (t *text) markChanged(lines span) {
	for index := lines.start; index < lines.end; index++ {
		t.isChanged[index] = true
	}
}

// comparison is the difference between two texts.
type comparison struct {
	before, after *text
	hunks         []hunk
	// isApproximate means that the steps were used up: hunks is correct, but git may choose other hunks.
	isApproximate  bool
	remainingSteps int
	// symbolCounts is all zeros outside selectLines.
	symbolCounts []int32
}

func newComparison(before, after []byte) (_ *comparison, symbolCount int) {
	oldLineCount, newLineCount := CountLines(before), CountLines(after)
	symbols := newSymbolTable(oldLineCount + newLineCount)
	c := &comparison{before: symbols.splitText(before, oldLineCount, &text{})}
	c.after = symbols.splitText(after, newLineCount, c.before)
	return c, len(symbols.firstLines)
}

func compareTexts(before, after []byte) *comparison {
	c, symbolCount := newComparison(before, after)
	newMatcher(c, symbolCount).markChanges()
	c.alignGroups(c.before, c.after)
	c.alignGroups(c.after, c.before)
	c.collectHunks()
	return c
}

func (c *comparison) collectHunks() {
	for removed, added := getFirstGroup(c.before), getFirstGroup(c.after); ; {
		if !removed.isEmpty() || !added.isEmpty() {
			c.hunks = append(c.hunks, hunk{removed.span, added.span})
		}
		if removed.isLast() {
			return
		}
		removed, added = removed.getNext(), added.getNext()
	}
}
