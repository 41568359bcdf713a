package patch

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

const hunkPrefix = "@@ -"

var hunkHeaderSyntax = regexp.MustCompile(`^@@ -(\d{1,18})(?:,(\d{1,18}))? \+(\d{1,18})(?:,(\d{1,18}))? @@`)

// commitHeaderSyntax matches the first line of a commit in the output of "git format-patch" and "git log".
var commitHeaderSyntax = regexp.MustCompile(`^(From [0-9a-f]{40,64} Mon Sep 17 00:00:00 2001|commit [0-9a-f]{40,64}( \(.*\))?)\r?\n`)

// File is the change of one file in a patch.
type File struct {
	// OldName is empty for a new file, and NewName for a deleted one.
	OldName, NewName string
	// OldMode and NewMode are 0 unless the patch states them.
	OldMode, NewMode object.Mode
	IsRename, IsCopy bool
	// MayBeNew means that the patch creates the file if it is absent. A header of "diff -u" need not say so.
	MayBeNew bool
	// StartsCommit marks the first file after the header of a commit in a series.
	StartsCommit bool
	Hunks        []Hunk
}

// Hunk replaces adjacent lines. Each line has its terminator, if the file has one there.
type Hunk struct {
	OldPosition, NewPosition int
	OldLines, NewLines       []string
	HasTrailingContext       bool
}

// parser reads a patch line by line.
type parser struct {
	// remaining ends with a newline, unless it is empty.
	remaining  string
	lineNumber int
	// hasPrefixes is true until a header of "diff -u" shows that the paths have no leading directory, such as a/ and b/.
	hasPrefixes bool
}

// Parse reads the output of "git diff", "git format-patch" or "diff -u" as "git apply" does, which ignores the text between files.
// Unlike that, it accepts a text without its final newline, and no binary file.
func Parse(text string, maxFileCount int) (files []*File, _ error) {
	p := &parser{remaining: strings.TrimSuffix(text, "\n") + "\n", hasPrefixes: true}
	for startsCommit := false; p.remaining != ""; {
		if commitHeaderSyntax.MatchString(p.remaining) {
			startsCommit, p.hasPrefixes = true, true
		}
		file, err := p.parseFile()
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", p.lineNumber, err)
		}
		if file != nil {
			file.StartsCommit, startsCommit = startsCommit, false
			if files = append(files, file); len(files) > maxFileCount {
				return nil, fmt.Errorf("its file count exceeds the limit of %d", maxFileCount)
			}
		}
	}
	if len(files) == 0 {
		return nil, errors.New(`it changes no file: expected the output of "git diff"`)
	}
	return files, nil
}

// takeLine returns the next line with its newline, or "" at the end.
func (p *parser) takeLine() string {
	line := p.remaining[:strings.IndexByte(p.remaining, '\n')+1]
	p.remaining, p.lineNumber = p.remaining[len(line):], p.lineNumber+1
	return line
}

// parseFile takes one line, and the rest of the file if that line starts one. Otherwise it returns nil.
func (p *parser) parseFile() (file *File, err error) {
	switch line := p.takeLine(); {
	case strings.HasPrefix(line, hunkPrefix) && hunkHeaderSyntax.MatchString(line):
		return nil, errors.New("a hunk has no file header, or follows a hunk with wrong line counts")
	case strings.HasPrefix(line, gitHeaderPrefix):
		file, err = p.parseGitHeader(line)
	case strings.HasPrefix(line, "--- ") && p.isInTraditionalHeader():
		file, err = p.parseTraditionalHeader(line, p.takeLine())
	default:
		return nil, nil
	}
	for err == nil && strings.HasPrefix(p.remaining, hunkPrefix) {
		err = p.parseHunk(file)
	}
	if err != nil {
		return nil, err
	}
	file.MayBeNew = file.MayBeNew && len(file.Hunks) == 1 && len(file.Hunks[0].OldLines) == 0
	return file, p.checkChange(file)
}

func (p *parser) isInTraditionalHeader() bool {
	_, rest, _ := strings.Cut(p.remaining, "\n")
	return strings.HasPrefix(p.remaining, "+++ ") && strings.HasPrefix(rest, hunkPrefix)
}

// checkChange refuses a file that changes nothing, since its hunks are missing or malformed.
func (p *parser) checkChange(file *File) error {
	if len(file.Hunks) > 0 {
		return nil
	}
	line, _, _ := strings.Cut(p.remaining, "\n")
	if line == "GIT binary patch" || strings.HasSuffix(line, " differ") && (strings.HasPrefix(line, "Binary files ") || strings.HasPrefix(line, "Files ")) {
		return errors.New("it changes a binary file")
	}
	changesMode := file.OldMode != 0 && file.NewMode != 0 && file.OldMode != file.NewMode
	if file.IsRename || file.IsCopy || file.OldName == "" || file.NewName == "" || changesMode {
		return nil
	}
	return fmt.Errorf("the header of path %.200q is followed by %.40q, expected a hunk header such as \"@@ -1,3 +1,4 @@\"", file.NewName, line)
}

func (p *parser) parseHunk(file *File) error {
	match := hunkHeaderSyntax.FindStringSubmatch(p.takeLine())
	if match == nil {
		return errors.New(`invalid hunk header: expected one such as "@@ -1,3 +1,4 @@"`)
	}
	hunk, hasChange := Hunk{OldPosition: parseCount(match[1]), NewPosition: parseCount(match[3])}, false
	oldCount, newCount := parseCount(match[2]), parseCount(match[4])
	for len(hunk.OldLines) < oldCount || len(hunk.NewLines) < newCount {
		marker, line := p.takeHunkLine()
		if marker == ' ' || marker == '-' {
			hunk.OldLines = append(hunk.OldLines, line)
		}
		if marker == ' ' || marker == '+' {
			hunk.NewLines = append(hunk.NewLines, line)
		}
		if marker == 0 || len(hunk.OldLines) > oldCount || len(hunk.NewLines) > newCount {
			return fmt.Errorf("the hunk does not have the %d old and %d new lines that its header states", oldCount, newCount)
		}
		hunk.HasTrailingContext, hasChange = marker == ' ', hasChange || marker != ' '
	}
	switch {
	case !hasChange:
		return errors.New("the hunk changes no line")
	case file.OldName == "" && oldCount > 0:
		return errors.New("the hunk of a new file has old lines")
	case file.NewName == "" && newCount > 0:
		return errors.New("the hunk of a deleted file has new lines")
	}
	file.Hunks = append(file.Hunks, hunk)
	return nil
}

// takeHunkLine returns the first byte of the next line and the rest, or 0 if it is no line of a hunk.
func (p *parser) takeHunkLine() (marker byte, line string) {
	if line = p.takeLine(); line == "\n" { // Editors strip the space of an empty context line.
		line = " \n"
	}
	if line == "" || line[0] != ' ' && line[0] != '-' && line[0] != '+' {
		return 0, ""
	}
	if strings.HasPrefix(p.remaining, `\ `) { // "No newline at end of file", in any language.
		p.takeLine()
		line = line[:len(line)-1]
	}
	return line[0], line[1:]
}

// parseCount takes at most 18 digits. An omitted count is 1.
func parseCount(digits string) int {
	count, err := strconv.Atoi(digits)
	if err != nil {
		return 1
	}
	return count
}
