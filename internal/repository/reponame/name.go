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
// It has no counted repetition, whose compiled form would take 200 KB.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*/[A-Za-z0-9._][A-Za-z0-9._-]*$`)

// MaxSegmentLength limits the namespace and the name.
const MaxSegmentLength = 100

// Parse normalizes text: it ignores letter case, surrounding slashes and one ".git" suffix.
func Parse(text string) (Name, error) {
	trimmed := strings.Trim(text, "/")
	normalized := strings.TrimSuffix(strings.ToLower(trimmed), ".git")
	namespace, name, _ := strings.Cut(normalized, "/")
	if !namePattern.MatchString(trimmed) || max(len(namespace), len(name)) > MaxSegmentLength ||
		strings.Trim(name, ".") == "" || strings.HasSuffix(name, ".git") {
		return "", fmt.Errorf("invalid repository name %.220q: expected NAMESPACE/NAME, "+
			"each of 1 to %d letters, digits, '.', '_' or '-'; neither starts with '-', nor NAMESPACE with '.'", text, MaxSegmentLength)
	}
	return Name(normalized), nil
}
