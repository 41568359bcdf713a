// Package refname validates and matches git ref names.
package refname

import (
	"fmt"
	"strings"
)

// MaxComponentLength is the longest file name of common file systems, less the suffix of git's lock files.
const MaxComponentLength = 255 - len(".lock")

// Validate applies the rules of git-check-ref-format(1) and, as git's
// receive-pack does, requires "refs/" and at least two more components.
func Validate(name string) error {
	if problem := findProblem(name); problem != "" {
		return fmt.Errorf("invalid ref name %.200q: %s", name, problem)
	}
	return nil
}

// ValidateFetchable refuses a name that passes Validate, but that a client cannot
// store, so that its clone or fetch fails. Logs of format version 1 may hold such names.
func ValidateFetchable(name string) error {
	if strings.HasPrefix(name, "refs/heads/HEAD/") {
		return fmt.Errorf("invalid ref name %.200q: conflicts with refs/remotes/origin/HEAD in a clone", name)
	}
	for component := range strings.SplitSeq(name, "/") {
		if len(component) > MaxComponentLength {
			return fmt.Errorf("invalid ref name %.200q: a component of %d bytes exceeds the limit of %d", name, len(component), MaxComponentLength)
		}
	}
	return nil
}

// Qualify returns the full name of a ref or ref pattern. As in git, "heads/x" and
// "tags/x" omit only "refs/". Any other short name is a branch. It returns "" for "".
func Qualify(name string) string {
	switch {
	case name == "" || strings.HasPrefix(name, "refs/"):
		return name
	case strings.HasPrefix(name, "heads/") || strings.HasPrefix(name, "tags/"):
		return "refs/" + name
	default:
		return "refs/heads/" + name
	}
}

// ShortenBranch returns name without "refs/heads/", unless Qualify would take that for another ref.
func ShortenBranch(name string) string {
	if short := strings.TrimPrefix(name, "refs/heads/"); Qualify(short) == name {
		return short
	}
	return name
}

// ValidatePattern checks that pattern, as Match reads it, can match a valid ref name.
func ValidatePattern(pattern string) error {
	if problem := findProblem(strings.ReplaceAll(pattern, "*", "x/x")); problem != "" {
		return fmt.Errorf("invalid ref pattern %.200q: %s", pattern, problem)
	}
	return nil
}

// NormalizePattern returns the full form of a pattern that a user has typed, and the result of ValidatePattern for that.
func NormalizePattern(pattern string) (string, error) {
	qualified := Qualify(strings.TrimSpace(pattern))
	return qualified, ValidatePattern(qualified)
}

func findProblem(name string) string {
	switch {
	case !strings.HasPrefix(name, "refs/") || strings.Count(name, "/") < 2:
		return "expected refs/<category>/<name>"
	case strings.ContainsFunc(name, isForbidden):
		return `contains a control character, a space or one of ~^:?*[\`
	case strings.Contains(name, "..") || strings.Contains(name, "@{"):
		return `contains ".." or "@{"`
	case strings.HasSuffix(name, "."):
		return `ends with "."`
	}
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component[0] == '.' || strings.HasSuffix(component, ".lock") {
			return `a component is empty, starts with "." or ends with ".lock"`
		}
	}
	return ""
}

func isForbidden(character rune) bool {
	return character <= ' ' || character == 0x7f || strings.ContainsRune(`~^:?*[\`, character)
}

// Match reports whether name matches pattern, in which "*" stands for any
// text, slashes included, as in a git refspec.
func Match(pattern, name string) bool {
	prefix, pattern, hasWildcard := strings.Cut(pattern, "*")
	name, hasPrefix := strings.CutPrefix(name, prefix)
	if !hasPrefix || !hasWildcard {
		return hasPrefix && name == ""
	}
	for {
		literal, rest, hasWildcard := strings.Cut(pattern, "*")
		if !hasWildcard {
			return strings.HasSuffix(name, literal)
		}
		_, afterLiteral, found := strings.Cut(name, literal)
		if !found {
			return false
		}
		pattern, name = rest, afterLiteral
	}
}
