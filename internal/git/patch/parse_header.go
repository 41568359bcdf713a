package patch

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	gitHeaderPrefix = "diff --git "
	// maxHeaderLineSize holds two quoted paths of 4,095 bytes, each byte as an escape sequence.
	maxHeaderLineSize = 64 << 10
)

var (
	// timestampSuffix is what "diff -u" appends to a name. Copying it from a terminal replaces the tab with spaces.
	timestampSuffix = regexp.MustCompile(`(\t| +)(\d\d)?\d\d-\d\d-\d\d( \d\d:\d\d:\d\d(\.\d+)?)?( [-+]\d\d:?\d\d)?\n`)
	nullDevice      = regexp.MustCompile(`^/dev/null\s`)
	repeatedSlashes = regexp.MustCompile(`//+`)

	errLongHeader = fmt.Errorf("a header line exceeds the limit of %d bytes", maxHeaderLineSize)
)

// gitHeader collects the lines after "diff --git".
type gitHeader struct {
	File
	hasPrefixes     bool
	defaultName     string
	isNew, isDelete bool
}

// parseGitHeader takes the lines that follow firstLine.
func (p *parser) parseGitHeader(firstLine string) (*File, error) {
	if len(firstLine) > maxHeaderLineSize {
		return nil, errLongHeader
	}
	header := gitHeader{hasPrefixes: p.hasPrefixes, defaultName: parseDefaultName(firstLine[len(gitHeaderPrefix):len(firstLine)-1], p.hasPrefixes)}
	for p.remaining != "" {
		next := *p
		if isHeaderLine, err := header.parseLine(next.takeLine()); err != nil {
			return nil, err
		} else if !isHeaderLine {
			break
		}
		*p = next
	}
	if header.OldName == "" && header.NewName == "" {
		header.OldName, header.NewName = header.defaultName, header.defaultName
	}
	kindCount := 0
	for _, isKind := range []bool{header.isNew, header.isDelete, header.IsRename, header.IsCopy} {
		if isKind {
			kindCount++
		}
	}
	if kindCount > 1 || header.isNew != (header.OldName == "") || header.isDelete != (header.NewName == "") {
		return nil, errors.New(`the header that starts with "diff --git" lacks a path with its prefix a/ or b/, or contradicts itself`)
	}
	return &header.File, nil
}

func (h *gitHeader) parseLine(line string) (isHeaderLine bool, err error) {
	var value string
	hasKeyword := func(keyword string) (found bool) {
		value, found = strings.CutPrefix(line, keyword+" ")
		return found
	}
	switch {
	case hasKeyword("---"):
		err = h.setName(&h.OldName, h.isNew, value)
	case hasKeyword("+++"):
		err = h.setName(&h.NewName, h.isDelete, value)
	case hasKeyword("old mode"):
		h.OldMode, err = parseMode(value)
	case hasKeyword("new mode"):
		h.NewMode, err = parseMode(value)
	case hasKeyword("deleted file mode"):
		h.isDelete, h.OldName = true, h.defaultName
		h.OldMode, err = parseMode(value)
	case hasKeyword("new file mode"):
		h.isNew, h.NewName = true, h.defaultName
		h.NewMode, err = parseMode(value)
	case hasKeyword("copy from"):
		h.IsCopy, h.OldName = true, parseName(value, "\r\n", false)
	case hasKeyword("copy to"):
		h.IsCopy, h.NewName = true, parseName(value, "\r\n", false)
	case hasKeyword("rename from"), hasKeyword("rename old"):
		h.IsRename, h.OldName = true, parseName(value, "\r\n", false)
	case hasKeyword("rename to"), hasKeyword("rename new"):
		h.IsRename, h.NewName = true, parseName(value, "\r\n", false)
	case hasKeyword("index"):
		if ids, mode, hasMode := strings.Cut(value, " "); hasMode && strings.Contains(ids, "..") {
			h.OldMode, err = parseMode(mode)
		}
	default:
		return hasKeyword("similarity index") || hasKeyword("dissimilarity index"), nil
	}
	return true, err
}

// setName takes the value of a line "---" or "+++", which must agree with the earlier lines.
func (h *gitHeader) setName(name *string, isAbsent bool, value string) error {
	parsed := parseName(value, "\t\r\n", h.hasPrefixes)
	switch {
	case isAbsent && nullDevice.MatchString(value):
	case isAbsent:
		return fmt.Errorf("the header names %.200q, expected /dev/null", strings.TrimSpace(value))
	case *name == "":
		*name = parsed
	case *name != parsed:
		return fmt.Errorf("the header names both %.200q and %.200q", *name, parsed)
	}
	return nil
}

func parseMode(value string) (object.Mode, error) {
	digits := value[:strings.IndexAny(value, " \t\r\n")]
	mode, err := strconv.ParseUint(digits, 8, 16)
	if err != nil {
		return 0, fmt.Errorf("invalid mode %.20q", digits)
	}
	return object.Mode(mode).Canonicalize(), nil
}

// parseDefaultName returns the path that names holds twice, or "".
func parseDefaultName(names string, hasPrefixes bool) string {
	var first, second string
	if quoted, err := strconv.QuotedPrefix(names); err == nil && names[0] == '"' {
		first, second = quoted, strings.TrimLeft(names[len(quoted):], " \t")
	} else if index := strings.Index(names, ` "`); index >= 0 {
		first, second = names[:index], names[index+1:]
	} else {
		return findRepeatedName(names, hasPrefixes)
	}
	if name := parseName(first, "", hasPrefixes); name == parseName(second, "", hasPrefixes) {
		return name
	}
	return ""
}

// findRepeatedName is parseDefaultName without quotes. A path may have spaces, so it tries each as the separator, in linear time.
func findRepeatedName(names string, hasPrefixes bool) string {
	if hasPrefixes {
		_, names, _ = strings.Cut(names, "/")
	}
	secondStart := 0
	for index := range len(names) {
		if names[index] != ' ' && names[index] != '\t' {
			continue
		}
		if !hasPrefixes {
			secondStart = index + 1
		} else if secondStart <= index+1 {
			offset := strings.IndexByte(names[index:], '/')
			if offset < 0 {
				break
			}
			secondStart = index + offset + 1
		}
		if names[:index] == names[secondStart:] {
			return names[:index]
		}
	}
	return ""
}

// parseName returns the path at the start of value, which is quoted or ends before one of terminators. It returns "" for a missing prefix.
func parseName(value, terminators string, hasPrefix bool) string {
	name := value
	if quoted, err := strconv.QuotedPrefix(value); err == nil && value[0] == '"' {
		name, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
	} else if end := strings.IndexAny(value, terminators); end >= 0 {
		name = value[:end]
	}
	if hasPrefix {
		_, name, _ = strings.Cut(name, "/")
	}
	return repeatedSlashes.ReplaceAllString(name, "/")
}

// parseTraditionalHeader takes the lines "---" and "+++" of "diff -u". They name one file.
func (p *parser) parseTraditionalHeader(oldLine, newLine string) (*File, error) {
	if max(len(oldLine), len(newLine)) > maxHeaderLineSize {
		return nil, errLongHeader
	}
	oldValue, newValue := oldLine[len("--- "):], newLine[len("+++ "):]
	isNew, isDelete := nullDevice.MatchString(oldValue), nullDevice.MatchString(newValue)
	if name := parseTraditionalName(newValue, false); name != "" && !strings.Contains(name, "/") {
		p.hasPrefixes = false
	}
	oldName, name := parseTraditionalName(oldValue, p.hasPrefixes), parseTraditionalName(newValue, p.hasPrefixes)
	// The new name of a backup copy, such as file.orig, starts with the real one.
	if isBackup := oldName != "" && strings.HasPrefix(name, oldName) && newValue[0] != '"'; !isNew && (isDelete || isBackup || name == "") {
		name = oldName
	}
	switch {
	case name == "":
		return nil, errors.New("the header lacks a path with its prefix, such as a/ or b/")
	case isNew, !isDelete && hasEpochTimestamp(oldValue):
		return &File{NewName: name}, nil
	case isDelete, hasEpochTimestamp(newValue):
		return &File{OldName: name}, nil
	default:
		return &File{OldName: name, NewName: name, MayBeNew: true}, nil
	}
}

func parseTraditionalName(value string, hasPrefix bool) string {
	if match := timestampSuffix.FindStringIndex(value); match != nil {
		return parseName(value[:match[0]], "", hasPrefix)
	}
	return parseName(value, "\t\r\n", hasPrefix)
}

// hasEpochTimestamp reports whether value has the time with which "diff -N" marks an absent file.
func hasEpochTimestamp(value string) bool {
	text := value[strings.LastIndexByte(value, '\t')+1 : len(value)-1]
	plain, plainErr := time.Parse("2006-01-02 15:04:05 -0700", text)
	separated, separatedErr := time.Parse("2006-01-02 15:04:05 -07:00", text)
	return (plainErr == nil || separatedErr == nil) && cmp.Or(plain, separated).Equal(time.Unix(0, 0))
}
