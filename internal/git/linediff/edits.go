package linediff

import "bytes"

// Edit replaces OldCount lines from index OldStart on with NewCount lines from NewStart on.
type Edit struct{ OldStart, OldCount, NewStart, NewCount int }

// ListEdits returns the difference that "git diff" finds by default: by Myers' algorithm, with the indent heuristic.
func ListEdits(before, after []byte) []Edit { return listEdits(before, after, alignByIndentation) }

// CountChangedLines returns the sums of ListEdits. Those do not depend on the alignment of the edits.
func CountChangedLines(before, after []byte) (addedCount, deletedCount int) {
	for _, edit := range listEdits(before, after, func(_, _ *text) {}) {
		addedCount, deletedCount = addedCount+edit.NewCount, deletedCount+edit.OldCount
	}
	return addedCount, deletedCount
}

func listEdits(before, after []byte, alignChanges func(changed, other *text)) []Edit {
	if bytes.Equal(before, after) {
		return nil
	} else if len(before) == 0 || len(after) == 0 {
		return []Edit{{OldCount: CountLines(before), NewCount: CountLines(after)}}
	}
	c, _ := newComparison(before, after)
	c.resetSteps()
	c.markByMyers(c.before, c.after, hunk{span{0, c.before.getLineCount()}, span{0, c.after.getLineCount()}})
	alignChanges(c.before, c.after)
	alignChanges(c.after, c.before)
	c.collectHunks()
	edits := make([]Edit, len(c.hunks))
	for index, change := range c.hunks {
		edits[index] = Edit{change.before.start, change.before.getLength(), change.after.start, change.after.getLength()}
	}
	return edits
}

// TrimCommonTail removes the lines that git ignores in a comparison without context lines, which can change its edits.
func TrimCommonTail(before, after []byte) (_, _ []byte) {
	const blockSize = 1024
	oldEnd, newEnd := len(before), len(after)
	for min(oldEnd, newEnd) >= blockSize && bytes.Equal(before[oldEnd-blockSize:oldEnd], after[newEnd-blockSize:newEnd]) {
		oldEnd, newEnd = oldEnd-blockSize, newEnd-blockSize
	}
	if restLength := bytes.IndexByte(before[oldEnd:], '\n') + 1; restLength > 0 {
		return before[:oldEnd+restLength], after[:newEnd+restLength]
	}
	return before, after
}

// CountLines also counts a last line that has no newline.
func CountLines(content []byte) int {
	return bytes.Count(bytes.TrimSuffix(content, []byte("\n")), []byte("\n")) + min(len(content), 1)
}
