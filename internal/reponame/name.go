// Package reponame validates and normalizes repository names.
package reponame

import (
	"fmt"
	"regexp"
	"strings"
)

// Name is "<namespace>/<name>" in lower case. It is safe inside a store key.
type Name string

// The pattern runs before case folding, which would map some non-ASCII letters to ASCII.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,99}/[A-Za-z0-9._][A-Za-z0-9._-]{0,103}$`)

const maxSegmentLength = 100

// Parse normalizes text: it ignores letter case, surrounding slashes and one ".git" suffix.
func Parse(text string) (Name, error) {
	trimmed := strings.Trim(text, "/")
	normalized := strings.TrimSuffix(strings.ToLower(trimmed), ".git")
	_, name, _ := strings.Cut(normalized, "/")
	if !namePattern.MatchString(trimmed) || len(name) > maxSegmentLength ||
		strings.Trim(name, ".") == "" || strings.HasSuffix(name, ".git") {
		return "", fmt.Errorf("invalid repository name %.220q: expected NAMESPACE/NAME, "+
			"each of 1 to %d letters, digits, '.', '_' or '-'", text, maxSegmentLength)
	}
	return Name(normalized), nil
}
