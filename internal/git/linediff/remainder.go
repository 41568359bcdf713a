package linediff

import "math"

// With evenly spaced changes, each anchor is near the start of its region, and a full search of every remainder
// would be quadratic. So the remainder after an anchor keeps the index of its region, and a bound that ends its search early.

// lineIndex lists, by symbol, the lines of one text in the current region.
type lineIndex struct {
	symbols     []rune
	occurrences []occurrenceList
	// nextOccurrence links each of those lines to the next equal one.
	nextOccurrence []int32
}

type occurrenceList struct{ first, count int32 }

func newLineIndex(t *text, symbolCount int) lineIndex {
	return lineIndex{symbols: t.symbols, occurrences: make([]occurrenceList, symbolCount), nextOccurrence: make([]int32, t.getLineCount())}
}

// indexLines requires an empty index.
func (x *lineIndex) indexLines(lines span) {
	for index := lines.end - 1; index >= lines.start; index-- {
		list := &x.occurrences[x.symbols[index]]
		x.nextOccurrence[index] = noLine
		if list.count > 0 {
			x.nextOccurrence[index] = list.first
		}
		*list = occurrenceList{first: int32(index), count: list.count + 1}
	}
}

// removePrefix requires lines to start at the first indexed line.
func (x *lineIndex) removePrefix(lines span) {
	for index := lines.start; index < lines.end; index++ {
		list := &x.occurrences[x.symbols[index]]
		*list = occurrenceList{first: x.nextOccurrence[index], count: list.count - 1}
	}
}

// narrowRegion updates the indexes and maxUniqueRunLength from region to its suffix remainder.
func (m *matcher) narrowRegion(region, remainder hunk) {
	removed := span{region.before.start, remainder.before.start}
	m.oldLines.removePrefix(removed)
	m.newLines.removePrefix(span{region.after.start, remainder.after.start})
	minRemainingSteps := m.remainingSteps - remainder.before.getLength()
	for index := removed.start; index < removed.end; index++ {
		symbol, oldIndex := m.before.symbols[index], int(m.oldLines.nextOccurrence[index])
		hasBecomeUnique := oldIndex >= removed.end && m.oldLines.occurrences[symbol].count == 1
		if !hasBecomeUnique || m.newLines.occurrences[symbol].count == 0 {
			continue
		}
		for newIndex := m.newLines.occurrences[symbol].first; newIndex != noLine; newIndex = m.newLines.nextOccurrence[newIndex] {
			if m.remainingSteps < minRemainingSteps { // A full search is cheaper.
				m.maxUniqueRunLength = math.MaxInt
				return
			}
			m.maxUniqueRunLength = max(m.maxUniqueRunLength, m.extendRun(remainder, oldIndex, int(newIndex)).before.getLength())
		}
	}
}
