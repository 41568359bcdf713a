package writelimit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

const (
	maxPathPatternCount  = 100
	maxPathPatternLength = 256
	anyDirectories       = "**"
)

// PathMatcher matches paths against patterns in the syntax of .gitignore, without negation. It ignores
// letter case, as the file system of a checkout may.
type PathMatcher []pathPattern

type pathPattern struct {
	text string
	// components is relative to the root, in lower case.
	components []string
	// glob matches what components matches, and every path below that.
	glob string
}

// NewPathMatcher returns the matcher of DeniedPaths, which must be valid.
func (l Limits) NewPathMatcher() (matcher PathMatcher) {
	for _, text := range l.DeniedPaths {
		matcher = append(matcher, parsePathPattern(text))
	}
	return matcher
}

func parsePathPattern(text string) pathPattern {
	glob := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
	if !strings.Contains(glob, "/") {
		glob = anyDirectories + "/" + glob
	}
	glob = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/"), "/"+anyDirectories)
	return pathPattern{text: text, components: strings.Split(glob, "/"), glob: glob + "/" + anyDirectories}
}

func validatePathPatterns(patterns []string) error {
	if len(patterns) > maxPathPatternCount {
		return fmt.Errorf("count of denied paths exceeds the limit of %d", maxPathPatternCount)
	}
	isInvalid := func(component string) bool {
		return component == "" || component == "." || component == ".." || !doublestar.ValidatePattern(component)
	}
	for _, text := range patterns {
		if len(text) > maxPathPatternLength || strings.HasPrefix(text, "!") || slices.ContainsFunc(parsePathPattern(text).components, isInvalid) {
			return fmt.Errorf("invalid path pattern %.80q: expected at most %d bytes without negation, such as .github/workflows or *.pem", text, maxPathPatternLength)
		}
	}
	return nil
}

// matchLeadingComponents compares the components of path with those of p, until either ends or p has anyDirectories.
func (p pathPattern) matchLeadingComponents(path string) bool {
	remaining := p.components
	for name := range strings.SplitSeq(path, "/") {
		if len(remaining) == 0 || remaining[0] == anyDirectories {
			break
		}
		if !doublestar.MatchUnvalidated(remaining[0], name) {
			return false
		}
		remaining = remaining[1:]
	}
	return true
}

// MayMatchBelow reports whether CheckFile may fail for a path in directory.
func (m PathMatcher) MayMatchBelow(directory string) bool {
	directory = strings.ToLower(directory)
	return slices.ContainsFunc(m, func(pattern pathPattern) bool { return pattern.matchLeadingComponents(directory) })
}

// CheckFile checks a change to the file, symbolic link or submodule at path. It also denies
// the directories that a pattern names literally, since a symbolic link there would redirect the denied path.
func (m PathMatcher) CheckFile(path string) error {
	folded := strings.ToLower(path)
	for _, pattern := range m {
		if doublestar.MatchUnvalidated(pattern.glob, folded) || strings.HasPrefix(pattern.glob, folded+"/") {
			return newError("deny-path", "%.1000q matches %q", path, pattern.text)
		}
	}
	return nil
}
