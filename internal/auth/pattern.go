package auth

import (
	"fmt"
	"regexp"
	"strings"
)

// AllRepositories is the repository pattern that matches every name.
const AllRepositories = "*"

var (
	repositoryPatternSyntax = regexp.MustCompile(`^(\*|[A-Za-z0-9._*-]+/[A-Za-z0-9._*-]+)$`)
	refPatternSyntax        = regexp.MustCompile(`^refs/[^\x00-\x20\x7f~^:?\[\\]*[^\x00-\x20\x7f~^:?\[\\/]$`)
)

// normalizeRepositoryPattern applies the normalization of repository names to pattern.
func normalizeRepositoryPattern(pattern string) (string, error) {
	trimmed := strings.Trim(pattern, "/ ")
	if !repositoryPatternSyntax.MatchString(trimmed) {
		return "", fmt.Errorf("invalid repository pattern %.220q: expected NAMESPACE/NAME, NAMESPACE/* or *", pattern)
	}
	return strings.TrimSuffix(strings.ToLower(trimmed), ".git"), nil
}

func normalizeRefPattern(pattern string) (string, error) {
	trimmed := strings.TrimSpace(pattern)
	if !refPatternSyntax.MatchString(trimmed) {
		return "", fmt.Errorf("invalid ref pattern %.220q: expected a full ref name, such as refs/heads/main or refs/heads/agent-7/*", pattern)
	}
	return trimmed, nil
}

func matchAnyPattern(patterns []string, text string) bool {
	for _, pattern := range patterns {
		if matchPattern(pattern, text) {
			return true
		}
	}
	return false
}

// matchPattern reports whether pattern matches all of text. As in a git
// refspec, "*" matches any sequence of bytes, including "/".
func matchPattern(pattern, text string) bool {
	literal, pattern, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return literal == text
	}
	text, found := strings.CutPrefix(text, literal)
	for found {
		if literal, pattern, hasWildcard = strings.Cut(pattern, "*"); !hasWildcard {
			return strings.HasSuffix(text, literal)
		}
		_, text, found = strings.Cut(text, literal)
	}
	return false
}
