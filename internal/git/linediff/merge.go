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

// MergeTexts applies the changes from base to ours and from base to theirs together. It is not
// clean if a file is not text, if changes overlap or touch and differ, or if git might merge otherwise.
func MergeTexts(base, ours, theirs []byte) (merged []byte, isClean bool) {
	if !IsText(base) || !IsText(ours) || !IsText(theirs) {
		return nil, false
	}
	left, right := &mergeSide{comparison: compareTexts(base, ours)}, &mergeSide{comparison: compareTexts(base, theirs)}
	if left.isApproximate || right.isApproximate {
		return nil, false
	}
	merged = make([]byte, 0, max(len(ours), len(theirs)))
	copiedEnd := 0
	for len(left.hunks)+len(right.hunks) > 0 {
		replaced, replacement, isClean := mergeNextRegion(left, right)
		if !isClean {
			return nil, false
		}
		merged = append(append(merged, left.before.getContent(span{copiedEnd, replaced.start})...), replacement...)
		copiedEnd = replaced.end
	}
	return append(merged, left.before.getContent(span{copiedEnd, left.before.getLineCount()})...), true
}

// mergeNextRegion consumes the first hunk and all hunks that are connected to it.
func mergeNextRegion(first, second *mergeSide) (replaced span, replacement []byte, isClean bool) {
	if second.getNextStart() < first.getNextStart() {
		first, second = second, first
	}
	start := first.getNextStart()
	firstStart, secondStart, secondHunkCount := start+first.shift, start+second.shift, len(second.hunks)
	end := first.consumeHunk()
	for min(first.getNextStart(), second.getNextStart()) <= end {
		if first.getNextStart() <= end {
			end = max(end, first.consumeHunk())
		} else {
			end = max(end, second.consumeHunk())
		}
	}
	replacement = first.after.getContent(span{firstStart, end + first.shift})
	isClean = len(second.hunks) == secondHunkCount || bytes.Equal(replacement, second.after.getContent(span{secondStart, end + second.shift}))
	return span{start, end}, replacement, isClean
}
