package patch

import (
	"errors"
	"fmt"
	"strings"
)

// maxSearchSteps bounds the lines that the search for the hunks of one file visits.
const maxSearchSteps = 1 << 27

// MemoryPerContentLine is what ApplyHunks allocates for each line of the content.
const MemoryPerContentLine = 4

// ErrLongSearch reports hunks that are too far from their stated lines, too often.
var ErrLongSearch = errors.New("needs too long a search for its hunks: expected line numbers that are nearly right")

// image is the lines of a file during ApplyHunks, in a gap buffer, so that a hunk near the previous one costs only its size.
type image struct {
	content string
	// lines holds the offset in content of each original line. For a line that a hunk wrote, it holds the complement of an index in writtenLines.
	lines            []int32
	gapStart, gapEnd int
	writtenLines     []string
	remainingSteps   int
}

// ApplyHunks returns content, which has under 2 GiB, after the hunks of file. As in "git apply",
// each must match exactly, at the nearest line where it does, and no line that an earlier hunk covers.
func ApplyHunks(content string, file *File) (string, error) {
	target := newImage(content, file.Hunks)
	for _, hunk := range file.Hunks {
		start := target.findHunk(&hunk)
		if target.remainingSteps < 0 {
			return "", ErrLongSearch
		} else if start < 0 {
			return "", fmt.Errorf("does not have the lines of the hunk at line %d", hunk.OldPosition)
		}
		target.replaceLines(start, &hunk)
	}
	var output strings.Builder
	output.Grow(len(content))
	for index := range target.countLines() {
		if line := target.getLine(index); line < 0 {
			output.WriteString(target.writtenLines[^line])
		} else if length := strings.IndexByte(content[line:], '\n') + 1; length > 0 {
			output.WriteString(content[line:][:length])
		} else {
			output.WriteString(content[line:])
		}
	}
	return output.String(), nil
}

func newImage(content string, hunks []Hunk) *image {
	created := &image{content: content, remainingSteps: maxSearchSteps}
	for _, hunk := range hunks {
		created.gapEnd += len(hunk.NewLines)
	}
	created.lines = make([]int32, created.gapEnd, created.gapEnd+strings.Count(content, "\n")+1)
	offset := 0
	for line := range strings.Lines(content) {
		created.lines, offset = append(created.lines, int32(offset)), offset+len(line)
	}
	return created
}

func (i *image) countLines() int { return len(i.lines) - (i.gapEnd - i.gapStart) }

func (i *image) getLine(index int) int32 {
	if index >= i.gapStart {
		index += i.gapEnd - i.gapStart
	}
	return i.lines[index]
}

// findHunk returns the index of the old lines of hunk, or -1.
func (i *image) findHunk(hunk *Hunk) int {
	first, last := 0, i.countLines()-len(hunk.OldLines)
	if !hunk.HasTrailingContext { // Only the end of a file has no context.
		first = max(first, last)
	}
	if hunk.OldPosition <= 1 {
		last = min(last, 0)
	}
	stated := max(min(hunk.NewPosition-1, last), first)
	for distance := 0; distance <= last-first && i.remainingSteps >= 0; distance++ {
		for _, start := range [...]int{stated + distance, stated - distance} {
			if first <= start && start <= last && i.hasLines(start, hunk.OldLines) {
				return start
			}
		}
	}
	return -1
}

func (i *image) hasLines(start int, expected []string) bool {
	const bytesPerStep = 256
	for index, line := range expected {
		offset := i.getLine(start + index)
		if i.remainingSteps -= 1 + len(line)/bytesPerStep; offset < 0 {
			return false
		}
		rest, hasLine := strings.CutPrefix(i.content[offset:], line)
		if !hasLine || rest != "" && !strings.HasSuffix(line, "\n") {
			return false
		}
	}
	return true
}

func (i *image) replaceLines(start int, hunk *Hunk) {
	const linesPerStep = 64
	shift := start - i.gapStart
	if shift < 0 {
		copy(i.lines[i.gapEnd+shift:], i.lines[start:i.gapStart])
	} else {
		copy(i.lines[i.gapStart:], i.lines[i.gapEnd:i.gapEnd+shift])
	}
	i.gapStart, i.gapEnd = start, i.gapEnd+shift+len(hunk.OldLines)
	i.remainingSteps -= max(shift, -shift) / linesPerStep
	for _, line := range hunk.NewLines {
		i.lines[i.gapStart], i.writtenLines = ^int32(len(i.writtenLines)), append(i.writtenLines, line)
		i.gapStart++
	}
}
