package patch

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bluekeyes/go-gitdiff/gitdiff"
)

// maxSearchSteps bounds the lines that the search for the hunks of one file compares.
const maxSearchSteps = 1 << 24

// File is the change of one file in a patch.
type File = gitdiff.File

// Parse reads the output of "git diff", or of "diff -u" with the prefixes a/ and b/.
func Parse(text string) ([]*File, error) {
	if strings.Contains(text, "\nGIT binary patch\n") { // Parsing inflates it without a limit.
		return nil, errors.New("it changes a binary file")
	}
	files, _, err := gitdiff.Parse(strings.NewReader(strings.TrimSuffix(text, "\n") + "\n"))
	if err != nil {
		return nil, err
	} else if len(files) == 0 {
		return nil, errors.New(`it changes no file: expected the output of "git diff"`)
	}
	isTraditional := !strings.Contains("\n"+text, "\ndiff --git ")
	for _, file := range files {
		if file.IsBinary {
			return nil, errors.New("it changes a binary file")
		}
		if isTraditional {
			file.OldName, file.NewName = trimFirstDirectory(file.OldName), trimFirstDirectory(file.NewName)
		}
	}
	return files, nil
}

func trimFirstDirectory(path string) string { return path[strings.IndexByte(path, '/')+1:] }

// ApplyHunks returns content after the hunks of file. As in "git apply", each must match exactly, at the nearest line where it does.
func ApplyHunks(content string, file *File) (string, error) {
	var output strings.Builder
	lines, copiedCount, remainingSteps := slices.Collect(strings.Lines(content)), 0, maxSearchSteps
	for _, hunk := range file.TextFragments {
		oldLines := selectLines(hunk, gitdiff.OpAdd)
		start := findHunk(lines, copiedCount, hunk, oldLines, &remainingSteps)
		if start < 0 {
			return "", fmt.Errorf("does not have the lines of the hunk at line %d", hunk.OldPosition)
		}
		for _, line := range slices.Concat(lines[copiedCount:start], selectLines(hunk, gitdiff.OpDelete)) {
			output.WriteString(line)
		}
		copiedCount = start + len(oldLines)
	}
	return output.String() + strings.Join(lines[copiedCount:], ""), nil
}

func selectLines(hunk *gitdiff.TextFragment, omitted gitdiff.LineOp) (selected []string) {
	for _, line := range hunk.Lines {
		if line.Op != omitted {
			selected = append(selected, line.Line)
		}
	}
	return selected
}

// findHunk returns the index of oldLines in lines, at least first, or -1.
func findHunk(lines []string, first int, hunk *gitdiff.TextFragment, oldLines []string, remainingSteps *int) int {
	last := len(lines) - len(oldLines)
	if hunk.TrailingContext == 0 { // Only the end of a file has no context.
		first = max(first, last)
	}
	if hunk.OldPosition <= 1 {
		last = min(last, 0)
	}
	stated := int(max(min(hunk.OldPosition-1, int64(last)), int64(first)))
	for distance := 0; distance <= last-first && *remainingSteps > 0; distance++ {
		for _, start := range []int{stated + distance, stated - distance} {
			if *remainingSteps--; start < first || start > last || len(oldLines) > 0 && lines[start] != oldLines[0] {
				continue
			}
			if *remainingSteps -= len(oldLines); slices.Equal(lines[start:start+len(oldLines)], oldLines) {
				return start
			}
		}
	}
	return -1
}
