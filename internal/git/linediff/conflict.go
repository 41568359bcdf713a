package linediff

import (
	"bytes"
	"strings"
)

// maxJoinedLineCount is the largest number of common lines across which git joins two conflicts.
const maxJoinedLineCount = 3

// Markers holds the lines before, between and after the two sides of a conflict. The zero value has no lines.
type Markers struct{ start, separator, end string }

// NewMarkers returns git's markers of length characters, with the labels of our side and of their side.
func NewMarkers(length int, labels [2]string) Markers {
	return Markers{
		start:     strings.Repeat("<", length) + " " + labels[0],
		separator: strings.Repeat("=", length),
		end:       strings.Repeat(">", length) + " " + labels[1],
	}
}

// MergeConflictingTexts is MergeTexts, but keeps both sides of each conflict. Without markers that is git's union merge.
func MergeConflictingTexts(base, ours, theirs []byte, markers Markers) (merged []byte, isExact bool) {
	merge, isExact := newTextMerge(base, ours, theirs)
	if !isExact || !merge.narrowConflicts() {
		return nil, false
	}
	return merge.buildResult(markers), true
}

// narrowConflicts reduces each conflict to the lines in which its sides differ.
func (m *textMerge) narrowConflicts() (isExact bool) {
	var narrowed []region
	for _, current := range m.regions {
		if current.resolution != takeBoth {
			narrowed = append(narrowed, current)
			continue
		}
		sides := compareTexts(m.ours.getContent(current.ours), m.theirs.getContent(current.theirs))
		if sides.isApproximate {
			return false
		}
		for _, difference := range sides.hunks {
			ours, theirs := difference.before.addOffset(current.ours.start), difference.after.addOffset(current.theirs.start)
			narrowed = appendOrJoinConflict(narrowed, region{ours, theirs, takeBoth})
		}
	}
	m.regions = narrowed
	return true
}

func appendOrJoinConflict(regions []region, conflict region) []region {
	if len(regions) > 0 {
		last := &regions[len(regions)-1]
		if last.resolution == takeBoth && conflict.ours.start-last.ours.end <= maxJoinedLineCount {
			last.ours.end, last.theirs.end = conflict.ours.end, conflict.theirs.end
			return regions
		}
	}
	return append(regions, conflict)
}

func (m *textMerge) appendConflict(merged []byte, conflict region, markers Markers) []byte {
	parts := [][]byte{m.ours.getContent(conflict.ours), m.theirs.getContent(conflict.theirs)}
	if markers != (Markers{}) {
		parts = [][]byte{[]byte(markers.start), parts[0], []byte(markers.separator), parts[1], []byte(markers.end), nil}
	}
	for index, part := range parts {
		merged = append(merged, part...)
		if index < len(parts)-1 && len(part) > 0 && part[len(part)-1] != '\n' {
			merged = append(merged, m.chooseLineEnding(conflict)...)
		}
	}
	return merged
}

// chooseLineEnding follows the first line of the base, and the line of each side before conflict.
func (m *textMerge) chooseLineEnding(conflict region) string {
	if m.base.getLineEnding(0) == "\r\n" &&
		m.ours.getLineEnding(max(conflict.ours.start-1, 0)) != "\n" &&
		m.theirs.getLineEnding(max(conflict.theirs.start-1, 0)) != "\n" {
		return "\r\n"
	}
	return "\n"
}

// getLineEnding returns the last line ending up to the end of the line lineIndex, or "".
func (t *text) getLineEnding(lineIndex int) string {
	content := t.getContent(span{0, min(lineIndex+1, t.getLineCount())})
	switch index := bytes.LastIndexByte(content, '\n'); {
	case index < 0:
		return ""
	case index > 0 && content[index-1] == '\r':
		return "\r\n"
	default:
		return "\n"
	}
}
