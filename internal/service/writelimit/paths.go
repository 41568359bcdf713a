package writelimit

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	maxPathPatternCount  = 100
	maxPathPatternLength = 256
	anyDirectories       = "**"
)

// foreignSyntax matches the quotes and the alternatives of a shell. In .gitignore they are literal, so the pattern would deny nothing that was meant.
var foreignSyntax = regexp.MustCompile(`^".*"$|^'.*'$|(^|[^\\])\{[^{}]*,[^{}]*\}`)

// PathMatcher matches paths against patterns in the syntax of .gitignore, without negation. It ignores
// letter case, as the file system of a checkout may.
type PathMatcher []pathPattern

type pathPattern struct {
	text string
	// components is relative to the root. Its last element is not anyDirectories, and no two adjacent ones are.
	components []string
	// matchesOnlyDirectories is set by a trailing slash.
	matchesOnlyDirectories bool
}

// NewPathMatcher returns the matcher of DeniedPaths, which must be valid.
func (l Limits) NewPathMatcher() (matcher PathMatcher) {
	for _, text := range l.DeniedPaths {
		matcher = append(matcher, parsePathPattern(text))
	}
	return matcher
}

// trimUnescapedSpace keeps a trailing space that follows a backslash.
func trimUnescapedSpace(text string) string {
	trimmed := strings.TrimSpace(text)
	backslashCount := len(trimmed) - len(strings.TrimRight(trimmed, `\`))
	if backslashCount%2 == 1 && strings.Contains(text, trimmed+" ") {
		return trimmed + " "
	}
	return trimmed
}

func parsePathPattern(text string) pathPattern {
	glob, hasTrailingSlash := strings.CutSuffix(trimUnescapedSpace(text), "/")
	if !strings.Contains(glob, "/") {
		glob = anyDirectories + "/" + glob
	}
	components := strings.Split(strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/"), "/")
	for index, component := range components {
		switch {
		case len(component) < len(anyDirectories) || strings.Trim(component, "*") != "":
		case index == len(components)-1:
			components[index] = "*" // A directory covers all that it holds.
		default:
			components[index] = anyDirectories
		}
	}
	components = slices.CompactFunc(components, func(a, b string) bool { return a == anyDirectories && b == anyDirectories })
	return pathPattern{text: text, components: components, matchesOnlyDirectories: hasTrailingSlash}
}

func validatePathPatterns(patterns []string) error {
	if len(patterns) > maxPathPatternCount {
		return fmt.Errorf("count of denied paths exceeds the limit of %d", maxPathPatternCount)
	}
	isInvalid := func(component string) bool {
		return component == "" || component == "." || component == ".." || !gitattributes.IsValidGlob(component)
	}
	for _, text := range patterns {
		trimmed := strings.TrimSpace(text)
		if len(text) > maxPathPatternLength || strings.HasPrefix(trimmed, "!") || slices.ContainsFunc(parsePathPattern(text).components, isInvalid) {
			return fmt.Errorf("invalid path pattern %.80q: expected at most %d bytes without negation, such as .github/workflows or *.pem", text, maxPathPatternLength)
		}
		if strings.ContainsFunc(trimmed, unicode.IsControl) || foreignSyntax.MatchString(trimmed) {
			return fmt.Errorf("invalid path pattern %.80q: expected one line of .gitignore, without enclosing quotes or {A,B}; a backslash makes those literal", text)
		}
	}
	return nil
}

// listMatchLengths returns, in ascending order, each count of leading components of p that match all of path.
// isInDirectory means that p matches a parent directory of path, and the counts are then omitted.
func (p pathPattern) listMatchLengths(path string) (lengths []int, isInDirectory bool) {
	addLength := func(lengths []int, length int) []int {
		if length < len(p.components) && p.components[length] == anyDirectories {
			return append(lengths, length, length+1)
		}
		return append(lengths, length)
	}
	var next []int
	lengths = addLength(nil, 0)
	for name := range strings.SplitSeq(path, "/") {
		for _, length := range lengths {
			switch {
			case length == len(p.components):
				return nil, true
			case p.components[length] == anyDirectories:
				next = addLength(next, length)
			case gitattributes.MatchGlobIgnoringCase(p.components[length], name):
				next = addLength(next, length+1)
			}
		}
		slices.Sort(next)
		lengths, next = slices.Compact(next), lengths[:0]
	}
	return lengths, false
}

func (p pathPattern) matchesEntry(path string, mode object.Mode) bool {
	lengths, isInDirectory := p.listMatchLengths(path)
	if len(lengths) == 0 {
		return isInDirectory
	}
	longest := lengths[len(lengths)-1]
	if mode.IsRegularFile() {
		return longest == len(p.components) && !p.matchesOnlyDirectories
	}
	// A link that only a leading anyDirectories matches redirects to paths that p matches too.
	return p.components[0] != anyDirectories || longest > 1
}

// MayMatchBelow reports whether CheckEntry may fail for a path in directory.
func (m PathMatcher) MayMatchBelow(directory string) bool {
	return slices.ContainsFunc(m, func(pattern pathPattern) bool {
		lengths, isInDirectory := pattern.listMatchLengths(directory)
		return isInDirectory || len(lengths) > 0
	})
}

// CheckEntry checks a change to the file, symbolic link or submodule at path. It also denies a symbolic
// link or a submodule in place of a parent directory of a denied path, since that would supply the path's content.
func (m PathMatcher) CheckEntry(path string, mode object.Mode) error {
	for _, pattern := range m {
		if pattern.matchesEntry(path, mode) {
			return newError("deny-path", "%.1000q matches %q", path, pattern.text)
		}
	}
	return nil
}
