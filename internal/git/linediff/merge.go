package linediff

import "bytes"

// mergeSide consumes the hunks that lead from the base to one side of a merge.
type mergeSide struct {
	*comparison
	// shift is the line count that the consumed hunks have added.
	shift int
}

func (s *mergeSide) getNextStart() int {
	if len(s.hunks) == 0 {
		return s.before.getLineCount() + 1
	}
	return s.hunks[0].before.start
}

func (s *mergeSide) consumeHunk() (baseEnd int) {
	next := s.hunks[0]
	s.hunks, s.shift = s.hunks[1:], next.after.end-next.before.end
	return next.before.end
}

// resolution says which lines of a region the result has.
type resolution uint8

const (
	takeOurs resolution = iota
	takeTheirs
	takeBoth
)

// region holds the lines of each side for hunks that overlap or touch.
type region struct {
	ours, theirs span
	resolution   resolution
}

// textMerge holds the regions of a merge in order. The other lines of the result are ours.
type textMerge struct {
	base, ours, theirs *text
	regions            []region
}

// MergeTexts applies the changes from base to ours and from base to theirs together. It is not
// clean if a file is not text, if changes overlap or touch and differ, or if git might merge otherwise.
func MergeTexts(base, ours, theirs []byte) (merged []byte, isClean bool) {
	merge, isExact := newTextMerge(base, ours, theirs)
	if !isExact {
		return nil, false
	}
	for _, current := range merge.regions {
		if current.resolution == takeBoth {
			return nil, false
		}
	}
	return merge.buildResult(Markers{}), true
}

func newTextMerge(base, ours, theirs []byte) (_ *textMerge, isExact bool) {
	if !IsText(base) || !IsText(ours) || !IsText(theirs) {
		return nil, false
	}
	left, right := &mergeSide{comparison: compareTexts(base, ours)}, &mergeSide{comparison: compareTexts(base, theirs)}
	merge := &textMerge{base: left.before, ours: left.after, theirs: right.after}
	for len(left.hunks)+len(right.hunks) > 0 {
		merge.addNextRegion(left, right)
	}
	return merge, !left.isApproximate && !right.isApproximate
}

// addNextRegion consumes the first hunk and all hunks that are connected to it.
func (m *textMerge) addNextRegion(ours, theirs *mergeSide) {
	start, ourHunks, theirHunks := min(ours.getNextStart(), theirs.getNextStart()), ours.hunks, theirs.hunks
	added, end := region{ours: span{start: start + ours.shift}, theirs: span{start: start + theirs.shift}}, start
	for min(ours.getNextStart(), theirs.getNextStart()) <= end {
		if ours.getNextStart() <= end {
			end = max(end, ours.consumeHunk())
		} else {
			end = max(end, theirs.consumeHunk())
		}
	}
	added.ours.end, added.theirs.end = end+ours.shift, end+theirs.shift
	switch ourCount, theirCount := len(ourHunks)-len(ours.hunks), len(theirHunks)-len(theirs.hunks); {
	case theirCount == 0:
	case ourCount == 0:
		added.resolution = takeTheirs
	case !bytes.Equal(m.ours.getContent(added.ours), m.theirs.getContent(added.theirs)):
		added.resolution = takeBoth
	case ourCount == 1 && theirCount == 1 && ourHunks[0].before == theirHunks[0].before:
		return // In git, a hunk that both sides have does not separate two conflicts.
	}
	m.regions = append(m.regions, added)
}

func (m *textMerge) buildResult(markers Markers) []byte {
	merged, copiedEnd := make([]byte, 0, max(len(m.ours.content), len(m.theirs.content))), 0
	for _, current := range m.regions {
		if current.resolution == takeOurs {
			continue
		}
		merged, copiedEnd = append(merged, m.ours.getContent(span{copiedEnd, current.ours.start})...), current.ours.end
		if current.resolution == takeTheirs {
			merged = append(merged, m.theirs.getContent(current.theirs)...)
		} else {
			merged = m.appendConflict(merged, current, markers)
		}
	}
	return append(merged, m.ours.getContent(span{copiedEnd, m.ours.getLineCount()})...)
}
