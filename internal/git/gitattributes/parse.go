package gitattributes

import (
	"regexp"
	"strconv"
	"strings"
)

const (
	// maxLineLength is the length of the longest line that git does not ignore.
	maxLineLength = 2047
	whitespace    = " \t\r\n"
)

var validName = regexp.MustCompile(`^[\w.][-\w.]*$`)

type assignment struct {
	name  string
	value Value
}

// parseLine returns the pattern or the macro that line starts with, and its assignments.
// As in git, a negative pattern or one invalid attribute name invalidates the line.
func parseLine(line string) (subject, assignments string, isValid bool) {
	isTooLong := len(strings.TrimRight(line, "\r\n")) > maxLineLength
	if line = strings.Trim(line, whitespace); isTooLong || line == "" || line[0] == '#' {
		return "", "", false
	}
	subject, assignments = cutSubject(line)
	for field := range strings.FieldsFuncSeq(assignments, func(r rune) bool { return strings.ContainsRune(whitespace, r) }) {
		if !validName.MatchString(parseAssignment(field).name) {
			return "", "", false
		}
	}
	return subject, assignments, !strings.HasPrefix(subject, "!")
}

func cutSubject(line string) (subject, remainder string) {
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		subject, _ = strconv.Unquote(quoted)
		return subject, line[len(quoted):]
	}
	if index := strings.IndexAny(line, whitespace); index >= 0 {
		return line[:index], line[index:]
	}
	return line, ""
}

func parseAssignment(field string) assignment {
	name, text, hasText := strings.Cut(field, "=")
	switch {
	case field[0] == '-':
		return assignment{name[1:], Value{State: Unset}}
	case field[0] == '!':
		return assignment{name[1:], Value{State: Unspecified}}
	case hasText:
		return assignment{name, Value{SetToText, text}}
	default:
		return assignment{name, Value{State: Set}}
	}
}
