package auth

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

// AllRepositories is the repository pattern that matches every name.
const AllRepositories = "*"

var repositoryPatternSyntax = regexp.MustCompile(`^(\*|[A-Za-z0-9._*-]+/[A-Za-z0-9._*-]+)$`)

// normalizeRepositoryPattern applies the normalization of repository names to pattern.
func normalizeRepositoryPattern(pattern string) (string, error) {
	trimmed := strings.Trim(pattern, "/ ")
	if !repositoryPatternSyntax.MatchString(trimmed) {
		return "", fmt.Errorf("invalid repository pattern %.220q: expected NAMESPACE/NAME, NAMESPACE/* or *", pattern)
	}
	return strings.TrimSuffix(strings.ToLower(trimmed), ".git"), nil
}

func normalizeRefPattern(pattern string) (string, error) {
	qualified := refname.Qualify(strings.TrimSpace(pattern))
	return qualified, refname.ValidatePattern(qualified)
}

// matchAnyPattern serves repository names too: both kinds of pattern have the same wildcard.
func matchAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, text) })
}
