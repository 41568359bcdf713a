package linediff

import (
	"bytes"
	"fmt"
	"strconv"
)

const contextLineCount = 3

// AppendUnified appends the hunks of the unified diff of two texts to output.
func AppendUnified(output, before, after []byte) []byte {
	c := compareTexts(before, after)
	for remaining := c.hunks; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].before.start-remaining[count-1].before.end <= 2*contextLineCount {
			count++
		}
		output, remaining = c.appendSection(output, remaining[:count]), remaining[count:]
	}
	return output
}

// appendSection appends hunks, which share their context, under one header.
func (c *comparison) appendSection(output []byte, hunks []hunk) []byte {
	first, last := hunks[0], hunks[len(hunks)-1]
	leadingCount, trailingCount := min(contextLineCount, first.before.start), min(contextLineCount, c.before.getLineCount()-last.before.end)
	oldLines := span{first.before.start - leadingCount, last.before.end + trailingCount}
	newLines := span{first.after.start - leadingCount, last.after.end + trailingCount}
	output = fmt.Appendf(output, "@@ -%s +%s @@\n", formatRange(oldLines), formatRange(newLines))
	for _, change := range hunks {
		output = appendLines(output, ' ', c.before.getContent(span{oldLines.start, change.before.start}))
		output = appendLines(output, '-', c.before.getContent(change.before))
		output = appendLines(output, '+', c.after.getContent(change.after))
		oldLines.start = change.before.end
	}
	return appendLines(output, ' ', c.before.getContent(oldLines))
}

func formatRange(lines span) string {
	switch lines.getLength() {
	case 0:
		return fmt.Sprintf("%d,0", lines.start)
	case 1:
		return strconv.Itoa(lines.end)
	default:
		return fmt.Sprintf("%d,%d", lines.start+1, lines.getLength())
	}
}

func appendLines(output []byte, marker byte, content []byte) []byte {
	for line := range bytes.Lines(content) {
		output = append(append(output, marker), line...)
		if line[len(line)-1] != '\n' {
			output = append(output, "\n\\ No newline at end of file\n"...)
		}
	}
	return output
}
