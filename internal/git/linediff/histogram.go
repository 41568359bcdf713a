package linediff

import "github.com/aymanbagabas/go-udiff/lcs"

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
	// occurrences describes, by symbol, the old lines of the current region.
	occurrences []occurrenceList
	// nextOccurrence links each of those lines to the next equal one.
	nextOccurrence []int32
	remainingSteps int
}

type occurrenceList struct{ first, count int32 }

// anchor is a run of common lines. rarity is the lowest occurrence count among them.
type anchor struct {
	hunk
	rarity int32
}

func newMatcher(c *comparison, symbolCount int) *matcher {
	return &matcher{
		comparison: c, occurrences: make([]occurrenceList, symbolCount), nextOccurrence: make([]int32, c.before.getLineCount()),
		remainingSteps: baseStepCount + stepsPerLine*(c.before.getLineCount()+c.after.getLineCount()),
	}
}

func (m *matcher) markChanges() {
	regions := []hunk{{span{0, m.before.getLineCount()}, span{0, m.after.getLineCount()}}}
	for ; len(regions) > 0; regions = regions[1:] {
		region := regions[0]
		best, isConclusive := m.findAnchor(region)
		switch {
		case !isConclusive:
			m.markApproximately(region)
		case best.before.isEmpty():
			m.before.markChanged(region.before)
			m.after.markChanged(region.after)
		default:
			regions = append(regions,
				hunk{span{region.before.start, best.before.start}, span{region.after.start, best.after.start}},
				hunk{span{best.before.end, region.before.end}, span{best.after.end, region.after.end}})
		}
	}
}

// findAnchor returns an empty anchor if the region has no common line. It is
// not conclusive if all common lines are too frequent, or the steps are used up.
func (m *matcher) findAnchor(region hunk) (best anchor, isConclusive bool) {
	m.indexLines(region.before)
	defer m.clearIndex(region.before)
	m.remainingSteps -= region.before.getLength() + region.after.getLength()
	best.rarity = maxOccurrenceCount + 1
	hasCommonLine := false
	for newIndex := region.after.start; newIndex < region.after.end; {
		if m.remainingSteps < 0 {
			return best, false
		}
		candidates, resumeIndex := m.occurrences[m.after.symbols[newIndex]], newIndex+1
		hasCommonLine = hasCommonLine || candidates.count > 0
		if candidates.count == 0 || candidates.count > best.rarity {
			candidates.first = noLine
		}
		for oldIndex, coveredEnd := int(candidates.first), 0; oldIndex != noLine; oldIndex = int(m.nextOccurrence[oldIndex]) {
			if oldIndex < coveredEnd {
				continue
			}
			run := m.extendRun(region, oldIndex, newIndex)
			if run.rarity < best.rarity || run.before.getLength() > max(best.before.getLength(), 1) {
				best = run
			}
			coveredEnd, resumeIndex = run.before.end, max(resumeIndex, run.after.end)
		}
		newIndex = resumeIndex
	}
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
	rarity := m.occurrences[m.before.symbols[oldIndex]].count
	for _, symbol := range m.before.getSymbols(run) {
		rarity = min(rarity, m.occurrences[symbol].count)
	}
	return anchor{hunk{run, span{run.start + shift, run.end + shift}}, rarity}
}

func (m *matcher) indexLines(lines span) {
	for index := lines.end - 1; index >= lines.start; index-- {
		list := &m.occurrences[m.before.symbols[index]]
		m.nextOccurrence[index] = noLine
		if list.count > 0 {
			m.nextOccurrence[index] = list.first
		}
		*list = occurrenceList{first: int32(index), count: list.count + 1}
	}
}

func (m *matcher) clearIndex(lines span) {
	for _, symbol := range m.before.getSymbols(lines) {
		m.occurrences[symbol] = occurrenceList{}
	}
}

// markApproximately uses a Myers search of bounded depth. Git does too, but with other heuristics.
func (m *matcher) markApproximately(region hunk) {
	m.isApproximate = true
	for _, edit := range lcs.DiffRunes(m.before.getSymbols(region.before), m.after.getSymbols(region.after)) {
		m.before.markChanged(span{region.before.start + edit.Start, region.before.start + edit.End})
		m.after.markChanged(span{region.after.start + edit.ReplStart, region.after.start + edit.ReplEnd})
	}
}
