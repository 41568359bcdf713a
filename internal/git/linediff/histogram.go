package linediff

import "math"

const (
	// maxOccurrenceCount is git's limit on the occurrences of a line that anchors a match.
	maxOccurrenceCount = 64
	// The search is quadratic on some inputs. It may take baseStepCount steps, and stepsPerLine more for each line.
	baseStepCount = 20_000_000
	stepsPerLine  = 100
	noLine        = -1
)

// matcher divides a region at a long run of common lines that includes a rare
// line, and repeats that on both remainders. What no run covers is changed.
type matcher struct {
	*comparison
	oldLines, newLines lineIndex
	// maxUniqueRunLength is an upper bound on the length of the current region's runs of rarity 1.
	maxUniqueRunLength int
}

// anchor is a run of common lines. rarity is the lowest occurrence count among them.
type anchor struct {
	hunk
	rarity int32
}

func (c *comparison) resetSteps() {
	c.remainingSteps = baseStepCount + stepsPerLine*(c.before.getLineCount()+c.after.getLineCount())
}

func newMatcher(c *comparison, symbolCount int) *matcher {
	c.resetSteps()
	return &matcher{
		comparison: c, oldLines: newLineIndex(c.before, symbolCount), newLines: newLineIndex(c.after, symbolCount),
	}
}

func (m *matcher) markChanges() {
	regions := []hunk{{span{0, m.before.getLineCount()}, span{0, m.after.getLineCount()}}}
	for ; len(regions) > 0; regions = regions[1:] {
		regions = m.divideRegion(regions[0], regions)
	}
}

// divideRegion finds the anchors of region and of each remainder after one, and appends the regions before them to pending.
func (m *matcher) divideRegion(region hunk, pending []hunk) []hunk {
	m.oldLines.indexLines(region.before)
	m.newLines.indexLines(region.after)
	m.remainingSteps -= region.before.getLength()
	m.maxUniqueRunLength = math.MaxInt
	best, isConclusive := m.findAnchor(region)
	for ; isConclusive && !best.before.isEmpty(); best, isConclusive = m.findAnchor(region) {
		pending = append(pending, hunk{span{region.before.start, best.before.start}, span{region.after.start, best.after.start}})
		remainder := hunk{span{best.before.end, region.before.end}, span{best.after.end, region.after.end}}
		m.narrowRegion(region, remainder)
		region = remainder
	}
	m.oldLines.removePrefix(region.before)
	m.newLines.removePrefix(region.after)
	if isConclusive {
		m.before.markChanged(region.before)
		m.after.markChanged(region.after)
	} else {
		m.markByMyers(m.before, m.after, region)
	}
	return pending
}

// findAnchor returns an empty anchor if the region has no common line. It is
// not conclusive if all common lines are too frequent, or the steps are used up.
func (m *matcher) findAnchor(region hunk) (best anchor, isConclusive bool) {
	best.rarity = maxOccurrenceCount + 1
	hasCommonLine, maxUniqueRunLength := false, 0
	for newIndex := region.after.start; newIndex < region.after.end; {
		if m.remainingSteps < 0 {
			return best, false
		}
		if best.rarity == 1 && best.before.getLength() >= m.maxUniqueRunLength { // No later run can replace it.
			return best, true
		}
		m.remainingSteps--
		candidates, resumeIndex := m.oldLines.occurrences[m.after.symbols[newIndex]], newIndex+1
		hasCommonLine = hasCommonLine || candidates.count > 0
		if candidates.count == 0 || candidates.count > best.rarity {
			candidates.first = noLine
		}
		for oldIndex, coveredEnd := int(candidates.first), 0; oldIndex != noLine; oldIndex = int(m.oldLines.nextOccurrence[oldIndex]) {
			if oldIndex < coveredEnd {
				continue
			}
			run := m.extendRun(region, oldIndex, newIndex)
			if run.rarity < best.rarity || run.before.getLength() > max(best.before.getLength(), 1) {
				best = run
			}
			if run.rarity == 1 {
				maxUniqueRunLength = max(maxUniqueRunLength, run.before.getLength())
			}
			coveredEnd, resumeIndex = run.before.end, max(resumeIndex, run.after.end)
		}
		newIndex = resumeIndex
	}
	m.maxUniqueRunLength = maxUniqueRunLength
	return best, !hasCommonLine || best.rarity <= maxOccurrenceCount
}

// extendRun returns the longest run in region that pairs the two equal lines.
func (m *matcher) extendRun(region hunk, oldIndex, newIndex int) anchor {
	shift := newIndex - oldIndex
	limits := span{max(region.before.start, region.after.start-shift), min(region.before.end, region.after.end-shift)}
	run := span{oldIndex, oldIndex + 1}
	for run.start > limits.start && m.before.symbols[run.start-1] == m.after.symbols[run.start-1+shift] {
		run.start--
	}
	for run.end < limits.end && m.before.symbols[run.end] == m.after.symbols[run.end+shift] {
		run.end++
	}
	m.remainingSteps -= run.getLength()
	rarity := m.oldLines.occurrences[m.before.symbols[oldIndex]].count
	for _, symbol := range m.before.getSymbols(run) {
		rarity = min(rarity, m.oldLines.occurrences[symbol].count)
	}
	return anchor{hunk{run, span{run.start + shift, run.end + shift}}, rarity}
}
