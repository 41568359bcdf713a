package linediff

import (
	"math/bits"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// Git compares a region by Myers' algorithm if it has no rare common line, or if a moved group has come to face its own lines.

// These equal git's parameters for the lines that it excludes from the search.
const (
	maxFrequentLineThreshold = 1024
	maxNeighborCount         = 100
	// A frequent line is excluded if its neighbors have more than this many unmatched lines for each frequent one.
	unmatchedLinesPerFrequentLine = 3
)

// lineClass says how often the other text has a line.
type lineClass uint8

const (
	unmatchedLine lineClass = iota
	frequentLine
	rareLine
)

// lineSubset holds the lines of a text that take part in a search.
type lineSubset struct {
	text    *text
	symbols []rune
	indexes []int32
}

func (s lineSubset) markChanged(lines span) {
	for _, index := range s.indexes[lines.start:lines.end] {
		s.text.isChanged[index] = true
	}
}

// markByMyers replaces the marks of region. It takes the texts of c in either order, which breaks ties.
func (c *comparison) markByMyers(before, after *text, region hunk) {
	clear(before.isChanged[region.before.start:region.before.end])
	clear(after.isChanged[region.after.start:region.after.end])
	if c.remainingSteps < 0 {
		c.markApproximately(before, after, region)
		return
	}
	c.remainingSteps -= region.before.getLength() + region.after.getLength()
	trimmed := trimCommonLines(before.symbols, after.symbols, region)
	search := newMyersSearch(
		c.selectLines(before, region.before, trimmed.before, after.getSymbols(region.after)),
		c.selectLines(after, region.after, trimmed.after, before.getSymbols(region.before)),
		&c.remainingSteps)
	if search.markChanges(); c.remainingSteps < 0 {
		c.markByMyers(before, after, region)
	}
}

// markApproximately uses a search of bounded depth.
func (c *comparison) markApproximately(before, after *text, region hunk) {
	c.isApproximate = true
	for _, edit := range lcs.DiffRunes(before.getSymbols(region.before), after.getSymbols(region.after)) {
		before.markChanged(span{edit.Start, edit.End}.addOffset(region.before.start))
		after.markChanged(span{edit.ReplStart, edit.ReplEnd}.addOffset(region.after.start))
	}
}

func trimCommonLines(before, after []rune, region hunk) hunk {
	removed, added := region.before, region.after
	for !removed.isEmpty() && !added.isEmpty() && before[removed.start] == after[added.start] {
		removed.start, added.start = removed.start+1, added.start+1
	}
	for !removed.isEmpty() && !added.isEmpty() && before[removed.end-1] == after[added.end-1] {
		removed.end, added.end = removed.end-1, added.end-1
	}
	return hunk{removed, added}
}

// estimateSquareRoot returns the smallest power of two whose square exceeds value.
func estimateSquareRoot(value int) int { return 1 << ((bits.Len(uint(value)) + 1) / 2) }

// selectLines returns the lines of trimmed, a part of region, that are worth matching, and marks its other lines.
func (c *comparison) selectLines(t *text, region, trimmed span, otherSymbols []rune) lineSubset {
	if c.symbolCounts == nil {
		c.symbolCounts = make([]int32, c.before.getLineCount()+c.after.getLineCount())
	}
	for _, symbol := range otherSymbols {
		c.symbolCounts[symbol]++
	}
	threshold := min(estimateSquareRoot(region.getLength()), maxFrequentLineThreshold)
	classes := make([]lineClass, trimmed.getLength())
	for offset, symbol := range t.getSymbols(trimmed) {
		if count := int(c.symbolCounts[symbol]); count >= threshold {
			classes[offset] = frequentLine
		} else if count > 0 {
			classes[offset] = rareLine
		}
	}
	for _, symbol := range otherSymbols {
		c.symbolCounts[symbol] = 0
	}
	subset := lineSubset{t, make([]rune, 0, len(classes)), make([]int32, 0, len(classes))}
	for offset, class := range classes {
		index := trimmed.start + offset
		if class == unmatchedLine || class == frequentLine && isAmongUnmatchedLines(classes, offset) {
			t.isChanged[index] = true
		} else {
			subset.symbols, subset.indexes = append(subset.symbols, t.symbols[index]), append(subset.indexes, int32(index))
		}
	}
	return subset
}

// isAmongUnmatchedLines examines the neighbors of the frequent line at offset, up to the next rare line in each direction.
func isAmongUnmatchedLines(classes []lineClass, offset int) bool {
	var counts [rareLine]int
	window := span{max(offset-maxNeighborCount, 0), min(offset+maxNeighborCount+1, len(classes))}
	for _, step := range [...]int{-1, 1} {
		previousCount := counts[unmatchedLine]
		for index := offset; index >= window.start && index < window.end && classes[index] != rareLine; index += step {
			counts[classes[index]]++
		}
		if counts[unmatchedLine] == previousCount {
			return false
		}
	}
	return counts[unmatchedLine] > unmatchedLinesPerFrequentLine*counts[frequentLine]
}
